package client

import (
	"bytes"
	"cmp"
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// KeepTogether adds some patterns to Policy.Together, and removes others. It needs the admin right.
//
// In a pattern such as "tenant/*/", the * stands for a name, which ends at the character after it. Ranges then split between
// tenants, unless one alone is too large or too busy for a range, so that a transaction within a tenant needs only one range.
// Ranges never merge, so declare a pattern before loading its keys.
func (c *Client) KeepTogether(ctx context.Context, add, remove [][]byte) (Policy, error) {
	if open, err := c.reached(ctx, pb.GateTogether); !open {
		return Policy{}, cmp.Or[error](err, errorf(ErrUnavailable, "keys can be kept together only once every node runs this release"))
	}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Configure{Configure: &pb.Configure{Together: add, StopTogether: remove}}})
	return policyOf(resp.GetPolicy()), err
}

func hasStar(prefix []byte) bool { return bytes.Contains(prefix, []byte("*")) }

// refusePatterns refuses a prefix for repairs to leave if it has a * and no key starts with it. Whoever meant a pattern would
// believe that those keys were safe.
func refusePatterns(ctx context.Context, c *Client, prefixes [][]byte) error {
	for _, prefix := range prefixes {
		if !hasStar(prefix) {
			continue
		}
		err := errPattern(prefix)
		for _, err = range c.Scan(ctx, []Span{Prefix(prefix)}, ScanOptions{At: AsOfNow, KeysOnly: true, Limit: 1}).All() {
			break
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func errPattern(prefix []byte) error {
	return errorf(ErrInvalid, "no key starts with %.100q: this is a prefix and not a pattern, so its * stands only for itself. "+
		"Keep such keys under one prefix, as in counter/TENANT. If they do have a *, write one first", prefix)
}
