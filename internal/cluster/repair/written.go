package repair

import (
	"context"
	"strings"
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Written is what has happened in some spans over some time.
type Written struct {
	// Writes counts the keys' versions, and one more for each transaction that deleted a span, whatever it found there.
	Writes uint64
	// Rewind is the tag of one that has changed a key there, or empty.
	Rewind string
	// SwitchedSpanDelete says that a rewind has taken back a span delete there, or put one back.
	SwitchedSpanDelete bool
}

// Count adds to w what was written after from, in each reading up to its own timestamp. If it fails, it adds nothing.
// With a stage, it counts only the listed keys that the ranges have of its attempt.
func (e *Env) Count(ctx context.Context, w *Written, from int64, listed *pb.Stage, readings ...Reading) error {
	var mu sync.Mutex
	plan, sum, spanDeleters := &Plan{env: e}, *w, map[uint64]bool{}
	err := plan.parallel(ctx, len(readings), len(readings), func(ctx context.Context, i int) error {
		at := readings[i].At
		if at <= from || len(readings[i].Spans) == 0 {
			return nil
		}
		query := &pb.Page{Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: from, Width: at - from, Job: listed.GetJob(), Attempt: listed.GetAttempt(), SpanDeletes: true}}}
		return pass{
			Plan: plan, at: at,
			query: func([]*pb.Span, *pb.PageResult) *pb.Page { return query },
			take: func(_ *pb.Span, page *pb.PageResult) error {
				mu.Lock()
				defer mu.Unlock()
				sum.SwitchedSpanDelete = sum.SwitchedSpanDelete || page.SwitchesSpanDelete
				for _, txn := range page.SpanDeleters {
					spanDeleters[txn] = true
				}
				for _, b := range page.Buckets {
					if sum.Writes += b.Writes; strings.HasPrefix(b.Tag, pb.RewindTagPrefix) {
						sum.Rewind = max(sum.Rewind, b.Tag)
					}
				}
				return nil
			},
		}.all(ctx, readings[i].Spans)
	})
	if err == nil {
		sum.Writes += uint64(len(spanDeleters))
		*w = sum
	}
	return err
}
