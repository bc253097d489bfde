package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A snapshot up to smallSnapshot is applied as a batch, and shares a flush with its contemporaries.
// A larger one is written to tables of its own as it arrives.
const smallSnapshot = 2 << 20

var errSnapshotEnded = errors.New("the snapshot has already ended")

// ErrNoRoomForSnapshot says that Commit found no room on the disk, and changed nothing.
var ErrNoRoomForSnapshot = errors.New("the disk has no room for the snapshot")

// Incoming is a replica arriving from another node. It is for one goroutine at a time, and must
// end in Commit or Abort.
type Incoming struct {
	engine       *Engine
	rangeID      uint64
	space        Space
	span         *pb.Span
	lower, upper []byte

	last    []byte // the last key added
	scratch Stored
	// records has those that the replica needs. The span deletes, which may be millions, are in spanDeletes until they
	// outgrow it. From then on every record also goes to the first table, and recordTable is set.
	records     []Record
	spanDeletes pebble.Batch
	recordTable bool
	finder      deadFinder
	index       *incomingIndex
	// The versions are in small until they outgrow it, and from then on in the tables at paths.
	small pebble.Batch
	paths []string
	table *sstable.Writer // the last of them, while it is open
	paced *pacedFile      // its file, unless that is not paced
	// The receipts and the staged versions are likewise in beside, and then in a table of their own.
	beside      pebble.Batch
	besideTable bool
	// prepared says that the tables are complete.
	prepared bool
	cramped  bool
	err      error
}

// NewIncoming prepares to receive what an Outgoing of the same range and span sends.
func (e *Engine) NewIncoming(rangeID uint64, s Space, span *pb.Span) (*Incoming, error) {
	in := &Incoming{engine: e, rangeID: rangeID, space: s, span: span}
	if in.lower, in.upper = s.bounds(span); s == User {
		in.finder.least = e.dead.least
	}
	if compare(in.lower, in.upper) >= 0 {
		return nil, pb.Errorf(pb.Code_INVALID, "snapshot of the empty span %s", keys.Format(span))
	}
	return in, nil
}

func (e *Engine) incomingDir() string { return e.options.FS.PathJoin(e.options.Dir, "incoming") }

// Cramped has even a small snapshot cut the old data out of its tables, and not leave that to a compaction, which needs room.
func (in *Incoming) Cramped() { in.cramped = true }

// Add takes the next piece. After an error the snapshot can only be aborted.
func (in *Incoming) Add(data []byte) error {
	if in.paced != nil {
		in.paced.waited.Store(true)
	}
	for len(data) > 0 && in.err == nil {
		key, rest, _ := rows.CutField(data)
		value, rest, ok := rows.CutField(rest)
		if !ok {
			in.err = pb.Errorf(pb.Code_INVALID, "snapshot of range %d has a truncated entry", in.rangeID)
			break
		}
		in.err, data = in.add(key, value), rest
	}
	return in.err
}

func (in *Incoming) add(key, value []byte) error {
	id, name, isRecord := splitRecordKey(key)
	prefix, at, isVersion := splitVersion(key)
	isRecord = isRecord && id == in.rangeID
	isVersion = isVersion && compare(in.lower, key) <= 0 && compare(key, in.upper) < 0 && in.scratch.decode(value)
	receipt := decodeReceipt(key, value)
	staged, isStaged := splitStaged(key)
	isBeside := in.space == User &&
		(receipt != nil && keys.Contains(in.span, receipt.Anchor) || isStaged && keys.Contains(in.span, staged) && in.scratch.decode(value))
	if !isRecord && !isVersion && !isBeside || compare(in.last, key) >= 0 {
		return pb.Errorf(pb.Code_INVALID, "snapshot of range %d has a malformed or misplaced entry %.64q", in.rangeID, key)
	}
	if newest := isVersion && !bytes.Equal(in.last[:split(in.last)], prefix); newest && in.scratch.Exists {
		in.finder.end()
	} else if newest {
		in.finder.deleted(nameOf(prefix), at)
	}
	in.last = append(in.last[:0], key...)
	if isRecord {
		return in.addRecord(name, key, value)
	} else if isBeside {
		return in.addBeside(key, value)
	}
	if in.index != nil {
		if err := in.indexVersion(nameOf(prefix), at, &in.scratch); err != nil {
			return err
		}
	}
	if len(in.scratch.Premises) > 0 { // the sender may be behind this node with its scrub
		if blank := in.engine.blanked(value, &in.scratch); blank != nil {
			value = blank
		}
	}
	if in.recordTable && len(in.paths) == 1 {
		if err := in.closeTable(); err != nil {
			return err
		}
	}
	if len(in.paths) > 0 {
		return in.addToTable(key, value)
	}
	if err := in.small.Set(key, value, nil); err != nil || in.small.Len() <= smallSnapshot {
		return err
	}
	return drain(&in.small, in.addToTable)
}

