package repair

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Leaving a counter is right while it only rises. If the damage deleted or lowered one, a repair that leaves it brings back
// the records and not their count, and the next draw overwrites the first of them. So such a repair is refused until the number
// is back at what it was. An undo leaves only what its rewind did, so it is refused if it would itself lower a counter.

// Numbers asks about the numbers among the keys that a repair must not leave too low.
type Numbers struct {
	// Watched are those keys, as from keys.Repair.Watched.
	Watched []*pb.Span
	// Spans are the repair's, with those that it leaves.
	Spans []*pb.Span
	Rule  *pb.Rule
	// It looks at the writes in (After, At].
	After, At int64
	// Discarded, if the rule discards transactions, are their sorted timestamps, as from the function Discarded. Only those are then asked about.
	Discarded []int64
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

// maxLowered is how many are returned, the lowest keys first.
const maxLowered = 1000

// LoweredNumbers returns the numbers for which a repair must be refused, each key once. Where history has gone, it goes by what is left.
func (e *Env) LoweredNumbers(ctx context.Context, n Numbers) ([]*pb.LoweredNumber, error) {
	if len(n.Watched) == 0 || n.At <= n.After {
		return nil, nil
	}
	var mu sync.Mutex
	var found []*pb.LoweredNumber
	take := func(page []*pb.LoweredNumber) error {
		chosen, err := e.chosenAmong(ctx, n, page)
		mu.Lock()
		defer mu.Unlock()
		found = append(found, chosen...)
		slices.SortFunc(found, func(a, b *pb.LoweredNumber) int {
			return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.Was, a.Was))
		})
		found = slices.CompactFunc(found, func(a, b *pb.LoweredNumber) bool { return bytes.Equal(a.Key, b.Key) })
		found = found[:min(len(found), maxLowered)]
		return err
	}
	q := &pb.PlanQuery{LoweredNumbers: true, To: n.After}
	if n.Rule.Selective() && n.Discarded == nil {
		q.Rule = n.Rule
	}
	for {
		err := e.readLowered(ctx, n.Watched, n.At, q, take)
		if !pb.Is(err, pb.Code_TOO_OLD) || n.Rule.GetUndoes() != 0 {
			return found, err
		}
		earliest := pb.AsError(err).Earliest + time.Second.Microseconds() // the window moves on
		if earliest <= q.To || earliest >= n.At {
			return found, nil
		}
		q = &pb.PlanQuery{LoweredNumbers: true, To: earliest, Rule: q.Rule}
	}
}

// chosenAmong keeps the lowered numbers that are a repair's concern. Without a filter, those are in its spans, or by a transaction that also wrote there.
func (e *Env) chosenAmong(ctx context.Context, n Numbers, all []*pb.LoweredNumber) ([]*pb.LoweredNumber, error) {
	if n.Discarded != nil {
		return slices.DeleteFunc(slices.Clone(all), func(s *pb.LoweredNumber) bool {
			_, found := slices.BinarySearch(n.Discarded, s.At)
			return !found
		}), nil
	} else if n.Rule.Selective() {
		return all, nil
	}
	wroteInSpans := map[int64]bool{}
	for _, s := range all {
		if !keys.Has(n.Spans, s.Key) {
			wroteInSpans[s.At] = false
		}
	}
	if times := slices.Sorted(maps.Keys(wroteInSpans)); len(times) > 0 {
		var mu sync.Mutex
		err := e.readLowered(ctx, n.Spans, n.At, &pb.PlanQuery{LoweredNumbers: true, To: times[0] - 1, Times: times}, func(page []*pb.LoweredNumber) error {
			mu.Lock()
			defer mu.Unlock()
			for _, s := range page {
				wroteInSpans[s.At] = true
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(s *pb.LoweredNumber) bool { return !keys.Has(n.Spans, s.Key) && !wroteInSpans[s.At] }), nil
}

func (e *Env) readLowered(ctx context.Context, spans []*pb.Span, at int64, q *pb.PlanQuery, take func([]*pb.LoweredNumber) error) error {
	query := &pb.Page{Query: &pb.Page_Plan{Plan: q}}
	return pass{
		Plan: &Plan{env: e}, at: at,
		query: func([]*pb.Span, *pb.PageResult) *pb.Page { return query },
		take: func(_ *pb.Span, page *pb.PageResult) error {
			if len(page.LoweredNumbers) == 0 {
				return nil
			}
			return take(page.LoweredNumbers)
		},
	}.all(ctx, spans)
}
