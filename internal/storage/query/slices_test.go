package query_test

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// censusOf counts how often each write is in the census of all the pages of a query of one range.
func (l *ledger) censusOf(i int, first *pb.Page, q *pb.ChainsQuery, into map[chain.Counted]int) (err error) {
	for spans := first.Spans; len(spans) > 0 && err == nil; {
		n, page := pick(l.world, l.nodes[:]...), new(pb.PageResult)
		l.read(n, n.replicas[i], n.replicas[i].markers, func(reader *mvcc.Reader) {
			request := &pb.Page{Spans: spans, At: first.At, Query: &pb.Page_Chains{Chains: q}}
			page, err = query.Run(reader, request, query.Limits{Bytes: pick(l.world, 3, 60, 1<<20), Work: l.budget(), LongChain: l.longChain})
		})
		for rest := page.GetCensus().GetWrites(); len(rest) > 0; {
			var w chain.Counted
			w, rest = chain.CutCounted(rest, q.To)
			// The pieces of a span delete depend on where pages end.
			if w.Held = false; w.Pass {
				w.Piece = 0
				into[w] = 1
				continue
			}
			into[w]++
		}
		for _, print := range page.GetCensus().GetAlone() {
			into[chain.Counted{Txn: uint64(print &^ chain.HeldBit)}]++
		}
		if spans, q.Skip = keys.Clip(spans, &pb.Span{Start: page.GetResume()}), page.GetCount(); !page.GetMore() {
			break
		}
	}
	return err
}

// checkSlices compares the census of a first reading with that of slices that tile time, on whichever replicas.
func (l *ledger) checkSlices(i int, p *pb.Page) error {
	q := p.GetChains()
	if q == nil || q.Since != 0 || q.Skip != 0 || q.SliceUpTo != 0 || q.Locate || q.SpanDeletes || q.Remains || q.Tally && q.Rule.GetUndoes() != 0 {
		return nil
	}
	whole, sliced := map[chain.Counted]int{}, map[chain.Counted]int{}
	if l.censusOf(i, p, &pb.ChainsQuery{To: q.To, Rule: q.Rule, Tally: q.Tally}, whole) != nil {
		return nil // the plan meets it too
	}
	cuts := []int64{0, l.Int64N(p.At), l.Int64N(p.At), p.At}
	slices.Sort(cuts)
	for j := 1; j < len(cuts); j++ {
		slice := &pb.ChainsQuery{To: q.To, Rule: q.Rule, Tally: q.Tally, SliceAfter: cuts[j-1], SliceUpTo: cuts[j]}
		var times []int64
		for at := cuts[j-1] + 1; j == 2 && at <= cuts[j]; at++ {
			times = append(times, at)
		}
		if slice.SliceTimes = chain.PackTimes(times); cuts[j] == 0 {
			continue
		}
		if err := l.censusOf(i, p, slice, sliced); err != nil {
			return err
		}
	}
	if !maps.Equal(whole, sliced) {
		return fmt.Errorf("the census of %v is %v, and its slices at %v have %v", p, whole, cuts, sliced)
	}
	return nil
}
