package socket

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// serveFor is about how long a worker stays with one queue before it looks at the others.
	serveFor = 60 * time.Microsecond
	// yieldEvery is how long a node's worker that never runs out of work keeps other goroutines from its processor.
	yieldEvery = 250 * time.Microsecond
	// longestHold replaces it while some processor has no worker. Other goroutines have that one, and only their own long runs keep them waiting.
	longestHold = 5 * time.Millisecond
	// longestDeferral is how long newer work is left waiting so that older work is finished first.
	longestDeferral = time.Millisecond
	// turnDeferral is how long a turn waits for the rest of the clients to be read, unless it is urgent.
	turnDeferral = 400 * time.Microsecond
	// longTurn is longer than the turns of a node that only serves requests.
	longTurn = 2 * time.Millisecond
)

// worker is the buffers of one goroutine that works for a poller. Its methods are called with the poller's mutex held.
type worker struct {
	*Poller
	events, found []unix.EpollEvent
	batch         []chore
	in, out       []byte
	// yielded is when the worker last let go of its processor.
	yielded time.Duration
	// began is when it took up its present chores, and leastUnread the least that a client among them had waited.
	began, leastUnread time.Duration
}

func newWorker(p *Poller) *worker {
	return &worker{Poller: p, events: make([]unix.EpollEvent, 256), batch: make([]chore, 0, 32)}
}

func (w *worker) run() {
	polled := func(uintptr) bool {
		w.found = kernel.Poll(w.urgent, w.events)
		return len(w.found) > 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.closed {
		w.cycle()
		if w.workWaiting() == 0 {
			w.rest(polled)
			continue
		}
		if w.owesProcessor() {
			w.yield()
		}
		w.mu.Unlock()
		polled(0)
		w.mu.Lock()
	}
}

// owesProcessor reports whether it is time to let other goroutines run. One of them may keep the processor for 10 ms,
// so the last worker that is running seldom does, and a node goes on answering its neighbours.
func (w *worker) owesProcessor() bool {
	held := w.now() - w.yielded
	switch {
	case w.loop.turn == nil: // A client's workers would wait behind all of its callers, whose calls end only through them. See journal/stalls.md.
		return false
	case w.active-w.yielding < w.cores:
		return held > longestHold
	case w.loop.ready() || w.urgentReads.len()+w.urgentWrites.len() > 0: // Many requests wait for these.
		return held > longestDeferral
	}
	return held > yieldEvery
}

func (w *worker) yield() {
	w.yielding++
	w.mu.Unlock()
	runtime.Gosched()
	w.mu.Lock()
	w.yielding--
	w.yielded = w.now()
}

// cycle does a little of each kind of work, in the order in which a request needs them.
func (w *worker) cycle() {
	now := w.now()
	w.takeEvents(w.found, now)
	w.found = nil
	w.lookAtClients(now)
	w.loop.tick(now)
	w.loop.urgent = w.loop.urgent || w.urgentReads.len() > 0
	w.catchUp(&w.urgentReads)
	w.serve(&w.clientReads)
	if w.loop.ready() && (w.loop.urgent || w.clientReads.len() == 0 || now-w.loop.since > turnDeferral) {
		w.turn()
	}
	w.catchUp(&w.urgentWrites)
	w.catchUp(&w.clientWrites)
}

// rest waits for events if no other worker is going to look for them, or else until this one is needed.
func (w *worker) rest(polled func(uintptr) bool) {
	w.active--
	lookers := w.active - w.loop.workersInTurn()
	if lookers == 0 {
		w.setAlarm()
	}
	if w.watched || lookers > 0 {
		w.idle++
		w.mu.Unlock()
		<-w.recruits
		polled(0)
		w.mu.Lock()
	} else {
		w.watched = true
		w.mu.Unlock()
		_ = w.raw.Read(polled) // it fails only as the poller closes
		w.mu.Lock()
		w.watched = false
		w.active++
	}
	w.yielded = w.now()
}

// takeEvents queues the connections that events name.
func (w *worker) takeEvents(events []unix.EpollEvent, since time.Duration) {
	for _, e := range events {
		if c := w.conns[e.Fd]; c != nil {
			c.notice(e.Events, since)
		} else if e.Fd == wakeEvent {
			w.loop.want(since)
			w.loop.urgent = true
		} else if b := &w.beat; int(e.Fd) == w.clients && !b.holding && !b.waiting {
			b.waiting, b.at = true, since
		}
	}
}

// catchUp is serve, but after a long turn it goes on for as long again. A loop with a backlog runs one turn after another. If only a
// connection or two were served between them, a heartbeat would wait a turn for each other connection, at both ends, and the leases would lapse.
func (w *worker) catchUp(q *queue) {
	if w.serve(q); q.len() == 0 || w.loop.took <= longTurn {
		return
	}
	for end := w.now() + min(w.loop.took, stuckAfter); q.len() > 0 && w.now() < end; {
		w.serve(q)
	}
}

// serve does the first chores of a queue.
func (w *worker) serve(q *queue) {
	if w.help(); q.len() == 0 {
		return
	}
	batch := q.take(w.batch, serveFor)
	w.staff()
	w.mu.Unlock()
	overlaps := 0
	w.began, w.leastUnread = w.now(), sched.Forever
	for _, c := range batch {
		if c.do(w) {
			overlaps++
		}
	}
	ended := w.now()
	w.mu.Lock()
	q.cost.learn((ended - w.began) / time.Duration(len(batch)))
	clear(batch)
	w.loop.leastUnread = min(w.loop.leastUnread, w.leastUnread)
	if q == &w.clientReads {
		w.heardOverlaps(ended, overlaps)
	}
}
