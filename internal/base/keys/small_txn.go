package keys

import (
	"bytes"
	"iter"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// NamesOnlyKeys reports whether a transaction has no span. The other functions of this file need that.
func NamesOnlyKeys(t *pb.Txn) bool {
	return len(t.Reads) == 0 && !slices.ContainsFunc(t.Then, DeletesSpan) && !slices.ContainsFunc(t.Otherwise, DeletesSpan) &&
		!slices.ContainsFunc(t.Conditions, func(c *pb.Condition) bool { return c.Target == pb.Condition_UNCHANGED_SINCE })
}

// NamedBy yields a transaction's keys, some perhaps more than once.
func NamedBy(t *pb.Txn) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if t.AtReceiptKey && !yield(t.Anchor) {
			return
		}
		for _, c := range t.Conditions {
			if !yield(c.Key) {
				return
			}
		}
		for _, branch := range [...][]*pb.Write{t.Then, t.Otherwise} {
			for _, w := range branch {
				if !yield(w.Key) {
					return
				}
			}
		}
	}
}

// ReadBy yields the keys that a transaction's effect depends on, each with whether it depends on the value.
func ReadBy(t *pb.Txn, counters Counters) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for _, c := range t.Conditions {
			if !yield(c.Key, c.Target != pb.Condition_WRITTEN_AT) {
				return
			}
		}
		for _, branch := range [...][]*pb.Write{t.Then, t.Otherwise} {
			for _, w := range branch {
				if (w.Kind == pb.Write_ADD || counters.Has(w.Key)) && !yield(w.Key, true) {
					return
				}
			}
		}
	}
}

// FilterTxn returns the part of a transaction whose keys are wanted.
func FilterTxn(t *pb.Txn, wanted func(key []byte) bool) *pb.Txn {
	part := ClipTxn(t, All())
	unwanted := func(w *pb.Write) bool { return !wanted(w.Key) }
	part.Then, part.Otherwise = slices.DeleteFunc(part.Then, unwanted), slices.DeleteFunc(part.Otherwise, unwanted)
	part.Conditions = slices.DeleteFunc(part.Conditions, func(c *pb.Condition) bool { return !wanted(c.Key) })
	part.AtReceiptKey = t.AtReceiptKey && wanted(t.Anchor)
	return part
}

// PartOf overwrites part with what is within bounds of a transaction, and returns it. The part names the anchor of the whole.
func PartOf(t *pb.Txn, bounds *pb.Span, part *pb.Txn) *pb.Txn {
	clipInto(part, t, bounds).Anchor = Anchor(t)
	return part
}

// Points returns the set of some keys, which it sorts. It allocates at most three times, however many they are.
func Points(some [][]byte) []*pb.Span {
	slices.SortFunc(some, bytes.Compare)
	some = slices.CompactFunc(some, bytes.Equal)
	size := 0
	for _, key := range some {
		size += len(key) + 1
	}
	set, spans, ends := roomForPoints(len(some), size)
	for i, key := range some {
		ends = append(append(ends, key...), 0)
		end := ends[len(ends)-len(key)-1 : len(ends) : len(ends)]
		if n := len(set); n > 0 && bytes.Equal(set[n-1].End, key) {
			set[n-1].End = end
		} else {
			spans[i].Start, spans[i].End = key, end
			set = append(set, &spans[i])
		}
	}
	return set
}

// roomForPoints takes one allocation for the usual set, which is of one short key.
func roomForPoints(n, endBytes int) (set []*pb.Span, spans []pb.Span, ends []byte) {
	const short = 64
	if n != 1 || endBytes > short {
		return make([]*pb.Span, 0, n), make([]pb.Span, n), make([]byte, 0, endBytes)
	}
	room := new(struct {
		set   [1]*pb.Span
		spans [1]pb.Span
		ends  [short]byte
	})
	return room.set[:0], room.spans[:], room.ends[:0]
}

// Steps returns the number of a transaction's conditions and writes. Its receipt key counts as one.
func Steps(t *pb.Txn) int {
	steps := len(t.GetConditions()) + len(t.GetThen()) + len(t.GetOtherwise())
	if t.GetAtReceiptKey() {
		steps++
	}
	return steps
}
