package keys

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// MaxErasedBytes bounds the spans of all of a cluster's erasures, since every node keeps them for good.
const MaxErasedBytes = 1 << 20

// MaxErasures follows from that, since the time at which one was hidden takes more than eight bytes.
const MaxErasures = MaxErasedBytes / 8

// CheckErase validates a request for an erasure.
func CheckErase(e *pb.Erase) error {
	err := cmp.Or(CheckSpans(e.GetSpans()), checkText("the reason", e.GetReason(), MaxReason), within("the erasure", e.SizeVT(), "bytes", MaxErasedBytes))
	switch {
	case err != nil:
		return err
	case strings.TrimSpace(e.Reason) == "":
		return invalid("an erasure needs a reason")
	case len(Subtract([]*pb.Span{{Start: []byte{0}}}, e.Spans)) == 0:
		return invalid("erasing every key would leave a cluster that can never be written again; name some keys")
	}
	return nil
}

// ErasedReceipts returns the anchors whose receipts go when a set is erased. That spares the receipt keys,
// which say nothing of anyone's data, and which every span without an end includes.
func ErasedReceipts(erased []*pb.Span) []*pb.Span { return Subtract(erased, []*pb.Span{ReceiptKeys()}) }

// ErrErased refuses a call that names an erased key.
func ErrErased(key []byte) error {
	return pb.Errorf(pb.Code_ERASED, "the key %.200q has been erased, so it can never be read or written again", key)
}

// Erasures is a pb.ErasedKeys with its sets worked out. It is immutable, and the zero value has none.
type Erasures struct {
	*pb.ErasedKeys
	// HeardAt is when the node began to hide each, as far as this run of it knows.
	HeardAt []int64
	// Hidden is the keys of all the erasures, and Doomed those that the ranges are to delete.
	Hidden, Doomed []*pb.Span
}

// IndexErasures works out the sets.
func IndexErasures(e *pb.ErasedKeys) Erasures {
	return Erasures{e, nil, OfErasures(e.GetEntries()), OfErasures(e.GetEntries()[:e.GetDue()])}
}

// OfErasures returns the set of the keys of some erasures.
func OfErasures[E interface{ GetSpans() []*pb.Span }](erasures []E) (set []*pb.Span) {
	for _, e := range erasures {
		set = append(set, e.GetSpans()...)
	}
	return Normalize(set)
}

// Heard fills in HeardAt, for a list that a node gets at a timestamp in place of another.
func (e *Erasures) Heard(now int64, before Erasures) {
	e.HeardAt = slices.Repeat([]int64{now}, len(e.GetEntries()))
	copy(e.HeardAt, before.HeardAt)
}

// GoneBy returns the keys of a set that were hidden by a timestamp, in the whole cluster or at least on this node.
func (e Erasures) GoneBy(at int64, set []*pb.Span) (gone []*pb.Span) {
	by := func(when int64) bool { return when != 0 && when <= at }
	for i, heard := range e.HeardAt {
		if entry := e.Entries[i]; by(heard) || by(entry.HiddenAt) {
			gone = append(gone, Common(entry.Spans, set)...)
		}
	}
	return Normalize(gone)
}

// CountHidden returns how many of the erasures are hidden. They are the first.
func CountHidden(e *pb.ErasedKeys) int {
	return sort.Search(len(e.GetEntries()), func(i int) bool { return e.Entries[i].HiddenAt == 0 })
}

// HiddenSince returns the keys of the erasures that were hidden at a timestamp or later, and of those that are not hidden yet.
func (e Erasures) HiddenSince(at int64) (hidden, hiding []*pb.Span) {
	entries, end := e.GetEntries(), CountHidden(e.ErasedKeys)
	first := sort.Search(end, func(i int) bool { return entries[i].HiddenAt >= at })
	return OfErasures(entries[first:end]), OfErasures(entries[end:])
}

// MayHaveWritesAfter reports whether an erasure's keys may have been written by name after a timestamp.
func MayHaveWritesAfter(e *pb.ErasedKeys_Entry, at int64) bool {
	// A transaction that was prepared before its keys were hidden may commit after that.
	const lateCommit = int64(time.Minute / time.Microsecond)
	return e.HiddenAt == 0 || at < e.HiddenAt+lateCommit
}

// Union returns the keys that are in either set.
func Union(a, b []*pb.Span) []*pb.Span {
	switch {
	case len(a) == 0:
		return b
	case len(b) == 0:
		return a
	}
	return Normalize(slices.Concat(a, b))
}
