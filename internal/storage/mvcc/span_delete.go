package mvcc

import "github.com/ebbkv/ebb/internal/base/pb"

// NoteSpanDelete is told of each deletion of a span, clipped to the range, even if it found no key.
// The keys that it did find are written as deletions at the same timestamp. by has the fields that
// the transaction's versions share.
func (b *Batch) NoteSpanDelete(rangeID uint64, s Space, span *pb.Span, at int64, by Stored) {}
