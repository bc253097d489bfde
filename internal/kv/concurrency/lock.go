package concurrency

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// LockID is a pb.LockID that can be compared.
type LockID struct{ High, Low uint64 }

// IDOf converts one.
func IDOf(id *pb.LockID) LockID { return LockID{id.GetHigh(), id.GetLow()} }

// Lock is a prepared transaction or rewind. It keeps everyone off the keys that it may write, and
// only writers off those that it shares.
type Lock struct {
	*pb.Lock
	Sketch
	// Exclusive has the keys that it may write.
	Exclusive []*pb.Span
	// Intent is for the replica, to keep what it needs for the lock's writes.
	Intent any
	// Pushed is when the leader last set out to learn the outcome; Pushing, whether it still is.
	Pushed  time.Duration
	Pushing bool

	// freedBy is the leadership that has logged its resolve, if any.
	freedBy *term
	dropped bool
}

// LockOf returns one that is in no table.
func LockOf(l *pb.Lock) Lock {
	exclusive := l.Spans
	if len(l.Shared) > 0 {
		exclusive = keys.Subtract(l.Spans, l.Shared)
	}
	return Lock{Lock: l, Sketch: SketchOf(l.Spans), Exclusive: exclusive}
}

// Dropped reports whether the lock has left its table.
func (l *Lock) Dropped() bool { return l.dropped }

// MayWrite reports whether a lock's owner may write any of a request's keys.
func (l *Lock) MayWrite(g *Guard) bool {
	return l.MayMeet(g.Sketched()) && g.Meets(l.Exclusive)
}

// Blocks reports whether one of a lock and a request may write a key of the other.
func (l *Lock) Blocks(g *Guard) bool {
	return l.MayWrite(g) || len(l.Shared) > 0 && l.MayMeet(g.Sketched()) && keys.Meet(l.Shared, g.Written())
}

// CommitsBy is false for an abort, and for a late copy of a prepare whose first lock has been resolved.
func (l *Lock) CommitsBy(outcome *pb.Outcome) bool { return outcome.GetAt() > l.Stamp }

// HoldsTry reports whether a lock has a try of a transaction that may yet commit at its anchor.
func (l *Lock) HoldsTry(t *pb.Txn) bool {
	same := func(m *pb.Txn) bool { return m.Client == t.Client && m.Sequence == t.Sequence }
	if l.Txn != nil {
		return same(l.Txn) && keys.Has(l.Exclusive, keys.Anchor(t))
	}
	return len(l.Members) > 0 && keys.Has(l.Exclusive, keys.Anchor(t)) && slices.ContainsFunc(l.Members, same)
}

// Describe says what a request that meets the lock waits for.
func (l *Lock) Describe() string {
	if l.Fence != nil {
		return "the outcome of " + pb.RewindTag(l.Fence.Job)
	}
	return "the outcome of a transaction"
}

// LockTable is a range's replicated locks. Every replica has them, and stores them by itself.
// A range seldom has many at once, so the table is a list.
type LockTable struct{ list []*Lock }

// All returns the locks in the order in which they were added.
func (t *LockTable) All() []*Lock { return t.list }

// Add takes a lock over.
func (t *LockTable) Add(l *Lock) { t.list = append(t.list, l) }

// Drop removes a lock, after which its waiters are worth trying again.
func (t *LockTable) Drop(l *Lock) {
	l.dropped = true
	t.list = slices.DeleteFunc(t.list, func(other *Lock) bool { return other == l })
}

// First returns the first lock that matches, or nil.
func (t *LockTable) First(matches func(*Lock) bool) *Lock {
	for _, l := range t.list {
		if matches(l) {
			return l
		}
	}
	return nil
}

// Contains reports whether any does.
func (t *LockTable) Contains(matches func(*Lock) bool) bool { return t.First(matches) != nil }

// Find returns an attempt's lock, or nil.
func (t *LockTable) Find(id *pb.LockID) *Lock {
	return t.First(func(l *Lock) bool { return IDOf(l.Id) == IDOf(id) })
}

// Below returns a lock that may write a request's keys at or below at. A lock always commits above its own stamp.
func (t *LockTable) Below(g *Guard, at int64) *Lock {
	return t.First(func(l *Lock) bool { return l.MayWrite(g) && l.Stamp < at })
}
