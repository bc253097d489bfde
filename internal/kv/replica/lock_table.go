package replica

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

type lockID struct{ high, low uint64 }

func idOf(id *pb.LockID) lockID { return lockID{id.GetHigh(), id.GetLow()} }

// lock is a prepared transaction or rewind. It keeps everyone off the keys that it may write, and
// only writers off those that it shares.
type lock struct {
	*pb.Lock
	sketch
	exclusive []*pb.Span
	// size is that of its stored encoding. It may be 0 for a small one.
	size int
	// sets is what the lock writes under the outcome replayed.
	sets     []writeSet
	replayed *pb.Outcome
	// freedBy is the leadership that has logged its resolve, if any.
	freedBy *leadership
	// dropped tells the requests that wait for the lock that it has gone.
	dropped bool
	// unlisted says that it may lack the keys in the spans that it deletes.
	unlisted bool
	deleting deleting
	// pushed is when this leader last set out to learn the outcome; pushing, whether it still is.
	pushed  time.Duration
	pushing bool
}

func newLock(l *pb.Lock) *lock {
	exclusive := l.Spans
	if len(l.Shared) > 0 {
		exclusive = keys.Subtract(l.Spans, l.Shared)
	}
	return &lock{Lock: l, sketch: sketchOf(l.Spans), exclusive: exclusive, unlisted: listsNone(l.Txn)}
}

// mayWrite reports whether a lock's owner may write any of a request's keys.
func (l *lock) mayWrite(q *Request) bool {
	return l.mayMeet(q.sketched()) && q.meets(l.exclusive)
}

// blocks reports whether one of a lock and a request may write a key of the other.
func (l *lock) blocks(q *Request) bool {
	return l.mayWrite(q) || len(l.Shared) > 0 && l.mayMeet(q.sketched()) && keys.Meet(l.Shared, q.written())
}

// lockTable is a range's replicated locks. Every replica has them, and they survive restarts and changes of leader.
// A range seldom has many at once, so the table is a list.
type lockTable struct {
	// list lacks those that are packed. Questions go through all.
	list    []*lock
	carried carriedSet
}

func (t *lockTable) len() int { return len(t.list) + t.carried.packed }

func (t *lockTable) all() []*lock {
	t.carried.unpack(t)
	return t.list
}

// first returns the first lock that matches, or nil.
func (t *lockTable) first(matches func(*lock) bool) *lock {
	for _, l := range t.all() {
		if matches(l) {
			return l
		}
	}
	return nil
}

func (t *lockTable) contains(matches func(*lock) bool) bool { return t.first(matches) != nil }

// find returns an attempt's lock, or nil.
func (t *lockTable) find(id *pb.LockID) *lock {
	return t.first(func(l *lock) bool { return idOf(l.Id) == idOf(id) })
}

// remove drops an attempt's lock and returns it, or nil. A packed one is returned as its record alone.
func (t *lockTable) remove(w recordWriter, id *pb.LockID) (l *lock, record []byte) {
	if record = t.carried.takePacked(idOf(id)); record != nil {
		return nil, record
	}
	if i := slices.IndexFunc(t.list, func(l *lock) bool { return idOf(l.Id) == idOf(id) }); i >= 0 {
		l = t.list[i]
		t.drop(w, l)
	}
	return l, nil
}

// below returns a lock that may write a request's keys at or below at. A lock always commits above its own stamp.
func (t *lockTable) below(q *Request, at int64) *lock {
	return t.first(func(l *lock) bool { return l.mayWrite(q) && l.Stamp < at })
}

func (t *lockTable) remember(l *pb.Lock) { t.list = append(t.list, newLock(l)) }

func (t *lockTable) add(w recordWriter, l *pb.Lock) { t.take(w, newLock(l)) }

func (t *lockTable) take(w recordWriter, l *lock) {
	t.list = append(t.list, l)
	if l.size = l.SizeVT(); l.size > lockPieceBytes {
		w.setPieces(carriedLocks.keyOf(idOf(l.Id)), encode(l.Lock))
	} else {
		t.carried.set(w, carriedLocks, idOf(l.Id), l.Lock)
	}
}

func (t *lockTable) drop(w recordWriter, l *lock) {
	l.dropped = true
	t.list = slices.DeleteFunc(t.list, func(other *lock) bool { return other == l })
	t.carried.delete(w, carriedLocks, idOf(l.Id))
	w.deleteLaterPieces(idOf(l.Id), l.size)
}

func (t *lockTable) load(value []byte) error {
	l := &pb.Lock{}
	err := pb.DecodeStored(l, value)
	t.remember(l)
	t.list[len(t.list)-1].size = len(value)
	return err
}

// split replaces each lock with its part in either half. The old one counts as dropped, so its waiters are tried again.
func (t *lockTable) split(right *lockTable, toLeft, toRight recordWriter) {
	for _, l := range slices.Clone(t.all()) {
		t.drop(toLeft, l)
		t.addPart(toLeft, l.Lock)
		right.addPart(toRight, l.Lock)
	}
}

// addPart adds the part of a lock that lies within the writer's range, if any.
func (t *lockTable) addPart(w recordWriter, l *pb.Lock) {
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
