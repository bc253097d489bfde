package concurrency

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// holdLife bounds how long a dead reader can keep writers waiting. A distant one may ask for up to maxHoldExtra more.
const holdLife, maxHoldExtra = 500 * time.Millisecond, 1500 * time.Millisecond

// HoldForRead grants a hold that Sequence has let through, and returns the timestamp from which it counts.
func (m *Manager) HoldForRead(h *pb.Hold) (since int64) {
	since = m.replica.Timestamp()
	// The read's other ranges may be waiting for locks as slow as this one's.
	life := holdLife + min(time.Duration(h.ExtraMs)*time.Millisecond+max(2*m.term.lockTimes.usual()-stuckAfter, 0), maxHoldExtra)
	m.addHold(hold{id: IDOf(h.Id), spans: h.Spans, whole: h.Whole, age: h.Age, since: since, expires: m.replica.Now() + life, why: "a read across ranges", breakable: true})
	return since
}

// HoldForRewind grants one in place of a fence.
func (m *Manager) HoldForRewind(l *pb.Lock) {
	m.ReleaseOn(l.Id, l.Spans)
	// The range is not woken to watch the hold expire, since thousands are held at once. A writer that waits wakes it.
	m.term.holds.add(hold{id: IDOf(l.Id), spans: l.Spans, age: l.Age, since: m.replica.Timestamp(), expires: m.replica.Now() + holdLife, why: "a rewind"})
}

// Held reports whether an attempt's hold on some keys has stood since a timestamp, and still does.
func (m *Manager) Held(id *pb.LockID, spans []*pb.Span, at int64) bool {
	return m.term.holds.held(id, spans, at, m.replica.Now())
}

// Holds counts the holds and claims, of which some may have expired.
func (m *Manager) Holds() int { return m.term.holds.len() }

// Release drops an attempt's holds.
func (m *Manager) Release(id *pb.LockID) { m.dropHolds(func(h hold) bool { return h.is(id) }) }

// ReleaseOn leaves an attempt's holds on other keys. It has several in a range that a recovery has made of several.
func (m *Manager) ReleaseOn(id *pb.LockID, spans []*pb.Span) {
	m.dropHolds(func(h hold) bool { return h.is(id) && keys.Meet(h.spans, spans) })
}

func (m *Manager) addHold(h hold) {
	m.term.holds.add(h)
	m.replica.Wake()
}

func (m *Manager) dropHolds(chosen func(hold) bool) {
	if m.term.holds.drop(chosen) && m.queue.len() > 0 {
		m.retrySoon()
	}
}
