// Package lowered finds the numbers that a repair would leave too low.
//
// Leaving a counter is right while it only rises. If the damage deleted or lowered one, a repair that leaves it brings back
// the records and not their count, and the next draw overwrites the first of them. So such a repair is refused until the number
// is back at what it was. The undo of a rewind leaves only what that did, so it is refused if it could itself lower a counter.
//
// Ebb does not know which records a number counts. It takes a fallen number to concern a repair in two cases:
//
//   - The repair takes back the transaction that lowered it, or a part of that transaction.
//   - The repair revives a deleted key, whoever lowered the number. The deletion of a declared counter lowers nothing: see keys.Remembers.
package lowered

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// lookBack is how long before a repair's time a number may have fallen, and still count. Whoever goes back to just before
	// the records were deleted need not know that their counter went first.
	lookBack = 5 * time.Minute
	// maxFound is how many numbers are returned, the lowest keys first.
	maxFound = 1000
)

// Reader passes on the pages of a query over some spans, as of a timestamp. It may call take from many tasks at once.
type Reader func(ctx context.Context, spans []*pb.Span, at int64, query *pb.Page, take func(*pb.PageResult) error) error

// Question asks about the numbers among the keys that a repair must not leave too low.
type Question struct {
	// Watched are those keys, as from keys.Repair.Watched, and Counters the declared ones.
	Watched  []*pb.Span
	Counters keys.Counters
	// Counting are the keys that the cluster, or until it has said the job, gives as counters.
	Counting []*pb.Span
	// Spans are the repair's, with those that it leaves, and Switched are those without.
	Spans, Switched []*pb.Span
	Rule            *pb.Rule
	// To is the time that the repair goes back to. It looks at the writes in (After, At], and Find moves After on.
	To, After, At int64
	Harmless
	// revived says that a repair with a filter revives a key, and that the others' writes have been looked at.
	revived bool
}

// Harmless is the keys that need no reading, since a plan has seen all their chosen writes up to At. It may be left empty.
type Harmless struct {
	// No chosen write has lowered a number of Rising, or deleted a key of Undeleted.
	Rising, Undeleted []*pb.Span
}

// Of returns the question for a rewind or a fix, given all its spans. It has no At.
func Of(job *pb.Job, spans []*pb.Span, settings *pb.Settings) Question {
	q := Question{Counters: keys.CountersOf(settings), Spans: spans, Switched: keys.Subtract(spans, job.Leave), Rule: job.Rule, To: job.To, After: job.To}
	if q.Counting = q.Counters.Spans(); !keys.CountersAnswered(settings) {
		q.Counting = job.Leave
	}
	switch {
	case job.Rule.UndoesFormat1():
	case job.Fix != nil && job.Fix.GetRestore() == nil && (job.Fix.GetRevert() == nil || len(job.Fix.GetRevert().Fields) > 0): // it revives no record
	case job.Rule.GetUndoes() != 0:
		q.Watched = keys.Common(q.Counters.Spans(), q.Switched)
	default:
		q.Watched = keys.Repair{Leave: job.Leave, IgnoreAlwaysLeave: job.IgnoreAlwaysLeave}.Watched(settings)
	}
	return q
}

// Find returns the numbers for which a repair must be refused, each key once. If there are none, the next call goes on from At.
// For the undo of a rewind it starts afresh, since another undo may have raised a counter meanwhile.
func (read Reader) Find(ctx context.Context, q *Question) ([]*pb.LoweredNumber, error) {
	if len(q.Watched) == 0 || q.At <= q.After {
		return nil, nil
	}
	var found numbers
	find := read.findFiltered
	if !q.Rule.Selective() {
		find = read.findPlain
	}
	revived, err := find(ctx, *q, &found)
	if err == nil && len(found.all) == 0 && q.Rule.GetUndoes() == 0 {
		q.After, q.revived = q.At, q.revived || revived
	}
	return found.all, err
}

// findFiltered reads the others' writes only if a key is revived. The chosen writes are few beside a day's draws and outbox rows.
func (read Reader) findFiltered(ctx context.Context, q Question, found *numbers) (revived bool, err error) {
	chosen := q
	chosen.Watched, q.Switched = keys.Subtract(q.Watched, q.Rising), keys.Subtract(q.Switched, q.Undeleted)
	err = read.each(ctx, chosen, &pb.PlanQuery{To: q.After, Rule: q.Rule}, func(page []*pb.LoweredNumber) error { found.add(page); return nil })
	if err != nil || q.revived || q.Rule.Undoes != 0 || len(q.Switched) == 0 {
		return false, err
	}
	if revived, err = read.revives(ctx, q); !revived {
		return false, err
	}
	fallen, err := read.Fallen(ctx, q)
	found.add(fallen)
	return true, err
}

// findPlain reads the repair's own keys only if a number has fallen, since nothing else needs to read them.
func (read Reader) findPlain(ctx context.Context, q Question, found *numbers) (revived bool, err error) {
	var others numbers
	q.After = q.To
	err = read.each(ctx, q, &pb.PlanQuery{To: q.from()}, func(page []*pb.LoweredNumber) error {
		others.add(only(page, q.MayReissue))
		inSpans, err := read.inSpans(ctx, q, only(page, func(n *pb.LoweredNumber) bool { return n.At > q.To }))
		found.add(inSpans)
		return err
	})
	if err != nil || len(others.all) == 0 {
		return false, err
	}
	if revived, err = read.revives(ctx, q); revived {
		found.add(others.all)
	}
	return revived, err
}

