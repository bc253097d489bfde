package repair

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A rewind that discards dependents might discard any later transaction, and so would have to read every key written since. But
// being discarded spreads only from an earlier write of a key to a later one. So a plan of sparse damage grows outward instead:
//
//	1st reading   the keys of the chosen writes                      finds that A and B are discarded
//	2nd reading   those, and the keys written at A's and B's times   finds C too
//	3rd reading   those, and the keys written at C's time            finds no other, so no unread key has a write that goes
//
// The timestamps are the rule's Suspects, and only their writes count. Each reading starts afresh, and the last is the plan's first.
// A transaction of one write leads to no other key, and so need not become a suspect.

// mostReadings is how many a plan makes before it reads every key instead.
const mostReadings = 6

// asked returns the rule as the ranges are asked about it.
func (p *Plan) asked() *pb.Rule {
	if p.suspects == nil {
		return p.Rule
	}
	return p.Rule.Suspecting(p.suspects)
}

// growOutward makes the first reading of a rewind that discards dependents.
func (p *Plan) growOutward(ctx context.Context, at int64) error {
	sparse, err := p.isSparse(ctx, at)
	if err != nil {
		return err
	}
	var times []int64
	for reading := 0; sparse && reading < mostReadings && len(times) <= p.env.Suspects; reading++ {
		p.suspects = &pb.Suspects{Until: at, Times: times}
		if err := p.advance(ctx, at); err != nil {
			return err
		} else if _, err := p.findExceptions(); err != nil {
			return err
		}
		found := p.unsuspected()
		if len(found) == 0 {
			return nil
		}
		times = slices.Compact(slices.Sorted(slices.Values(append(found, times...))))
		p.startOver()
	}
	return p.advance(ctx, at)
}

// isSparse reports whether the chosen writes are a small share of all since To. Otherwise one reading of everything is quicker.
func (p *Plan) isSparse(ctx context.Context, at int64) (bool, error) {
	var counts [2]atomic.Uint64
	err := p.parallel(ctx, len(counts), len(counts), func(ctx context.Context, i int) error {
		query := &pb.Page{Query: &pb.Page_Chosen{Chosen: &pb.ChosenQuery{From: p.To, Filter: []*pb.Filter{p.Rule.Filter, {}}[i]}}}
		return pass{
			Plan: p, at: at,
			query: func([]*pb.Span, *pb.PageResult) *pb.Page { return query },
			take: func(_ *pb.Span, page *pb.PageResult) error {
				counts[i].Add(page.Count)
				return nil
			},
		}.all(ctx, p.Spans)
	})
	return counts[0].Load()*p.env.SparseRatio <= counts[1].Load(), err
}

// unsuspected returns the timestamps of the exceptions whose other keys may not have been read.
func (p *Plan) unsuspected() (times []int64) {
	for n := range p.exceptions.all() {
		if at := p.nodes.at(n).at; !p.suspects.Has(at) && !p.whole.has(n) {
			times = append(times, at)
		}
	}
	return times
}

// startOver forgets the first reading.
func (p *Plan) startOver() {
	p.Close()
	previews := p.summary != nil
	*p = Plan{Spec: p.Spec, Job: p.Job, env: p.env, abridged: p.abridged, staging: staging{Begin: p.Begin}}
	p.begin(previews)
}
