package rows

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// OldestWrites gathers writes that come in any order, in bounded memory. When they grow too large it lowers UpTo and
// drops the later ones. So it always has every write that it was given up to UpTo, and no transaction in part.
type OldestWrites struct {
	// Bytes is about how much it keeps after such a cut. It cuts at twice that.
	Bytes  int
	UpTo   int64
	Writes []*pb.ListedWrite
	// size is that of Writes, and kept what it was after the last cut.
	size, kept int
}

// WriteBytes returns about how much of a page a write takes.
func WriteBytes(w *pb.ListedWrite) int {
	const fixed = 48
	return fixed + len(w.Key) + len(w.End) + len(w.Version.Value) + len(w.Version.Tag) + len(w.Version.User)
}

// Add adds a write, unless it is after UpTo.
func (o *OldestWrites) Add(w *pb.ListedWrite) {
	if w.Version.At > o.UpTo {
		return
	}
	if o.Writes, o.size = append(o.Writes, w), o.size+WriteBytes(w); o.size <= 2*max(o.Bytes, o.kept) {
		return
	}
	o.Sorted()
	n := 0
	// All writes of one timestamp stay together, however large they are.
	for o.size = 0; n < len(o.Writes) && (o.size < o.Bytes || o.Writes[n].Version.At == o.UpTo); n++ {
		o.size, o.UpTo = o.size+WriteBytes(o.Writes[n]), o.Writes[n].Version.At
	}
	o.Writes, o.kept = slices.Delete(o.Writes, n, len(o.Writes)), o.size
}

// Sorted returns the writes up to UpTo, which the caller may have lowered, in commit order. It also returns their size.
func (o *OldestWrites) Sorted() (_ []*pb.ListedWrite, size int) {
	o.Writes = slices.DeleteFunc(o.Writes, func(w *pb.ListedWrite) bool { return w.Version.At > o.UpTo })
	slices.SortFunc(o.Writes, InCommitOrder)
	for _, w := range o.Writes {
		size += WriteBytes(w)
	}
	return o.Writes, size
}

// InCommitOrder orders writes by their transactions.
func InCommitOrder(a, b *pb.ListedWrite) int {
	if a.Version.At != b.Version.At {
		return cmp.Compare(a.Version.At, b.Version.At)
	}
	return cmp.Compare(a.Transaction, b.Transaction)
}
