package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// A deleted key stays on disk until its history has left the window, and a queue may have millions before its head.
// So the engine remembers dead spans, and walks skip them (dead_walk.go).
//
// Walks find the spans. A walk reads an earlier state of the engine, so what has been written since is taken out of them.
// From then on, every batch splits the spans that it writes in before it becomes visible. The larger spans are also
// stored, each in a batch after the deletions that it speaks of, and a crash keeps a prefix of the batches.

const (
	// leastDead is how many keys can be stepped over in the time of a seek.
	leastDead = 16
	// leastStoredDead keeps most of a queue's reads from writing anything.
	leastStoredDead = 256
	// longList is the bytes of a batch's keys that are worth freeing early.
	longList = 1 << 20
)

// deadIndex is an engine's dead spans.
type deadIndex struct {
	db *pebble.DB
	// A span has at least least keys, unless it abuts another, and is stored if it has leastStored. All take at most limit bytes.
	least, leastStored uint64
	limit              int
	// published is for readers. It is nil if there are no spans.
	published atomic.Pointer[deadSet]
	// visible is the latest batch that readers are sure to see, along with all before it in the list.
	visible atomic.Pointer[written]

	// commits is held while a batch commits, until it is in the list. Most batches share it, so that several cores can fill the memtable.
	// Whoever needs the list to be complete takes it alone: learn, and a batch that replaces spans.
	commits sync.RWMutex

	// mu guards the rest.
	mu      sync.Mutex
	spans   deadSet
	byWorth *btree.BTreeG[*deadSpan]
	bytes   int
	// forgotten is the worth of the last span that had to make room.
	forgotten uint64
	// now is the latest timestamp written.
	now int64
	// changed says that spans is ahead of published, and records has what must be stored of that.
	changed bool
	records *pebble.Batch
	err     error
	probe   deadSpan
}

// written is the users' keys that one batch wrote. It is in a list that only readers of earlier states keep alive.
type written struct {
	// keys each have their length in front. replaced are spans in which anything may have changed.
	keys     []byte
	replaced []*pb.Span
	next     atomic.Pointer[written]
}

// eraseFrom takes the batch's keys out of a set.
func (w *written) eraseFrom(e deadEditor, least uint64, probe *deadSpan) {
	for _, span := range w.replaced {
		erase(e, span, least)
	}
	for rest, set := w.keys, e.set(); len(rest) > 0 && set.Len() > 0; {
		var key []byte
		if key, rest, _ = rows.CutField(rest); set.holding(key, probe) != nil {
			erase(e, keys.Point(key), least)
		}
	}
}

// open loads the stored spans.
func (x *deadIndex) open(db *pebble.DB, o Options) error {
	if x.least, x.leastStored = leastDead, leastStoredDead; o.ManualFlush { // the simulator has few keys
		x.least, x.leastStored = 1, 2
	}
	x.db, x.records, x.limit = db, db.NewBatch(), int(o.Memory/64)
	x.spans = newDeadSet()
	x.byWorth = btree.NewG(treeDegree, func(a, b *deadSpan) bool {
		return cmp.Or(cmp.Compare(a.worth, b.worth), bytes.Compare(a.start, b.start)) < 0
	})
	x.visible.Store(new(written))
	it, err := db.NewIter(&pebble.IterOptions{
		LowerBound: appendPrefix(nil, regionOwn, []byte{deadPart}), UpperBound: appendPrefix(nil, regionOwn, []byte{deadPart + 1}),
	})
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		d, ok := decodeDeadSpan(it.Key(), it.Value())
		if !ok {
			return errors.Join(fmt.Errorf("it holds the malformed dead span %q: %w", it.Key(), pb.ErrUnknown), it.Close())
		}
		x.insert(d)
	}
	return errors.Join(it.Close(), x.publish())
}

func (x *deadIndex) set() deadSet { return x.spans }

func (x *deadIndex) insert(d *deadSpan) {
	d.worth = x.forgotten + d.keys
	x.spans.add(d)
	x.byWorth.ReplaceOrInsert(d)
	x.bytes, x.now, x.changed = x.bytes+d.bytes(), max(x.now, d.latest), true
}

func (x *deadIndex) add(d *deadSpan) {
	d.stored = d.keys >= x.leastStored
	if x.insert(d); d.stored {
		x.err = cmp.Or(x.err, x.records.Set(d.recordKey(), d.encode(), nil))
	}
}

func (x *deadIndex) remove(d *deadSpan) {
	x.spans.remove(d)
	x.byWorth.Delete(d)
	if x.bytes, x.changed = x.bytes-d.bytes(), true; d.stored {
		x.err = cmp.Or(x.err, x.records.Delete(d.recordKey(), nil))
	}
}

