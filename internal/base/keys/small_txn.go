package keys

import (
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
func ReadBy(t *pb.Txn) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for _, c := range t.Conditions {
			if !yield(c.Key, c.Target != pb.Condition_WRITTEN_AT) {
				return
			}
		}
		for _, branch := range [...][]*pb.Write{t.Then, t.Otherwise} {
			for _, w := range branch {
				if w.Kind == pb.Write_ADD && !yield(w.Key, true) {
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
	return part
}

// PartOf returns the part of a transaction that is within bounds. It names the anchor of the whole.
func PartOf(t *pb.Txn, bounds *pb.Span) *pb.Txn {
	part := ClipTxn(t, bounds)
	part.Anchor = Anchor(t)
	return part
}

// Steps returns the number of a transaction's conditions and writes.
func Steps(t *pb.Txn) int { return len(t.GetConditions()) + len(t.GetThen()) + len(t.GetOtherwise()) }
