package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

type lock = concurrency.Lock

// intent is what a replica keeps beside a lock, for its writes and its outcome.
type intent struct {
	// size is that of its stored encoding. It may be 0 for a small one.
	size int
	// sets is what the lock writes under the outcome replayed.
	sets     []writeSet
	replayed *pb.Outcome
	// unlisted says that it may lack the keys in the spans that it deletes.
	unlisted bool
	deleting deleting
}

func newLock(l *pb.Lock) *lock {
	both := &struct {
		lock   lock
		intent intent
	}{concurrency.LockOf(l), intent{unlisted: listsNone(l.Txn)}}
	both.lock.Intent = &both.intent
	return &both.lock
}

func intentOf(l *lock) *intent { return l.Intent.(*intent) } //nolint:forcetypeassert // newLock has set it

// lockRecords is a range's locks, with their stored form.
type lockRecords struct {
	// table lacks those that are packed. Questions go through state.lockTable.
	table   concurrency.LockTable
	carried carriedSet
}

// lockTable returns all of the range's locks.
func (s *state) lockTable() *concurrency.LockTable { return s.locks.unpacked() }

func (t *lockRecords) unpacked() *concurrency.LockTable {
	t.carried.unpack(t)
	return &t.table
}

func (t *lockRecords) len() int { return len(t.table.All()) + t.carried.packed }

// remove drops an attempt's lock and returns it, or nil. A packed one is returned as its record alone.
func (t *lockRecords) remove(w recordWriter, id *pb.LockID) (l *lock, record []byte) {
	if record = t.carried.takePacked(concurrency.IDOf(id)); record != nil {
		return nil, record
	}
	if l = t.table.Find(id); l != nil {
		t.drop(w, l)
	}
	return l, nil
}

func (t *lockRecords) remember(l *pb.Lock) { t.table.Add(newLock(l)) }

func (t *lockRecords) add(w recordWriter, l *pb.Lock) { t.take(w, newLock(l)) }

func (t *lockRecords) take(w recordWriter, l *lock) {
	t.table.Add(l)
	if intentOf(l).size = l.SizeVT(); intentOf(l).size > lockPieceBytes {
		w.setPieces(carriedLocks.keyOf(concurrency.IDOf(l.Id)), encode(l.Lock))
	} else {
		t.carried.set(w, carriedLocks, concurrency.IDOf(l.Id), l.Lock)
	}
}

func (t *lockRecords) drop(w recordWriter, l *lock) {
	t.table.Drop(l)
	t.carried.delete(w, carriedLocks, concurrency.IDOf(l.Id))
	w.deleteLaterPieces(concurrency.IDOf(l.Id), intentOf(l).size)
}

func (t *lockRecords) load(value []byte) error {
	l := &pb.Lock{}
	err := pb.DecodeStored(l, value)
	loaded := newLock(l)
	intentOf(loaded).size = len(value)
	t.table.Add(loaded)
	return err
}

// split replaces each lock with its part in either half. The old one counts as dropped, so its waiters are tried again.
func (t *lockRecords) split(right *lockRecords, toLeft, toRight recordWriter) {
	for _, l := range slices.Clone(t.unpacked().All()) {
		t.drop(toLeft, l)
		t.addPart(toLeft, l.Lock)
		right.addPart(toRight, l.Lock)
	}
}

// addPart adds the part of a lock that lies within the writer's range, if any.
func (t *lockRecords) addPart(w recordWriter, l *pb.Lock) {
	span := w.desc.Span
	part := &pb.Lock{
		Id: l.Id, Stamp: l.Stamp, Deadline: l.Deadline, Age: l.Age, Anchor: l.Anchor, Fence: l.Fence, Failed: l.Failed,
		Shared: keys.Clip(l.Shared, span), ThenError: l.ThenError, OtherwiseError: l.OtherwiseError,
	}
	if l.Txn != nil {
		part.Txn = keys.ClipTxn(l.Txn, span)
	}
	for _, member := range l.Members {
		part.Members = append(part.Members, keys.ClipTxn(member, span))
	}
	if part.Spans = keys.Clip(l.Spans, span); len(part.Spans) > 0 {
		t.add(w, part)
	}
}
