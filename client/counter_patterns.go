package client

import (
	"bytes"
	"context"
)

func hasStar(prefix []byte) bool { return bytes.Contains(prefix, []byte("*")) }

// refusePatterns refuses a prefix of counters if it has a * and no key starts with it. Whoever meant a pattern would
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
