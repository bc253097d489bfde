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
	// size is that of its stored encoding, and carried says that this is in the applied record.
	size    int
	carried bool
	// sets is what the lock writes under the outcome replayed.
	sets     []writeSet
	replayed *pb.Outcome
	// unlisted says that it may lack the keys in the spans that it deletes.
	unlisted bool
	deleting deleting
}

func newLock(l *pb.Lock) *lock {
	made := concurrency.LockOf(l)
	made.Intent = &intent{unlisted: listsNone(l.Txn)}
	return &made
}

func intentOf(l *lock) *intent { return l.Intent.(*intent) } //nolint:forcetypeassert // newLock has set it

// lockRecords is a range's locks, with their stored form.
type lockRecords struct{ table concurrency.LockTable }

// lockTable returns all of the range's locks.
func (s *state) lockTable() *concurrency.LockTable { return &s.locks.table }

func (t *lockRecords) len() int { return len(t.table.All()) }

// add takes a lock over. mayCarry says that the applied record will be saved in the same batch.
func (t *lockRecords) add(w recordWriter, l *lock, mayCarry bool) {
	t.table.Add(l)
	in := intentOf(l)
	in.size = l.SizeVT()
	if in.carried = mayCarry && in.size <= carriedBytes/4; !in.carried {
		w.setPieces(keyOfAttempt(lockKey, l.Id), encode(l.Lock))
	}
}

func (t *lockRecords) drop(w recordWriter, l *lock) {
	if t.table.Drop(l); !intentOf(l).carried {
		w.deletePieces(keyOfAttempt(lockKey, l.Id), intentOf(l).size)
	}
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
	for _, l := range slices.Clone(t.table.All()) {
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
		t.add(w, newLock(part), false)
	}
}