// publish shows readers the changes to the spans, and stores them.
func (x *deadIndex) publish() error {
	if !x.changed {
		return x.err
	}
	for x.bytes > x.limit {
		d, _ := x.byWorth.Min()
		x.forgotten = d.worth
		x.remove(d)
	}
	if x.changed = false; x.spans.Len() == 0 {
		x.published.Store(nil)
	} else {
		x.published.Store(&deadSet{x.spans.Clone()})
	}
	if !x.records.Empty() && x.err == nil {
		x.err = x.records.Commit(pebble.NoSync)
		x.records.Reset()
	}
	return x.err
}

// commit commits a batch, which may be empty, once no dead span has a key that it writes or a span that it replaces.
// It calls last while it holds commits. That may refuse the batch, or add to it anything but users' versions.
func (x *deadIndex) commit(batch *pebble.Batch, replaced []*pb.Span, last func() error) error {
	w, latest, err := writtenBy(batch, replaced)
	if err != nil {
		return err
	}
	if len(replaced) > 0 {
		x.commits.Lock()
		defer x.commits.Unlock()
	} else {
		x.commits.RLock()
		defer x.commits.RUnlock()
	}
	if err := last(); err != nil {
		return err
	}
	if w == nil {
		return batch.Commit(pebble.NoSync)
	}
	if err := x.makeWayFor(w, latest); err != nil {
		return err
	}
	err = batch.Commit(pebble.NoSync)
	if x.visible.Swap(w).next.Store(w); len(w.keys) >= longList { // or it would stay in memory until the next write
		end := new(written)
		x.visible.Swap(end).next.Store(end)
	}
	return err
}

// writtenBy returns what a batch changes of users' keys, or nil, and the latest timestamp that it writes.
func writtenBy(batch *pebble.Batch, replaced []*pb.Span) (w *written, latest int64, err error) {
	size := 0
	err = eachUserKey(batch, func(key []byte, at int64) { size, latest = size+protowire.SizeBytes(len(key)), max(latest, at) })
	if err != nil || size == 0 && len(replaced) == 0 {
		return nil, 0, err
	}
	w = &written{keys: make([]byte, 0, size), replaced: replaced}
	return w, latest, eachUserKey(batch, func(key []byte, _ int64) { w.keys = rows.AppendField(w.keys, key) })
}

func eachUserKey(batch *pebble.Batch, visit func(key []byte, at int64)) error {
	for reader := batch.Reader(); len(reader) > 0; {
		kind, key, _, _, err := reader.Next()
		if err != nil {
			return err
		}
		if prefix, at, ok := splitVersion(key); ok && kind == pebble.InternalKeyKindSet && key[0] == regionUser {
			visit(nameOf(prefix), at)
		}
	}
	return nil
}

// makeWayFor takes a batch's keys out of the spans, and stores that ahead of the batch.
func (x *deadIndex) makeWayFor(w *written, latest int64) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.now = max(x.now, latest)
	w.eraseFrom(x, x.least, &x.probe)
	return x.publish()
}

// learn adds spans that were dead in a state of the engine with every batch up to seen.
func (x *deadIndex) learn(found []*deadSpan, seen *written) error {
	if len(found) == 0 {
		return nil
	}
	lesson, probe := newDeadSet(), new(deadSpan)
	for _, d := range found {
		lesson.add(d)
	}
	catchUp := func() {
		for w := seen.next.Load(); w != nil; seen, w = w, w.next.Load() {
			w.eraseFrom(lesson, x.least, probe)
		}
	}
	catchUp() // most of them without holding up the next
	x.commits.Lock()
	defer x.commits.Unlock()
	x.mu.Lock()
	defer x.mu.Unlock()
	if catchUp(); lesson.Len() == 0 {
		return nil
	}
	for _, d := range found {
		for known := range x.spans.touching(d.start, d.end, false) {
			erase(lesson, known.span(), 0)
		}
	}
	var joinedTo []byte
	added := slices.Collect(lesson.touching(nil, nil, false))
	for _, d := range added {
		x.add(d)
	}
	for _, d := range added {
		if bytes.Compare(d.start, joinedTo) >= 0 {
			joinedTo = x.join(d)
		}
	}
	return x.publish()
}

// join merges what it can of the run of abutting spans that has d, and returns where that ends.
func (x *deadIndex) join(d *deadSpan) (end []byte) {
	start := d.start
	for before := range x.spans.touching(nil, start, true) {
		if bytes.Compare(before.end, start) < 0 {
			break
		}
		start = before.start
	}
	var run []*deadSpan
	for next := range x.spans.touching(start, nil, false) {
		if len(run) > 0 && !bytes.Equal(next.start, run[len(run)-1].end) {
			break
		}
		run = append(run, next)
	}
	for len(run) > 0 {
		whole, n := run[0], 1
		for ; n < len(run); n++ {
			joined := whole.joined(run[n], x.now)
			if joined == nil {
				break
			}
			whole = joined
		}
		if n > 1 {
			for _, part := range run[:n] {
				x.remove(part)
			}
			x.add(whole)
		}
		run, end = run[n:], whole.end
	}
	return end
}
