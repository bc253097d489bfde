// Package credit is a connection's flow control, counted in writes. It has no clock, task or I/O of its own.
//
// Clouds and tunnels limit a machine's packets, whatever their size. Most writes hold one short message, and TCP goes on
// sending them singly into a queue until that overflows. Long before then heartbeats are late and leases are lost.
// So an end stops writing while a few of its writes are overdue at the other, and all that comes meanwhile shares the next.
// The longer the queue, the fewer packets it is sent.
//
// Each write ends with a Mark, which grants all that its sender has read. So grants usually ride on answers, and cost nothing.
// Only an end that has lacked one for longer than the distance explains asks for it, and it stops only if that is late too:
//
//	writes   1  2     3 (asks)  4  5  │ stopped │  6, with all that has waited
//	         ├─patience─┤─────patience─────┤          ▲
//	grant                                            seen 3
//
// Thus a path without a queue is never stopped, however long or busy it is. Marks also time the round trip, less any wait for
// a ride. While that shows a queue, an end asks without patience, and lets its grants wait longer for an answer to ride on.
package credit

import "time"

const (
	// An end may always have mostWrites without a grant, or mostUrgent for the sake of a heartbeat.
	mostWrites, mostUrgent = 3, 8
	// slack is the patience on a path of no length. It allows for leastRide, and for the scheduling of two processes.
	slack = 4 * time.Millisecond
	// A grant that was asked for may wait leastRide for a write to ride on. Behind a queue packets are dearer, so it may wait half
	// of that. A client's answer then takes several round trips, so its grant may wait answerTrips times the queue.
	leastRide, longestRide, answerTrips = 2 * time.Millisecond, 200 * time.Millisecond, 4
	// A queue holds a window of every connection, and a node may have thousands of clients. So behind longQueue, each has
	// one write in flight, and rests for restTrips times the queue after it. That wait is its own, and delays no heartbeat.
	longQueue, restTrips, longestRest = 20 * time.Millisecond, 8, time.Second
	// queueMemory is for how long a round trip says anything of the queue.
	queueMemory = 3 * time.Second
	// farthest caps the distance, since a connection that is made inside a queue takes that for it, until it drains.
	farthest = 300 * time.Millisecond
	// The distance rises by one part in ageing of the time that passes, so that a path which has grown is not a queue for ever.
	ageing = 5000
)

// Mark ends a write.
type Mark struct {
	// Sent counts its sender's writes, but for those that hold only a Mark. Seen is the last Sent that it has read.
	Sent, Seen uint32
	// Clock is its sender's, in microseconds. Echo is the last Clock that it has read, plus the time since, or 0.
	Clock, Echo uint32
	// Within, unless it is 0, asks for a Mark in return within that time. It is in whole milliseconds, and under 256.
	Within time.Duration
}

// Window is one end's state. Its times are on any monotonic clock.
type Window struct {
	client              bool
	sent, granted, seen uint32
	// wrote is when the last write was.
	wrote time.Duration
	// oldest is about the oldest write without a grant, and asked is one that asked for one.
	oldest, asked awaited
	// The last round trip ended at measured, and was longer than the patience by queue. distance is the quickest.
	distance, queue, measured time.Duration
	// clock is the other end's, as of read.
	clock uint32
	read  time.Duration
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

func (a *awaited) settle(seen uint32) { a.pending = a.pending && int32(seen-a.write) < 0 }

// New returns the window of a client's end, or of a node's, on a connection whose handshake has shown a round trip.
func New(now, roundTrip time.Duration, client bool) *Window {
	return &Window{client: client, distance: min(roundTrip, farthest), measured: now}
}

// recentQueue returns by how much the last round trip exceeded what the distance explains, or 0 if that was long ago.
func (w *Window) recentQueue(now time.Duration) time.Duration {
	if now-w.measured > queueMemory {
		return 0
	}
	return max(w.queue, 0)
}

// Lull returns for how long the queue can explain a lack of answers.
func (w *Window) Lull(now time.Duration) time.Duration {
	return min(2*restTrips*w.recentQueue(now), longestRest)
}

// terms returns how many writes may lack a grant, how long a grant may wait for a ride, and whether there is a queue.
func (w *Window) terms(now time.Duration) (writes uint32, ride time.Duration, queued bool) {
	switch {
	case w.recentQueue(now) == 0:
		return mostWrites, leastRide, false
	case w.client && w.queue > longQueue:
		return 1, min(answerTrips*w.queue, longestRide), true
	}
	return mostWrites, min(max(w.queue/2, leastRide), longestRide), true
}

func (w *Window) patience() time.Duration { return w.distance + w.distance/4 + slack }

func (w *Window) overdue(now time.Duration, a awaited) bool {
	return a.pending && now-a.at > w.patience()
}

// Open reports whether messages may be written.
func (w *Window) Open(now time.Duration, urgent bool) bool {
	if now < w.rested(now) {
		return false
	}
	ungranted := w.sent - w.granted
	writes, _, _ := w.terms(now)
	return ungranted < writes || urgent && ungranted < mostUrgent || w.owed || !w.overdue(now, w.asked)
}

// rested returns when a client's rest ends.
func (w *Window) rested(now time.Duration) time.Duration {
	if queue := w.recentQueue(now); w.client && queue > longQueue {
		return w.wrote + min(restTrips*queue, longestRest)
	}
	return 0
}

// Next returns how soon an end that could not write must look again, with messages waiting or without. It is 0 if only a Read can help.
func (w *Window) Next(now time.Duration, waiting bool) (after time.Duration) {
	if waiting {
		after = max(w.rested(now)-now, 0)
	}
	if w.owed && (after == 0 || w.due-now < after) {
		return w.due - now
	}
	return after
}

// Write counts a write of messages, and returns its mark.
func (w *Window) Write(now time.Duration) Mark {
	w.sent, w.wrote = w.sent+1, now
	m := w.Grant(now)
	if !w.oldest.pending {
		w.oldest = awaited{true, w.sent, now}
	}
	if writes, ride, queued := w.terms(now); !w.asked.pending && w.sent-w.granted >= writes && (queued || w.overdue(now, w.oldest)) {
		w.asked, m.Within = awaited{true, w.sent, now}, ride.Truncate(time.Millisecond)
	}
	return m
}

// Due reports whether a mark must be written, even with no message.
func (w *Window) Due(now time.Duration) bool { return w.owed && now >= w.due }

// Grant returns the mark for a write without messages.
func (w *Window) Grant(now time.Duration) Mark {
	m := Mark{Sent: w.sent, Seen: w.seen, Clock: micros(now)}
	if w.owed = false; w.clock != 0 && now-w.read < time.Second { // or the two clocks' rates would show
		m.Echo = w.clock + micros(now-w.read)
	}
	return m
}

func micros(d time.Duration) uint32 { return uint32(d / time.Microsecond) }

// Read takes the other end's mark.
func (w *Window) Read(now time.Duration, m Mark) {
	if w.seen, w.granted = m.Sent, m.Seen; m.Within > 0 {
		w.owed, w.due = true, now+m.Within
	}
	w.oldest.settle(m.Seen)
	w.asked.settle(m.Seen)
	if w.clock, w.read = m.Clock, now; m.Echo != 0 {
		took := time.Duration(max(int32(micros(now)-m.Echo), 0)) * time.Microsecond
		w.distance = min(w.distance+(now-w.measured)/ageing, took, farthest)
		w.queue, w.measured = took-w.patience(), now
	}
}
