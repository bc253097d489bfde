package repair

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/lowered"
)

// What package lowered needs of a planner.

// falls has the stretches in which a write that counts may have deleted a key of the spans, or lowered a left number.
// As a rule there are none, and the guard of counters then has nothing to read.
type falls struct{ deleting, lowering []*pb.Span }

func (f *falls) noteFalls(part *part, c *pb.Census) {
	if part.source.tally && c.Rising < c.Entered {
		f.lowering = append(f.lowering, part.span)
	} else if !part.source.tally && c.Undeleting < c.Entered {
		f.deleting = append(f.deleting, part.span)
	}
}

// Harmless returns what the readings of a selective rewind's plan have shown up to At.
func Harmless(p *Plan) (h lowered.Harmless) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deleting, p.lowering = keys.Normalize(p.deleting), keys.Normalize(p.lowering)
	if p.readsLeft() && !p.leftGone.Load() {
		h.Rising = keys.Subtract(p.Leave, p.lowering)
	}
	if p.Rule.Undoes == 0 && !p.discards() { // or it may switch writes that do not count
		h.Undeleted = keys.Subtract(p.Spans, p.deleting)
	}
	return h
}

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
