package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// A read of some keys' versions can do without a batch that has only other keys' versions. This file lets the batch's owner tell.

// Mark names what a batch holds until its next commit. Any goroutine may ask about it. The zero Mark is committed.
type Mark struct {
	batch   *Batch
	commits uint64
}

// Mark returns the mark of the changes that the batch is being given.
func (b *Batch) Mark() Mark { return Mark{b, b.commits.Load()} }

// Committed reports whether new readers see the changes.
func (m Mark) Committed() bool { return m.batch == nil || m.batch.commits.Load() > m.commits }

// review is how far OnlyWrites has looked through a batch.
type review struct {
	// writes counts the calls of Write, and seen the changes in the first bytes that a read of versions may depend on.
	writes, seen, bytes int
}

// OnlyWrites reports whether a read of versions that uses no index depends on nothing in the batch but what Write has added.
// It counts the changes, so a new kind of change makes it false until that is listed in unread.
func (b *Batch) OnlyWrites() bool {
	r, all := &b.review, b.batch.Reader()
	for rest := all[r.bytes:]; len(rest) > 0 && r.seen <= r.writes; r.bytes = len(all) - len(rest) {
		kind, key, _, _, err := rest.Next()
		if err != nil {
			return false
		}
		if kind == pebble.InternalKeyKindRangeDelete || !unread(key) {
			r.seen++
		}
	}
	return r.bytes == len(all) && r.seen == r.writes && len(b.replaced) == 0 && b.err == nil
}

// unread reports whether such a read never looks at a Pebble key.
func unread(key []byte) bool {
	if _, name, isRecord := splitRecordKey(key); isRecord {
		return name[:1] != SpanDeleteRecord
	}
	return key[0] == regionReceipts || bytes.HasPrefix(key, []byte{regionOwn, 'i'})
}
