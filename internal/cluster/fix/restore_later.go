package fix

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// laterChanges knows what has happened to keys after the damage. It must be asked in the order of keys.
type laterChanges struct {
	// keys are the backups'.
	keys []*pb.KeyChange
	// spans have yet to be reached, and farthest is the one before them that ends last.
	spans    []*pb.KeyChange
	farthest *pb.KeyChange
}

func newLaterChanges(changed, deleted []*pb.KeyChange) *laterChanges {
	slices.SortFunc(deleted, func(a, b *pb.KeyChange) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Last.At, b.Last.At))
	})
	return &laterChanges{keys: changed, spans: deleted}
}

// standingSpans returns the parts of the span deletes after a timestamp that are on. Several backups and the range may each have
// a record of one, and for each key the record that was switched last is right.
func standingSpans(records []*pb.KeyChange, until int64) (on []*pb.KeyChange) {
	records = slices.DeleteFunc(records, func(r *pb.KeyChange) bool { return r.Last.At <= until })
	order := func(a, b *pb.KeyChange) int {
		return cmp.Or(cmp.Compare(a.Last.At, b.Last.At), cmp.Compare(b.SwitchedAt, a.SwitchedAt))
	}
	slices.SortStableFunc(records, order)
	var decided []*pb.Span // the keys of the present span delete that a later record has
	for first, end := 0, 0; first < len(records); first = end {
		if first > 0 && records[first].Last.At != records[first-1].Last.At {
			decided = nil
		}
		var alike []*pb.Span
		for ; end < len(records) && order(records[first], records[end]) == 0; end++ {
			r := records[end]
			if alike = append(alike, spanOfChange(r)); r.Off {
				continue
			}
			for _, s := range keys.Subtract([]*pb.Span{spanOfChange(r)}, decided) {
				on = append(on, &pb.KeyChange{Key: s.Start, End: s.End, Span: true, Last: r.Last})
			}
		}
		decided = keys.Union(decided, keys.Normalize(alike))
	}
	return on
}

// of returns a change to a key after the damage that still stands, or nil. now is what the range knows of the key, which may be nil.
func (l *laterChanges) of(key []byte, now *pb.KeyChange, until int64) *pb.Writing {
	for ; len(l.spans) > 0 && bytes.Compare(l.spans[0].Key, key) <= 0; l.spans = l.spans[1:] {
		if f := l.farthest; f == nil || len(f.End) > 0 && keys.Below(f.End, l.spans[0].End) {
			l.farthest = l.spans[0]
		}
	}
	var backedUp *pb.KeyChange
	if i, found := slices.BinarySearchFunc(l.keys, key, func(c *pb.KeyChange, key []byte) int { return bytes.Compare(c.Key, key) }); found {
		backedUp = l.keys[i]
	}
	recent := now
	if now.GetLast().GetAt() <= backedUp.GetLast().GetAt() { // the range does not say what so old a rewind switched
		recent = nil
	}
	if change := standing(until, recent, backedUp); change != nil || now.GetExists() {
		return change
	} else if l.farthest != nil && keys.Below(key, l.farthest.End) {
		return l.farthest.Last
	}
	return nil
}

// standing returns the newest change after a timestamp that no rewind has reversed, given what the range and then the backups know of a key.
// It is nil if the key's writes are switched as they were then. So a repair and its undo leave no change, and nor does a write that was taken back.
func standing(until int64, sources ...*pb.KeyChange) *pb.Writing {
	var switched []int64 // the writes that the rewinds passed so far have switched an odd number of times
	var rewind *pb.Writing
	upTo := int64(math.MaxInt64)
	for _, source := range sources {
		if source == nil {
			continue
		}
		for _, w := range slices.Concat([]*pb.Writing{source.Last}, source.Earlier) {
			if w.At > upTo || w.At <= until {
				continue
			}
			upTo = w.At - 1
			if i := slices.Index(switched, w.At); i >= 0 && !w.Shared {
				switched = slices.Delete(switched, i, i+1)
			} else if w.RewoundTo == 0 {
				return w
			} else if rewind = cmp.Or(rewind, w); len(w.Switched) == 0 {
				upTo = w.RewoundTo
			} else {
				switched = toggle(switched, chain.AppendFlippedTimes(nil, w.Switched))
			}
		}
		if len(source.Earlier) == pb.MostEarlier && upTo > until { // there may be more
			return cmp.Or(rewind, source.Last)
		}
	}
	if len(switched) > 0 || upTo < until {
		return rewind
	}
	return nil
}

func toggle(set, times []int64) []int64 {
	for _, at := range times {
		if i := slices.Index(set, at); i >= 0 {
			set = slices.Delete(set, i, i+1)
		} else {
			set = append(set, at)
		}
	}
	return set
}
