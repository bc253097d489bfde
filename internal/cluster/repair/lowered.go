package repair

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// What package lowered needs of a planner.

// Discarded returns the timestamps of the transactions that go although the filter does not choose them, in order, as of the last Solve.
func Discarded(p *Plan) (times []int64) {
	if !p.discards() {
		return nil
	}
	for n := range p.exceptions.all() {
		times = append(times, p.transactionOf(n).at)
	}
	slices.Sort(times)
	return times
}

// ReadPages is a lowered.Reader that asks many ranges at once.
func (e *Env) ReadPages(ctx context.Context, spans []*pb.Span, at int64, query *pb.Page, take func(*pb.PageResult) error) error {
	return pass{
		Plan: &Plan{env: e}, at: at,
		query: func([]*pb.Span, *pb.PageResult) *pb.Page { return query },
		take:  func(_ *pb.Span, page *pb.PageResult) error { return take(page) },
	}.all(ctx, spans)
}