func (in *Incoming) addRecord(name string, key, value []byte) error {
	isSpanDelete := strings.HasPrefix(name, SpanDeleteRecord)
	if name == ChangeIndexRecord { // it speaks of the sender's chunks
		return nil
	} else if !isSpanDelete {
		in.records = append(in.records, Record{name, bytes.Clone(value)})
	}
	switch {
	case in.recordTable:
		return in.table.Set(key, value)
	case !isSpanDelete:
		return nil
	}
	if err := in.spanDeletes.Set(key, value, nil); err != nil || in.spanDeletes.Len() <= smallSnapshot {
		return err
	}
	return in.beginRecordTable()
}

// drain passes on a batch's keys and values, and empties it.
func drain(batch *pebble.Batch, add func(key, value []byte) error) error {
	defer func() { *batch = pebble.Batch{} }()
	for reader := batch.Reader(); ; {
		_, key, value, ok, err := reader.Next()
		if !ok {
			return err
		}
		if err := add(key, value); err != nil {
			return err
		}
	}
}

func (in *Incoming) addToTable(key, value []byte) error {
	sizes := in.engine.pebble.TargetFileSizes
	if in.table == nil || in.table.Raw().EstimatedSize() >= uint64(min(sizes[len(sizes)-1], 64<<20)) {
		if err := in.nextTable(); err != nil {
			return err
		}
	}
	return in.table.Set(key, value)
}

func (in *Incoming) nextTable() error {
	if err := in.closeTable(); err != nil {
		return err
	}
	path, paced, table, err := in.engine.createTable()
	if err == nil {
		in.paths, in.paced, in.table = append(in.paths, path), paced, table
	}
	return err
}

