package rewind

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// reachesOldHistory reports whether a filtered rewind or an undo may switch a transaction from before cluster version 3. It also
// returns when that history ends. The planner cannot keep such transactions whole, since their span deletes may have left no record.
func (j *Jobs) reachesOldHistory(ctx context.Context, spans []*pb.Span, to int64, rule *pb.Rule) (reaches bool, until int64, err error) {
	if !rule.Selective() || j.cfg.Policy().OldHistoryUntil() == 0 {
		return false, 0, nil
	}
	// The node's policy may be from before the time was known, or was found to be earlier. It is never too early itself.
	if until = j.cfg.Policy().OldHistoryUntil(); to < until || rule.Undoes != 0 {
		if until, err = j.cfg.Meta.OldHistoryUntil(ctx); err != nil {
			return false, 0, err
		}
	}
	if to < until || until == 0 || rule.Undoes == 0 {
		return to < until, until, nil
	}
	earlier, err := j.later(ctx, until, rule.Undoes)
	return reachOfUndo(spans, to, earlier) < until, until, err
}

// reachOfUndo returns a time before every transaction that an undo may switch. A rewind switches those since the time that it went
// back to, and also any that the rewinds since that time had switched. to is just before the commit of the one to undo.
func reachOfUndo(spans []*pb.Span, to int64, rewinds []*pb.Job) int64 {
	slices.SortFunc(rewinds, func(a, b *pb.Job) int { return cmp.Compare(b.At, a.At) })
	for _, r := range rewinds {
		if r.At > to && keys.Meet(spans, r.Spans) {
			to = min(to, r.To)
		}
	}
	return to
}

// checkOldHistory refuses a new job that reaches old history, unless its request accepts the risk.
func (j *Jobs) checkOldHistory(ctx context.Context, req *pb.StartRewind, plan *pb.Job) error {
	if req.AcceptOldHistory {
		return nil
	}
	reaches, until, err := j.reachesOldHistory(ctx, keys.Subtract(plan.Spans, plan.Leave), plan.To, plan.Rule)
	if err == nil && reaches {
		return keys.OldHistoryRefusal(until)
	}
	return err
}

// noteOldHistory does the same for a preview. This refusal replaces any other, as it comes first when the rewind starts.
func (j *Jobs) noteOldHistory(ctx context.Context, req *pb.PreviewRewind, result *pb.PreviewResult) error {
	reaches, until, err := j.reachesOldHistory(ctx, req.Spans, req.To, req.Rule)
	if result.OldHistory = reaches; reaches && !req.AcceptOldHistory {
		result.Refusal, result.AwaitsUpgrade = keys.OldHistoryRefusal(until), false
	}
	return err
}
