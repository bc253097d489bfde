// Package credit is a connection's flow control, counted in writes. It has no clock, task or I/O of its own.
//
// Clouds and tunnels limit a machine's packets, whatever their size. Most writes hold one short message, and TCP goes on
// sending them singly into a queue until that overflows. Long before then heartbeats are late and leases are lost.
// So an end stops writing while a few of its writes are overdue at the other, and all that comes meanwhile shares the next.
// The longer the queue, the fewer packets it is sent, and nobody has to measure it.
//
// Each write ends with a Mark, which grants all that its sender has read. So grants usually ride on answers, and cost nothing.
// Only an end that has lacked one for longer than the distance explains asks for it, and it stops only if that is late too:
//
//	writes   1  2     3 (asks)  4  5  │ stopped │  6, with all that has waited
//	         ├─patience─┤─────patience─────┤          ▲
//	grant                                            seen 3
//
// Thus a path without a queue is never stopped, however long or busy it is.
package credit

import "time"

const (
	// An end may always have so many writes without a grant, or mostUrgent for the sake of a heartbeat.
	mostWrites, mostUrgent = 3, 8
	// slack is the patience on a path of no length. It allows for leastRide, and for the scheduling of two processes.
	slack = 4 * time.Millisecond
	// A grant that was asked for may wait leastRide for a write to ride on. Behind a queue, answers are slower and packets
	// dearer. So for lateMemory after a late grant, an end asks without patience, and allows half that lateness, up to longestRide.
	leastRide, longestRide, lateMemory = 2 * time.Millisecond, 100 * time.Millisecond, time.Second
	// farthest caps the distance, since a connection that is made inside a queue takes that for it, until it drains.
	farthest = 300 * time.Millisecond
	// The distance rises by one part in ageing of the time that passes, so that a path which has grown is not a queue for ever.
	ageing = 5000
)

// Mark ends a write.
type Mark struct {
	// Sent counts its sender's writes, but for those that hold only a Mark. Seen is the last Sent that it has read.
	Sent, Seen uint32
	// Within, unless it is 0, asks for a Mark in return within that time. It is in whole milliseconds, and under 256.
	Within time.Duration
}

// Window is one end's state. Its times are on any monotonic clock.
type Window struct {
	sent, granted, seen uint32
	// timed is a write that shows the distance, and asked one that asked for a grant.
	timed, asked awaited
	// distance is the quickest round trip, as of measured.
	distance, measured time.Duration
	// late is by how much the last grant that was asked for was overdue, and lateAt is when it came.
	late, lateAt time.Duration
	// owed says that the other end has asked for a grant, which is due by then.
	owed bool
	due  time.Duration
}

// awaited is a write that has had no grant, if pending.
type awaited struct {
	pending bool
	write   uint32
	at      time.Duration
}

// settle returns how long the write has waited, if seen grants it.
func (a *awaited) settle(now time.Duration, seen uint32) (took time.Duration, granted bool) {
	if granted = a.pending && int32(seen-a.write) >= 0; granted {
		a.pending = false
	}
	return now - a.at, granted
}

// New returns the window of a connection whose handshake has shown a round trip.
func New(now, roundTrip time.Duration) *Window {
	return &Window{distance: min(roundTrip, farthest), measured: now}
}

func (w *Window) patience() time.Duration { return w.distance + w.distance/4 + slack }

func (w *Window) overdue(now time.Duration, a awaited) bool {
	return a.pending && now-a.at > w.patience()
}

// Open reports whether messages may be written. Once it is false, only Read changes that.
func (w *Window) Open(now time.Duration, urgent bool) bool {
	ungranted := w.sent - w.granted
	return ungranted < mostWrites || urgent && ungranted < mostUrgent || w.owed || !w.overdue(now, w.asked)
}

// Write counts a write of messages, and returns its mark.
func (w *Window) Write(now time.Duration) Mark {
	w.sent++
	m := w.Grant()
	if !w.timed.pending {
		w.timed = awaited{true, w.sent, now}
	}
	queued := w.late > 0 && now-w.lateAt < lateMemory
	if !w.asked.pending && w.sent-w.granted >= mostWrites && (queued || w.overdue(now, w.timed)) {
		if w.asked, m.Within = (awaited{true, w.sent, now}), leastRide; queued {
			m.Within = min(max(w.late/2, leastRide), longestRide).Truncate(time.Millisecond)
		}
	}
	return m
}

// Due reports whether a mark must be written, even with no message.
func (w *Window) Due(now time.Duration) bool { return w.owed && now >= w.due }

// Grant returns the mark for a write without messages.
func (w *Window) Grant() Mark {
	w.owed = false
	return Mark{Sent: w.sent, Seen: w.seen}
}

// Read takes the other end's mark. If that asks for a grant, the caller must look at Due once m.Within has passed.
func (w *Window) Read(now time.Duration, m Mark) {
	if w.seen, w.granted = m.Sent, m.Seen; m.Within > 0 {
		w.owed, w.due = true, now+m.Within
	}
	if took, granted := w.timed.settle(now, m.Seen); granted {
		w.distance, w.measured = min(w.distance+(now-w.measured)/ageing, took, farthest), now
	}
	if took, granted := w.asked.settle(now, m.Seen); granted {
		w.late, w.lateAt = took-w.patience(), now
	}
}