// createTable begins one that is to be ingested. paced may be nil.
func (e *Engine) createTable() (path string, paced *pacedFile, _ *sstable.Writer, _ error) {
	fs := e.pebble.FS
	if err := fs.MkdirAll(e.incomingDir(), 0o755); err != nil {
		return "", nil, nil, err
	}
	path = fs.PathJoin(e.incomingDir(), fmt.Sprintf("%d.sst", e.tables.Add(1)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", nil, nil, err
	}
	paced, _ = file.(*pacedFile)
	// Syncing as it goes spares the Raft log's syncs one long wait behind the whole table.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.pebble.BytesPerSync})
	options := e.pebble.MakeWriterOptions(len(e.pebble.Levels)-1, e.db.TableFormat())
	return path, paced, sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

func (in *Incoming) closeTable() error {
	table := in.table
	if table == nil {
		return nil
	}
	in.table = nil
	return table.Close()
}

// Abort discards what has arrived. After Commit it does nothing.
func (in *Incoming) Abort() {
	// A table that cannot be closed or removed is of no use, and the next Open clears it away.
	_ = in.closeTable()
	in.engine.postings.arrived(in)
	for _, path := range in.paths {
		_ = in.engine.options.FS.Remove(path)
	}
	in.paths, in.small, in.spanDeletes, in.beside, in.err = nil, pebble.Batch{}, pebble.Batch{}, pebble.Batch{}, errSnapshotEnded
}

// Prepare does the slow part of Commit, and reports whether the rest ingests tables. Batches wait for that.
// From now on, no reader may be made for the snapshot's span.
func (in *Incoming) Prepare() (ingests bool, err error) {
	if in.err == nil && (len(in.paths) > 0 || in.cramped) && !in.prepared {
		// Tables bypass the memtable, so earlier batches must reach the disk first, and so must the end of the dead spans.
		in.engine.postings.expect(in)
		b := in.engine.NewBatch()
		b.replace(in.space, in.span)
		if in.prepared, in.err = true, cmp.Or(b.Commit(), in.finishTables()); in.err == nil {
			in.err = in.engine.Flush()
		}
		if outOfSpace(in.err) {
			in.err = ErrNoRoomForSnapshot
		}
	}
	return in.prepared, in.err
}

// Commit atomically replaces the range's records, and the versions in clear, with the snapshot's.
// clear must enclose the snapshot's span, and nothing else may write there meanwhile.
// It returns the records but for those of span deletes.
// When Commit returns, the snapshot is durable, and so is every batch committed before the call or an earlier Prepare.
func (in *Incoming) Commit(clear *pb.Span) ([]Record, error) {
	defer in.Abort()
	if _, err := in.Prepare(); err != nil {
		return nil, err
	}
	if !keys.Encloses(clear, in.span) {
		return nil, fmt.Errorf("snapshot of %s cannot replace only %s", keys.Format(in.span), keys.Format(clear))
	}
	var err error
	if len(in.paths) == 0 {
		err = in.commitBatch(clear)
	} else if err = in.commitTables(in.space.bounds(clear)); outOfSpace(err) {
		// An ingestion takes effect with its last write, the manifest's, and Pebble does not survive that failing.
		err = ErrNoRoomForSnapshot
	} else if err == nil {
		err = in.dropStrays(clear)
	}
	if in.finder.end(); err == nil {
		err = in.engine.dead.learn(in.finder.found, in.engine.dead.visible.Load())
	}
	if err != nil {
		return nil, fmt.Errorf("apply snapshot of range %d: %w", in.rangeID, err)
	}
	return in.records, nil
}

func (in *Incoming) commitBatch(clear *pb.Span) error {
	e := in.engine
	b := e.NewBatch()
	// Most snapshots land on nothing, and each range deletion slows every reader until it is flushed.
	if first, end := recordBounds(in.rangeID); e.mayHold(first, end) {
		b.check(b.batch.DeleteRange(first, end, nil))
	}
	if lower, upper := in.space.bounds(clear); e.mayHold(lower, upper) {
		b.clearVersions(lower, upper)
	}
	if in.replacesBeside(clear) {
		b.clearBeside(clear)
	}
	b.replace(in.space, in.span)
	for _, r := range in.records {
		b.SetRecord(in.rangeID, r.Key, r.Value)
	}
	b.check(errors.Join(b.batch.Apply(&in.spanDeletes, nil), b.batch.Apply(&in.small, nil), b.batch.Apply(&in.beside, nil)))
	if err := b.Commit(); err != nil {
		return err
	}
	return e.Flush()
}

// mayHold returns false only if there is surely no key between the bounds.
func (e *Engine) mayHold(lower, upper []byte) bool {
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return true
	}
	found := it.First()
	return it.Close() != nil || found
}

func (in *Incoming) commitTables(lower, upper []byte) error {
	in.engine.ingesting.RLock()
	defer in.engine.ingesting.RUnlock()
	_, err := in.engine.db.IngestAndExcise(context.Background(), in.paths, nil, nil, pebble.KeyRange{Start: lower, End: upper})
	if err == nil {
		in.paths = nil
		in.engine.commits.Add(1)
	}
	return err
}

func (in *Incoming) finishTables() error {
	if in.cramped && !in.small.Empty() {
		if err := drain(&in.small, in.addToTable); err != nil {
			return err
		}
	}
	if !in.besideTable && (!in.beside.Empty() || in.replacesBeside(in.span)) {
		if err := in.beginBesideTable(); err != nil {
			return err
		}
	}
	if !in.recordTable {
		if err := in.beginRecordTable(); err != nil {
			return err
		}
	}
	return in.closeTable()
}

func (in *Incoming) beginRecordTable() error {
	in.recordTable = true
	if err := in.nextTable(); err != nil {
		return err
	}
	// The deletion spares the keys of its own table.
	if err := in.table.DeleteRange(recordBounds(in.rangeID)); err != nil {
		return err
	}
	for _, r := range in.records {
		if err := in.table.Set(appendRecordKey(nil, in.rangeID, r.Key), r.Value); err != nil {
			return err
		}
	}
	return drain(&in.spanDeletes, in.table.Set)
}
