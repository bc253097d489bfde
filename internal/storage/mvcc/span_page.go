package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// A query needs the span deletes that passed over its keys, in key order, but they are stored by time. So it reads them all
// and keeps those that start first. Its page then ends where the first of the others starts.
//
// No end helps if too many pass over the first key, as the trims of a queue do. The query then keeps the oldest, and its asker
// comes back to the same keys for the rest.

// SpanLimits bound the span deletes that a query holds. A zero bounds nothing.
type SpanLimits struct {
	// Overlap is the bytes for those over its first key, past which it fails. Page is for the others.
	Overlap, Page int
	// Oldest is the bytes for the former, past which the newer ones of both kinds are left out.
	Oldest int
	// Only those that were made from From on, and before Before, are wanted.
	From, Before int64
}

// SpanLimits returns those for a page of so many bytes. They grow with the engine's memory, since each page reads all the records.
func (r *Reader) SpanLimits(pageBytes int) SpanLimits {
	memory := int(r.engine.options.Memory)
	page := pageBytes * max(memory>>22, 16)
	return SpanLimits{Overlap: max(memory+32<<20, 3*page), Page: page, Oldest: 2 * page}
}

// SpanPage is the span deletes that a query holds.
type SpanPage struct {
	Found []SpanDelete
	// They start before End, which is a key of the spans other than the first, and were made before Next. Each is zero if it leaves none out.
	End  []byte
	Next int64
}

// writesPerSpanDelete is how many writes of a chain one span delete counts for.
const writesPerSpanDelete = 4

// size is about how much memory it takes in a query.
func (d *SpanDelete) size() int {
	const each, eachSpan, eachSwitch = 480, 112, 40
	by := d.Writes[0].By
	size := each + len(by.Tag) + len(by.User) + eachSwitch*len(d.Switches)
	for _, s := range d.bounds {
		size += eachSpan + len(s.Start) + len(s.End)
	}
	return size
}

// SpanDeletes returns all that VisitSpanDeletes would visit.
func (r *Reader) SpanDeletes(spans []*pb.Span, after, upTo int64) ([]SpanDelete, error) {
	page, err := r.FirstSpanDeletes(spans, after, upTo, nil, SpanLimits{})
	return page.Found, err
}

// VisitSpanDeletesFrom is VisitSpanDeletes for those that a SpanPage has left out, given its Next.
func (r *Reader) VisitSpanDeletesFrom(spans []*pb.Span, after, upTo, next int64, visit func(SpanDelete) error) error {
	if next == 0 {
		return nil
	}
	return r.visitMade(spans, after, upTo, func(made int64) bool { return made >= next }, visit)
}

func (r *Reader) visitMade(spans []*pb.Span, after, upTo int64, wanted func(made int64) bool, visit func(SpanDelete) error) error {
	lower, upper := spanDeletesFrom(r.view.Range, r.view.storedAfter(after, upTo)+1), spanDeletesFrom(r.view.Range, math.MaxInt64)
	return r.eachRecord(lower, upper, func(made int64) bool { return noSets(made) && wanted(made) }, r.eachPart(spans, after, upTo, nil, visit))
}

