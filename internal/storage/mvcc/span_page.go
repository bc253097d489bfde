package mvcc

import (
	"bytes"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// A query needs the span deletes that passed over its keys, in key order, but they are stored by time. So it reads them all
// and keeps those that start first. Its page then ends where the first of the others starts.

// SpanLimits bound in bytes the span deletes that a query holds. A zero bounds nothing.
type SpanLimits struct {
	// Overlap is for those over its first key, which no page can do without. Page is for the others.
	Overlap, Page int
}

// SpanLimits returns those for a page of so many bytes. They grow with the engine's memory, since each page reads all the records.
func (r *Reader) SpanLimits(pageBytes int) SpanLimits {
	memory := int(r.engine.options.Memory)
	return SpanLimits{Overlap: memory + 32<<20, Page: pageBytes * max(memory>>22, 16)}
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
	found, _, err := r.FirstSpanDeletes(spans, after, upTo, nil, SpanLimits{})
	return found, err
}

// FirstSpanDeletes returns those of them that start before end. That is a key of spans other than the first, or nil if none is left out.
// Unless only is nil, it passes over those for which that is false.
func (r *Reader) FirstSpanDeletes(spans []*pb.Span, after, upTo int64, only func(SpanDelete) bool, l SpanLimits) (found []SpanDelete, end []byte, err error) {
	var later []SpanDelete
	var read, foundSize, laterSize int
	err = r.VisitSpanDeletes(spans, after, upTo, nil, func(d SpanDelete) error {
		if only != nil && !only(d) {
			return nil
		}
		// Each page reads them all, so this bounds the time.
		if read += writesPerSpanDelete + len(d.bounds) - 1; r.longestChain > 0 && read > r.longestChain {
			return pb.Errorf(pb.Code_LIMIT, "one range has had over %d span deletes since then, or earlier rewinds have cut them into more pieces than "+
				"a node of this size can hold: %s", r.longestChain/writesPerSpanDelete, fewerSpanDeletes)
		}
		switch {
		case bytes.Equal(d.Hull.Start, spans[0].Start):
			if found, foundSize = append(found, d), foundSize+d.size(); l.Overlap > 0 && foundSize > l.Overlap {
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
	return append(found, later...), end, err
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