// FindAt returns the numbers that were lowered at some sorted timestamps, such as those of the transactions that a plan discards.
func (read Reader) FindAt(ctx context.Context, q Question, times []int64) ([]*pb.LoweredNumber, error) {
	if len(times) == 0 || times[len(times)-1] <= q.After {
		return nil, nil
	}
	var found numbers
	err := read.each(ctx, q, &pb.PlanQuery{To: q.After}, func(page []*pb.LoweredNumber) error {
		found.add(only(page, func(n *pb.LoweredNumber) bool { _, listed := slices.BinarySearch(times, n.At); return listed }))
		return nil
	})
	return found.all, err
}

// from is where the search of the others' writes begins.
func (q Question) from() int64 { return max(q.To-lookBack.Microseconds(), 1) }

// MayReissue leaves out a deleted counter that has kept its number. It also leaves out what an outbox does all the time: a row that was
// put once and deleted, and is no part of the moment to go back to.
func (q Question) MayReissue(n *pb.LoweredNumber) bool {
	if q.Counters.Has(n.Key) {
		return n.Now == nil || *n.Now < n.Was
	}
	return n.PutOnceAt == 0 || n.PutOnceAt <= q.To && q.To < n.At
}

// Fallen returns the numbers that a repair which revives keys could have issued twice, whoever lowered them.
func (read Reader) Fallen(ctx context.Context, q Question) ([]*pb.LoweredNumber, error) {
	var found numbers
	err := read.each(ctx, q, &pb.PlanQuery{To: q.from()}, func(page []*pb.LoweredNumber) error {
		found.add(only(page, q.MayReissue))
		return nil
	})
	return found.all, err
}

// each passes on the watched numbers that have fallen since a query's To. Where history has gone, it goes by what is left.
func (read Reader) each(ctx context.Context, q Question, query *pb.PlanQuery, take func([]*pb.LoweredNumber) error) error {
	if len(q.Watched) == 0 {
		return nil
	}
	for from := query.To; from < q.At; {
		since := &pb.PlanQuery{To: from, Rule: query.Rule}
		if q.Rule.GetUndoes() != 0 {
			since.LostDraws = q.Counters.LostDraws()
		}
		err := read.lowered(ctx, q.Watched, q.At, since, take)
		if !pb.Is(err, pb.Code_TOO_OLD) || q.Rule.GetUndoes() != 0 {
			return err
		}
		earliest := pb.AsError(err).Earliest + time.Second.Microseconds() // the window moves on
		switch {
		case from < q.To && (earliest <= from || earliest > q.To):
			from = q.To
		case earliest <= from:
			return nil
		default:
			from = earliest
		}
	}
	return nil
}

func (read Reader) lowered(ctx context.Context, spans []*pb.Span, at int64, query *pb.PlanQuery, take func([]*pb.LoweredNumber) error) error {
	query.LoweredNumbers = true
	return read(ctx, spans, at, &pb.Page{Query: &pb.Page_Plan{Plan: query}}, func(page *pb.PageResult) error {
		if len(page.LoweredNumbers) == 0 {
			return nil
		}
		return take(page.LoweredNumbers)
	})
}

// inSpans keeps the numbers that are in a repair's spans, or were lowered by a transaction that also wrote there.
func (read Reader) inSpans(ctx context.Context, q Question, all []*pb.LoweredNumber) ([]*pb.LoweredNumber, error) {
	wroteInSpans := map[int64]bool{}
	for _, n := range all {
		if !keys.Has(q.Spans, n.Key) {
			wroteInSpans[n.At] = false
		}
	}
	var err error
	if times := slices.Sorted(maps.Keys(wroteInSpans)); len(times) > 0 {
		var mu sync.Mutex
		err = read.lowered(ctx, q.Spans, q.At, &pb.PlanQuery{To: times[0] - 1, Times: times}, func(page []*pb.LoweredNumber) error {
			mu.Lock()
			defer mu.Unlock()
			for _, n := range page {
				wroteInSpans[n.At] = true
			}
			return nil
		})
	}
	return only(all, func(n *pb.LoweredNumber) bool { return keys.Has(q.Spans, n.Key) || wroteInSpans[n.At] }), err
}

var errRevives = errors.New("a key is revived")

// revives reports whether a repair brings back a key that was deleted after After.
func (read Reader) revives(ctx context.Context, q Question) (bool, error) {
	query := &pb.Page{Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: q.After, Summary: true}}}
	if q.Rule.Selective() {
		query.Query = &pb.Page_Plan{Plan: &pb.PlanQuery{To: q.After, Rule: q.Rule, Revival: true}}
	}
	err := read(ctx, q.Switched, q.At, query, func(page *pb.PageResult) error {
		if len(page.LoweredNumbers) > 0 || slices.ContainsFunc(page.GetSummary().GetTags(), func(t *pb.TagSummary) bool { return t.Deleted > 0 }) {
			return errRevives
		}
		return nil
	})
	if errors.Is(err, errRevives) {
		return true, nil
	}
	return false, err
}

func only(all []*pb.LoweredNumber, keep func(*pb.LoweredNumber) bool) []*pb.LoweredNumber {
	return slices.DeleteFunc(slices.Clone(all), func(n *pb.LoweredNumber) bool { return !keep(n) })
}

// numbers gathers the worst fall of each of the first keys. It is safe for concurrent use.
type numbers struct {
	mu  sync.Mutex
	all []*pb.LoweredNumber
}

func (s *numbers) add(more []*pb.LoweredNumber) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(s.all, more...)
	slices.SortFunc(s.all, func(a, b *pb.LoweredNumber) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.Was, a.Was))
	})
	s.all = slices.CompactFunc(s.all, func(a, b *pb.LoweredNumber) bool { return bytes.Equal(a.Key, b.Key) })
	s.all = s.all[:min(len(s.all), maxFound)]
}