// FirstSpanDeletes returns the first of them that fit. Unless only is nil, it passes over those for which that is false.
func (r *Reader) FirstSpanDeletes(spans []*pb.Span, after, upTo int64, only func(SpanDelete) bool, l SpanLimits) (SpanPage, error) {
	var found, later []SpanDelete
	var end []byte
	var read, foundSize, laterSize int
	next := l.Before
	wanted := func(made int64) bool { return made >= l.From && (next == 0 || made < next) }
	err := r.visitMade(spans, after, upTo, wanted, func(d SpanDelete) error {
		if !wanted(d.Writes[0].At) || only != nil && !only(d) {
			return nil
		}
		// This bounds the time of a query that cannot leave any to a later page.
		if read += writesPerSpanDelete + len(d.bounds) - 1; l.Oldest == 0 && l.Before == 0 && r.longestChain > 0 && read > r.longestChain {
			return pb.Errorf(pb.Code_LIMIT, "one range has had over %d span deletes since then, or earlier rewinds have cut them into more pieces than "+
				"a node of this size can hold: %s", r.longestChain/writesPerSpanDelete, fewerSpanDeletes)
		}
		switch {
		case bytes.Equal(d.Hull.Start, spans[0].Start):
			if found, foundSize = append(found, d), foundSize+d.size(); l.Oldest > 0 && foundSize > l.Oldest {
				found, foundSize, next = keepOldest(found)
				l.Oldest = max(l.Oldest, foundSize+foundSize/8) // one transaction's may not fit
			}
			if l.Overlap > 0 && foundSize > l.Overlap {
				return pb.Errorf(pb.Code_LIMIT, "over %d span deletes since then reach over %.200q, and a node of this size has %s for them: %s",
					len(found)-1, d.Hull.Start, text.Bytes(uint64(l.Overlap)), fewerSpanDeletes)
			}
		case keys.Below(d.Hull.Start, end):
			if later, laterSize = append(later, d), laterSize+d.size(); l.Page > 0 && laterSize > l.Page {
				later, laterSize, end = keepFirst(later, l.Page*3/4)
			}
		}
		return nil
	})
	later = slices.DeleteFunc(later, func(d SpanDelete) bool { return !wanted(d.Writes[0].At) })
	return SpanPage{append(found, later...), end, next}, err
}

// keepOldest keeps the three quarters or so that were made before a timestamp, and at least the oldest.
func keepOldest(all []SpanDelete) (kept []SpanDelete, size int, next int64) {
	slices.SortStableFunc(all, func(a, b SpanDelete) int { return cmp.Compare(a.Writes[0].At, b.Writes[0].At) })
	next = max(all[len(all)*3/4].Writes[0].At, all[0].Writes[0].At+1)
	kept = slices.DeleteFunc(all, func(d SpanDelete) bool { return d.Writes[0].At >= next })
	for i := range kept {
		size += kept[i].size()
	}
	return kept, size, next
}

const fewerSpanDeletes = "go back less far, give the nodes more memory, or use a rewind without a filter"

// keepFirst keeps those that start before the latest end at which they fit in so many bytes. Not all may fit.
func keepFirst(all []SpanDelete, most int) (kept []SpanDelete, size int, end []byte) {
	slices.SortFunc(all, func(a, b SpanDelete) int { return bytes.Compare(a.Hull.Start, b.Hull.Start) })
	n := 0
	for i, sum := 0, 0; sum <= most; i++ {
		if !bytes.Equal(all[i].Hull.Start, end) {
			n, size, end = i, sum, all[i].Hull.Start
		}
		sum += all[i].size()
	}
	return slices.Delete(all, n, len(all)), size, end
}

// OldestSpanDeletes visits, as of upTo, the span deletes within spans that were made after a timestamp and before next.
// That is 0 if none is left out. It reads about most records, and only the names of the others.
//
// It goes by when they were made, since settling moves a record, and another replica may be asked for the rest.
func (r *Reader) OldestSpanDeletes(spans []*pb.Span, after, upTo int64, most int, visit func(SpanDelete) error) (next int64, err error) {
	lower, upper := spanDeletesFrom(r.view.Range, after+1), spanDeletesFrom(r.view.Range, math.MaxInt64)
	last := upTo
	wanted := func(made int64) bool { return after < made && made <= last }
	var times []int64
	err = r.eachRecord(lower, upper, func(made int64) bool {
		if wanted(made) {
			if times = append(times, made); len(times) > 2*most {
				slices.Sort(times)
				times, last = times[:most], times[most]
			}
		}
		return false
	}, nil)
	if err != nil || len(times) == 0 {
		return 0, err
	}
	if last < upTo {
		next = last + 1
	}
	return next, r.eachRecord(lower, upper, wanted, r.eachPart(spans, after, upTo, nil, visit))
}
