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

// mostUnsuspected bounds the timestamps that one reading adds. With so many, the plan reads every key anyway.
const mostUnsuspected = 1 << 20

// outward is what a plan knows of the transactions that it has not read.
type outward struct {
	// suspects is nil unless the plan has grown outward.
	suspects *pb.Suspects
	// whole has the nodes that are no suspects, and whose one write the plan has read.
	whole bitset
	// tried says that the first reading has begun.
	tried bool
}

// narrow returns a rule as the ranges are asked about it.
func (o *outward) narrow(r *pb.Rule) *pb.Rule {
	if o.suspects == nil {
		return r
	}
	return r.Suspecting(o.suspects)
}

// noteWhole takes a node of a graph.
func (o *outward) noteWhole(g *graph, n uint32) {
	o.whole = append(o.whole, make(bitset, len(g.firm)-len(o.whole))...)
	o.whole.set(n, true)
}

// unsuspected returns the timestamps of those of a graph's exceptions whose other keys may not have been read.
func (o *outward) unsuspected(g *graph, exceptions bitset) (times []int64) {
	if o.suspects == nil {
		return nil
	}
	for n := range exceptions.all() {
		if at := g.node(n).at; !o.suspects.Has(at) && !o.whole.has(n) && len(times) < mostUnsuspected {
			times = append(times, at)
		}
	}
	return times
}

// growOutward makes the first reading of a rewind that discards dependents.
func growOutward(ctx context.Context, p *Plan, at int64) error {
	sparse, err := isSparse(ctx, p, at)
	if err != nil {
		return err
	}
	var times []int64
	for reading := 0; sparse && reading < mostReadings && len(times) <= p.env.Suspects; reading++ {
		p.outward = outward{suspects: &pb.Suspects{Until: at, Times: times}, tried: true}
		if err := advance(ctx, p, at); err != nil {
			return err
		} else if _, err := p.findExceptions(); err != nil {
			return err
		}
		found := p.outward.unsuspected(&p.graph, p.exceptions)
		if err := tablesFailed(p); err != nil || len(found) == 0 {
			return err
		}
		times = slices.Compact(slices.Sorted(slices.Values(append(found, times...))))
		summarizes := p.summary != nil
		release(p)
		p.knowledge = knowledge{staging: staging{Begin: p.Begin}}
		begin(p, summarizes)
	}
	p.outward = outward{tried: true}
	return advance(ctx, p, at)
}

// isSparse reports whether the chosen writes are a small share of all since To. Otherwise one reading of everything is quicker.
func isSparse(ctx context.Context, p *Plan, at int64) (bool, error) {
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
