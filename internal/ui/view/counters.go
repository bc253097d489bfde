package view

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// MayHoldCounters reports whether someone who confirms that spans go back must also be asked about counters. That is so unless all
// their keys are answered for: left, or said to be none by that person or by the settings. Settings that are slow to come say nothing.
func MayHoldCounters(ctx context.Context, db *client.Client, spans []client.Span, answered ...[]client.Span) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	policy, _ := db.Policy(ctx)
	settings := &pb.Settings{AlwaysLeave: policy.AlwaysLeave, CountersNamed: policy.CountersNamed}
	return len(keys.Subtract(setOf(spans), keys.NotCounters(setOf(slices.Concat(answered...)), settings))) > 0
}

// AsksAboutCounters is MayHoldCounters for a preview. An undo changes only keys that its rewind did.
func AsksAboutCounters(ctx context.Context, db *client.Client, p *client.Preview) bool {
	return p.Plan.Undo == 0 && p.Total.Keys() > 0 && MayHoldCounters(ctx, db, p.Plan.Spans, p.Plan.Leave, p.AlwaysLeft, p.Plan.NotCounters)
}

func setOf(spans []client.Span) (set []*pb.Span) {
	for _, s := range spans {
		set = append(set, &pb.Span{Start: s.Start, End: s.End})
	}
	return keys.Normalize(set)
}
