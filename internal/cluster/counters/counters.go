// Package counters puts the rules of counters in force in the ranges. The meta range records them first.
package counters

import (
	"cmp"
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Enforce returns once the ranges under some prefixes have logged the rules, but for the ranges of dead keys, which never serve again.
// One range without a majority does not keep the rules from the others.
func Enforce(ctx context.Context, router *route.Router, rules *pb.CounterRules, prefixes [][]byte, dead []*pb.Span) error {
	spans := keys.Subtract(keys.AlwaysLeft(prefixes), dead)
	if len(spans) == 0 {
		return nil
	}
	d, err := router.Divide(ctx, spans)
	if err != nil {
		return err
	}
	var tally route.Tally
	err = router.Ask(ctx, d, route.Question{Take: tally.Take, Request: func(part []*pb.Span) *pb.Request {
		return &pb.Request{Op: &pb.Request_LogCounters{LogCounters: &pb.LogCounters{Spans: part, Rules: rules}}}
	}})
	return cmp.Or(err, tally.Err)
}
