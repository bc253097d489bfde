package mvcc

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Batch is a set of changes that take effect, and survive a crash, together. It is for one goroutine.
type Batch struct {
	engine    *Engine
	batch     *pebble.Batch
	freed     uint64     // the bytes that its deletions cover
	replaced  []*pb.Span // of users' keys, in which no dead span may stay
	rewrites  rewrites
	review    review
	commits   atomic.Uint64
	scratch   []byte
	poster    *poster // made when it is first needed
	committed int64   // bytes
	err       error   // reported by Commit
}

// NewBatch returns an empty batch.
func (e *Engine) NewBatch() *Batch { return &Batch{engine: e, batch: e.db.NewBatch()} }

func (b *Batch) check(err error) {
	if err != nil {
		b.err = errors.Join(b.err, err)
	}
}

// Grow makes room for so many more bytes, if they are many. Pebble would get there by doubling,
// and keep the whole buffer until its next flush.
func (b *Batch) Grow(bytes int) {
	const many = 1 << 20
	if bytes < many {
		return
	}
	if data := b.batch.Repr(); cap(data)-len(data) < bytes {
		b.check(b.batch.SetRepr(append(make([]byte, 0, len(data)+bytes+many/4), data...)))
	}
}

// Write adds a version. It copies its arguments.
func (b *Batch) Write(s Space, key []byte, at int64, v Stored) {
	b.review.writes++
	b.check(putVersion(b.batch, s, key, at, &v))
}

func putVersion(batch *pebble.Batch, s Space, key []byte, at int64, v *Stored) error {
	if at <= 0 {
		return fmt.Errorf("version of %q has timestamp %d", key, at)
	}
	op := batch.SetDeferred(len(key)+keyOverhead, v.size())
	appendSuffix(appendPrefix(op.Key[:0], s.region(), key), at)
	v.encode(op.Value)
	return op.Finish()
}

// SetRecord adds or replaces one of a range's records.
func (b *Batch) SetRecord(rangeID uint64, key string, value []byte) {
	b.Grow(len(value))
	b.scratch = appendRecordKey(b.scratch[:0], rangeID, key)
	b.check(b.batch.Set(b.scratch, value, nil))
}

// DeleteRecord removes one of a range's records, if it is there.
func (b *Batch) DeleteRecord(rangeID uint64, key string) {
	b.scratch = appendRecordKey(b.scratch[:0], rangeID, key)
	b.check(b.batch.Delete(b.scratch, nil))
}

// ClearRecords removes all of a range's records, and its index.
func (b *Batch) ClearRecords(rangeID uint64) {
	b.rewrites.forget(rangeID)
	lower, upper := recordBounds(rangeID)
	b.check(b.batch.DeleteRange(lower, upper, nil))
	lower, upper = indexBounds(rangeID)
	b.check(b.batch.DeleteRange(lower, upper, nil))
}

// Clear is ClearRecords, and also removes every version, staged or not, and receipt in span.
func (b *Batch) Clear(rangeID uint64, s Space, span *pb.Span) {
	b.ClearRecords(rangeID)
	if b.clearVersions(s.bounds(span)); s == User {
		b.clearBeside(span)
	}
	b.replace(s, span)
}

func (b *Batch) replace(s Space, span *pb.Span) {
	if s == User {
		b.replaced = append(b.replaced, span)
	}
}

func (b *Batch) clearVersions(lower, upper []byte) {
	b.check(b.batch.DeleteRange(lower, upper, nil))
	b.freed += minReclaim // or however much it is
}

// Apply adds the changes of a step of settling or collection.
func (b *Batch) Apply(edits *Edits) {
	if edits.Empty() {
		return
	}
	b.engine.upkeep.noteEdits(edits.batch.Len())
	b.Grow(edits.batch.Len())
	b.check(b.batch.Apply(&edits.batch, nil))
	b.freed += edits.Freed
}

// Empty reports whether Commit has nothing to do.
func (b *Batch) Empty() bool {
	return b.batch.Empty() && len(b.rewrites.all) == 0 && len(b.replaced) == 0 && b.err == nil
}

// Len returns the size of the changes that have yet to be committed, but for those of RewriteRecord.
func (b *Batch) Len() int { return b.batch.Len() }

// Written returns the size of all the changes that the batch has been given, committed or not.
func (b *Batch) Written() int64 { return b.committed + int64(b.batch.Len()) }

// Commit makes the changes visible to new readers, and empties the batch. They are durable after
// the next flush.
func (b *Batch) Commit() error { return b.commit(nil) }

func (b *Batch) commit(unless func() bool) error {
	b.storeRewrites()
	err := b.err
	if err == nil && !b.Empty() {
		size := uint64(b.batch.Len())
		err = b.engine.dead.commit(b.batch, b.replaced, func() error {
			if unless != nil && unless() {
				return ErrReplaced
			}
			b.engine.postings.follow(b)
			size = uint64(b.batch.Len())
			return b.err
		})
		b.committed += int64(size)
		b.engine.commits.Add(1)
		b.engine.upkeep.committed(size, b.freed)
	}
	b.batch.Reset()
	b.freed, b.replaced, b.review, b.err = 0, nil, review{}, nil
	b.commits.Add(1)
	return err
}
