package mvcc

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Recalls reports whether the index has every change after a time in memory. A rewind's are never there.
func (x *Index) Recalls(after int64) bool { return x.sealed <= after }

// Chooses reports whether a filter chooses any change after a time, which the index must recall.
func (x *Index) Chooses(f *pb.Filter, after int64) bool {
	for c := range x.tail.all() {
		if in := (rows.Fields{Rest: c.writer}); c.at > after && f.Matches(string(in.Bytes()), string(in.Bytes()), c.at) {
			return true
		}
	}
	return false
}
