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
// Clients hold back further while their node says that it has one: see gauge.go.
package credit

import (
	"sync/atomic"
	"time"
)

const (
	// An end may always have mostWrites without a grant, or mostUrgent for the sake of a heartbeat.
	mostWrites, mostUrgent = 3, 8
	// slack is the patience on a path of no length. It allows for leastRide, and for the scheduling of two processes.
	slack = 4 * time.Millisecond
	// A grant that was asked for may wait leastRide for a write to ride on. Behind a queue packets are dearer, so it may wait half
	// of that. A client that rests has no use for its grant until it has.
	leastRide, longestRide = 2 * time.Millisecond, 200 * time.Millisecond
	// A client that is told of over longQueue has one write in flight, and rests for restTrips times the queue after it.
	longQueue, restTrips, longestRest = 20 * time.Millisecond, 8, time.Second
	// It goes on until the queue is down to drainedQueue. TCP sends an ACK of its own for a request that is not answered within
	// 40 ms, so a queue that stood just under longQueue would cost a third more packets.
	drainedQueue = longQueue / 3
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
	// Within, unless it is 0, asks for a Mark in return within that time. Queue is a node's, as it tells a client.
	// Both are under 256 ms, and the way cuts them to whole milliseconds.
	Within, Queue time.Duration
}

// Window is one end's state. Its times are on any monotonic clock.
type Window struct {
	// Feeds is set at either end of a connection between neighbours, and Tells at a node's end of one from a client.
	Feeds, Tells *Gauge
	// kept is the gauge's copy of the distance.
	kept *atomic.Int64

	sent, granted uint32
	// oldest is about the oldest write without a grant, and asked is one that asked for one. The last was at wrote.
	oldest, asked awaited
	wrote         time.Duration
	// The last round trip took so long, ended at measured, and was longer than the patience by queue. distance is the quickest.
	distance, took, queue, measured time.Duration
	// last is the other end's last mark, which came at read. If owed, it has asked for a grant, which is due by then.
	last      Mark
	read, due time.Duration
	owed      bool
	// believed is the long queue that it has told of, or 0.
	believed time.Duration
}

// awaited is a write that has had no grant, if pending.
type awaited struct {
	pending bool
	write   uint32
	at      time.Duration
}

func (a *awaited) settle(seen uint32) { a.pending = a.pending && int32(seen-a.write) < 0 }

// New returns the window of a connection whose handshake has shown a round trip.
func New(now, roundTrip time.Duration) *Window {
	return &Window{distance: min(roundTrip, farthest), took: roundTrip, measured: now}
}

func (w *Window) patience() time.Duration { return w.distance + w.distance/4 + slack }

func (w *Window) overdue(now time.Duration, a awaited) bool {
	return a.pending && now-a.at > w.patience()
}

// told returns the long queue that the other end has lately told of, or 0.
func (w *Window) told(now time.Duration) time.Duration {
	if now-w.read > queueMemory {
		return 0
	}
	return w.believed
}

// believe returns what a client makes of the queue that it is told of. One at the node's machine would delay this
// connection too, so more than its round trip only shows that the neighbours' paths have grown.
func (w *Window) believe(now, queue time.Duration) time.Duration {
	if queue = min(queue, w.took); queue > longQueue || queue > drainedQueue && w.told(now) > 0 {
		return max(queue, longQueue)
	}
	return 0
}

// rest returns for how much longer a client rests, if that is positive.
func (w *Window) rest(now time.Duration) time.Duration {
	return w.wrote + min(restTrips*w.told(now), longestRest) - now
}

// Lull returns for how long a node's queue can explain a lack of answers.
func (w *Window) Lull(now time.Duration) time.Duration {
	return min(2*restTrips*w.told(now), longestRest)
}

// terms returns how many writes may lack a grant, how long a grant may wait for a ride, and whether there is a queue.
func (w *Window) terms(now time.Duration) (writes uint32, ride time.Duration, queued bool) {
	if queue := w.told(now); queue > 0 {
		return 1, min(restTrips*queue, longestRide), true
	} else if w.queue > 0 && now-w.measured <= queueMemory {
		return mostWrites, min(max(w.queue/2, leastRide), longestRide), true
	}
	return mostWrites, leastRide, false
}

// Open reports whether messages may be written.
func (w *Window) Open(now time.Duration, urgent bool) bool {
	ungranted := w.sent - w.granted
	writes, _, _ := w.terms(now)
	return w.rest(now) <= 0 && (ungranted < writes || urgent && ungranted < mostUrgent || w.owed || !w.overdue(now, w.asked))
}

// Due reports whether a mark must be written, even with no message.
func (w *Window) Due(now time.Duration) bool { return w.owed && now >= w.due }

// Next returns how soon an end that could not write must look again, with messages waiting or without. It is 0 if only a Read can help.
func (w *Window) Next(now time.Duration, waiting bool) (after time.Duration) {
	if waiting {
		after = max(w.rest(now), 0)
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
	// A node that tells of a queue asks for no grant. That would be one more packet, and its answers are no more than the calls.
	if writes, ride, queued := w.terms(now); m.Queue == 0 && !w.asked.pending && w.sent-w.granted >= writes && (queued || w.overdue(now, w.oldest)) {
		w.asked, m.Within = awaited{true, w.sent, now}, ride
	}
	return m
}

// Grant returns the mark for a write without messages.
func (w *Window) Grant(now time.Duration) Mark {
	m := Mark{Sent: w.sent, Seen: w.last.Sent, Clock: micros(now)}
	if w.owed = false; w.last.Clock != 0 && now-w.read < time.Second { // or the two clocks' rates would show
		m.Echo = w.last.Clock + micros(now-w.read)
	}
	if w.Tells != nil {
		m.Queue = min(w.Tells.queue(now), longestRest/restTrips)
	}
	return m
}

func micros(d time.Duration) uint32 { return uint32(d / time.Microsecond) }

func roundTripOf(now time.Duration, m Mark) time.Duration {
	return time.Duration(max(int32(micros(now)-m.Echo), 0)) * time.Microsecond
}

// Read takes the other end's mark, as of when it arrived.
func (w *Window) Read(now time.Duration, m Mark) {
	if m.Echo != 0 {
		w.took = roundTripOf(now, m)
	}
	w.believed = w.believe(now, m.Queue)
	if w.last, w.read, w.granted = m, now, m.Seen; m.Within > 0 {
		w.owed, w.due = true, now+m.Within
	}
	w.oldest.settle(m.Seen)
	w.asked.settle(m.Seen)
	if m.Echo == 0 {
		return
	}
	w.distance = min(w.distance+(now-w.measured)/ageing, w.took, farthest)
	if w.queue, w.measured = max(w.took-w.patience(), 0), now; w.Feeds != nil {
		w.Feeds.take(now, w.queue)
		w.kept.Store(int64(w.distance))
	}
}
