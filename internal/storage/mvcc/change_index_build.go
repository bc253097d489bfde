package mvcc

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// A replica that is copied or restored makes its index as its versions arrive, and so need not read them again.
// Neither a snapshot nor a backup has to carry the index, and those of every release give one.

// ChangeIndexPlan says which of the versions that arrive are to be indexed, and how.
type ChangeIndexPlan struct {
	// After is the replica's threshold. Every logical version up to UpTo must arrive, and none may be written there later.
	After, UpTo int64
	ChunkBytes  int
	NotesAdds   bool
}

// memoryPerIndexByte bounds the chunks that a snapshot holds until it is installed. If there are more, they are left to a Rebuild.
const memoryPerIndexByte = 8

// indexBuilder gathers runs of changes as a Rebuild does.
type indexBuilder struct {
	ChangeIndexPlan
	rangeID uint64
	run     changeList
}

// add reports whether the run is full.
func (b *indexBuilder) add(key []byte, at int64, v *Stored) bool {
	if at <= b.After || at > b.UpTo {
		return false
	}
	b.run = b.run.with(key, at, v)
	return len(b.run) >= chunksPerRun*b.ChunkBytes
}

func (b *indexBuilder) endRun(batch *pebble.Batch) error {
	changes := b.run.collect()
	b.run = b.run[:0]
	return (&ChangeIndex{rangeID: b.rangeID, NotesAdds: b.NotesAdds}).putChunks(batch, changes, b.ChunkBytes)
}

// finish stores the last run, and the record that makes the chunks count up to a time.
func (b *indexBuilder) finish(batch *Batch, whole int64) Record {
	record := Record{ChangeIndexRecord, binary.BigEndian.AppendUint64(nil, uint64(whole))}
	batch.check(b.endRun(batch.batch))
	batch.SetRecord(b.rangeID, record.Key, record.Value)
	return record
}

// incomingIndex is a snapshot's. The replica that it replaces is still running, so the chunks wait in memory.
type incomingIndex struct {
	indexBuilder
	// plan is nil once it has been called.
	plan  func(records []Record) ChangeIndexPlan
	runs  []*pebble.Batch
	bytes int64
}

// BuildChangeIndex has the snapshot make its index, for StoreChangeIndex. plan is given the records once they have all arrived.
func (in *Incoming) BuildChangeIndex(plan func(records []Record) ChangeIndexPlan) {
	if in.space == User {
		in.index = &incomingIndex{indexBuilder: indexBuilder{rangeID: in.rangeID}, plan: plan}
	}
}

func (in *Incoming) indexVersion(key []byte, at int64, v *Stored) error {
	x := in.index
	if x.plan != nil {
		x.ChangeIndexPlan, x.plan = x.plan(in.records), nil
	}
	if !x.add(key, at, v) {
		return nil
	}
	run := new(pebble.Batch)
	err := x.endRun(run)
	if x.runs, x.bytes = append(x.runs, run), x.bytes+int64(cap(run.Repr())); x.bytes > in.engine.options.Memory/memoryPerIndexByte {
		in.index = nil
	}
	return err
}

// StoreChangeIndex follows Commit, and adds the index's record to those that it returned. It is not durable at once,
// but the record is written last, so a crash only leaves the index to a Rebuild.
func (in *Incoming) StoreChangeIndex(records []Record) ([]Record, error) {
	x, b := in.index, in.engine.NewBatch()
	if in.index = nil; x == nil || x.plan != nil || x.UpTo <= x.After {
		return records, nil
	}
	if in.engine.mayHold(indexBounds(in.rangeID)) {
		b.DropChangeIndex(in.rangeID)
	}
	for _, run := range x.runs {
		b.check(b.batch.Apply(run, nil))
		if err := b.Commit(); err != nil {
			return nil, err
		}
	}
	record := x.finish(b, x.UpTo)
	return append(records, record), errors.Join(b.Commit(), b.batch.Close())
}
