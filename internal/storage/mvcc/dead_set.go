package mvcc

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/google/btree"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// deadSpan is a span of users' keys in which each key's newest stored version, if it has any, is a deletion.
// It speaks only of what is stored, so it holds whatever the ranges, their thresholds and their markers. It is not modified once added.
type deadSpan struct {
	start, end []byte
	// latest is at or above every version in it. Of the spans that it was merged from, earliest is the lowest latest.
	earliest, latest int64
	// keys is about how many deleted keys it has had.
	keys uint64
	// worth decides which span is forgotten first: keys, and more the later it was added.
	worth uint64
	// stored says that it has a record.
	stored bool
}

func (d *deadSpan) span() *pb.Span { return &pb.Span{Start: d.start, End: d.end} }

func (d *deadSpan) bytes() int { return 2*len(d.start) + len(d.end) + 128 }

// part returns the piece between two of its keys.
func (d *deadSpan) part(start, end []byte) *deadSpan {
	part := *d
	part.start, part.end, part.keys = bytes.Clone(start), bytes.Clone(end), uint64(math.Round(float64(d.keys)*share(d.start, start, end, d.end)))
	return &part
}

// share guesses how much of the keys from a to d lie from b to c. It reads the keys as numbers, with as many
// digits as their bytes spread over. A bad guess costs a reader a seek, or one more walk over the keys.
func share(a, b, c, d []byte) float64 {
	common := 0
	for common < min(len(a), len(d)) && a[common] == d[common] {
		common++
	}
	const digits = 12
	bounds := [...][]byte{a, b, c, d}
	var low, high byte = math.MaxUint8, 0
	for i, key := range bounds {
		bounds[i] = bytes.TrimRight(key[common:min(len(key), common+digits)], "\x00")
		for _, digit := range bounds[i] {
			low, high = min(low, digit), max(high, digit)
		}
	}
	var at [len(bounds)]float64
	for i, key := range bounds {
		for _, digit := range slices.Backward(key) {
			at[i] = (at[i] + float64(digit-low)) / max(float64(high-low)+1, 10)
		}
	}
	if at[3] <= at[0] {
		return 0.5
	}
	return min(max((at[2]-at[1])/(at[3]-at[0]), 0), 1)
}

// joined returns d and the span that abuts its end as one, unless that would be of much less use. A reader of a moment
// ago cannot skip a span with a later deletion in it, so a span may mix only times that are closer to each other than to now.
func (d *deadSpan) joined(next *deadSpan, now int64) *deadSpan {
	earliest, latest := min(d.earliest, next.earliest), max(d.latest, next.latest)
	if !bytes.Equal(d.end, next.start) || latest-earliest > max(now-latest, 0) {
		return nil
	}
	return &deadSpan{start: d.start, end: next.end, earliest: earliest, latest: latest, keys: d.keys + next.keys}
}

// deadPart starts the name of a dead span's record, which goes on with its first key.
const deadPart = 'd'

func (d *deadSpan) recordKey() []byte {
	return appendPrefix(nil, regionOwn, append([]byte{deadPart}, d.start...))
}

func (d *deadSpan) encode() []byte {
	buf := rows.AppendField(nil, d.end)
	for _, n := range []uint64{uint64(d.earliest), uint64(d.latest), d.keys} {
		buf = binary.AppendUvarint(buf, n)
	}
	return buf
}

func decodeDeadSpan(key, value []byte) (d *deadSpan, ok bool) {
	in := rows.Fields{Rest: value}
	d = &deadSpan{stored: true, start: bytes.Clone(nameOf(key)[1:]), end: bytes.Clone(in.Bytes())}
	d.earliest, d.latest, d.keys = int64(in.Uvarint()), int64(in.Uvarint()), in.Uvarint()
	return d, !in.Malformed && len(in.Rest) == 0 && bytes.Compare(d.start, d.end) < 0
}

// deadSet is disjoint dead spans, in order.
type deadSet struct{ *btree.BTreeG[*deadSpan] }

const treeDegree = 8

func newDeadSet() deadSet {
	return deadSet{btree.NewG(treeDegree, func(a, b *deadSpan) bool { return bytes.Compare(a.start, b.start) < 0 })}
}

// touching lists the spans that overlap or abut the keys from start to end, which is empty if there is none.
func (s deadSet) touching(start, end []byte, reverse bool) iter.Seq[*deadSpan] {
	return func(yield func(*deadSpan) bool) {
		down := func(d *deadSpan) bool { return bytes.Compare(d.end, start) >= 0 && yield(d) }
		switch {
		case !reverse:
			first := &deadSpan{start: start}
			s.DescendLessOrEqual(first, func(d *deadSpan) bool {
				reaches := bytes.Compare(d.end, start) >= 0
				if reaches {
					first = d
				}
				return reaches
			})
			s.AscendGreaterOrEqual(first, func(d *deadSpan) bool { return (keys.Below(d.start, end) || bytes.Equal(d.start, end)) && yield(d) })
		case len(end) == 0:
			s.Descend(down)
		default:
			s.DescendLessOrEqual(&deadSpan{start: end}, down)
		}
	}
}

// holding returns the span that has a key, or nil. probe is scratch memory.
func (s deadSet) holding(key []byte, probe *deadSpan) (found *deadSpan) {
	probe.start = key
	s.DescendLessOrEqual(probe, func(d *deadSpan) bool {
		if bytes.Compare(key, d.end) < 0 {
			found = d
		}
		return false
	})
	return found
}

// deadEditor is a set of dead spans that can be changed.
type deadEditor interface {
	set() deadSet
	add(*deadSpan)
	remove(*deadSpan)
}

func (s deadSet) set() deadSet       { return s }
func (s deadSet) add(d *deadSpan)    { s.ReplaceOrInsert(d) }
func (s deadSet) remove(d *deadSpan) { s.Delete(d) }

// erase takes a span's keys out of a set, and with them what is left of a dead span if that has fewer than least keys.
func erase(e deadEditor, span *pb.Span, least uint64) {
	for _, d := range slices.Collect(e.set().touching(span.GetStart(), span.GetEnd(), false)) {
		if !keys.Overlap(d.span(), span) {
			continue
		}
		e.remove(d)
		for _, rest := range keys.Subtract([]*pb.Span{d.span()}, []*pb.Span{span}) {
			if part := d.part(rest.Start, rest.End); part.keys >= least {
				e.add(part)
			}
		}
	}
}
