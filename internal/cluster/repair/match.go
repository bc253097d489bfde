package repair

import (
	"context"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Matches reports whether a rewind of spans finds anything: a write after to that its filter chooses, even one already
// taken back, or without a filter any key as of to, write since, or span delete to switch. It stops at the first. The keys that it leaves
// count only while they have their history, since they need no pin.
func (e *Env) Matches(ctx context.Context, spans, leave []*pb.Span, to int64, filter *pb.Filter) (bool, error) {
	if found, err := e.matchIn(ctx, keys.Subtract(spans, leave), to, filter, true); found || err != nil {
		return found, err
	}
	found, err := e.matchIn(ctx, keys.Common(spans, leave), to, filter, false)
	if pb.Is(err, pb.Code_TOO_OLD) {
		return false, nil
	}
	return found, err
}

func (e *Env) matchIn(ctx context.Context, spans []*pb.Span, to int64, filter *pb.Filter, switched bool) (bool, error) {
	if len(spans) == 0 {
		return false, nil
	}
	ctx, cancel := e.Runtime.WithCancel(ctx)
	defer cancel()
	query := &pb.Page{Limit: 1, Query: &pb.Page_Vacant{Vacant: &pb.VacantQuery{From: to, SpanDeletes: switched}}}
	if !filter.Empty() {
		query.Query = &pb.Page_Chosen{Chosen: &pb.ChosenQuery{From: to, Filter: filter}}
	}
	var found atomic.Bool
	err := pass{
		Plan:  &Plan{env: e},
		query: func([]*pb.Span, *pb.PageResult) *pb.Page { return query },
		take: func(_ *pb.Span, page *pb.PageResult) error {
			if page.FirstWrite == 0 && len(page.Occupied) == 0 && !page.SwitchesSpanDelete {
				return nil
			}
			found.Store(true)
			cancel()
			return errEnough
		},
	}.all(ctx, spans)
	if found.Load() {
		return true, nil
	}
	return false, err
}
