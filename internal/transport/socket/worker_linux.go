package socket

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/kernel"
)

const (
	// serveFor is about how long a worker stays with one queue before it looks at the others.
	serveFor = 60 * time.Microsecond
	// yieldEvery is how long a worker that never runs out of work keeps other goroutines from its processor.
	yieldEvery = 250 * time.Microsecond
	// longestDeferral is how long newer work is left waiting so that older work is finished first.
	longestDeferral = time.Millisecond
)

// worker is the buffers of one goroutine that works for a poller. Its methods are called with the poller's mutex held.
type worker struct {
	*Poller
	events, found []unix.EpollEvent
	batch         []*polled
	in, out       []byte
	// yielded is when the worker last let go of its processor.
	yielded time.Duration
}

func newWorker(p *Poller) *worker {
	return &worker{Poller: p, events: make([]unix.EpollEvent, 256), batch: make([]*polled, 0, 32)}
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
		if !w.hasWork() {
			w.rest(polled)
			continue
		}
		w.mu.Unlock()
		if now := w.now(); now-w.yielded > yieldEvery {
			runtime.Gosched()
			w.yielded = w.now()
		}
		polled(0)
		w.mu.Lock()
	}
}

// cycle does a little of each kind of work, in the order in which a request needs them.
func (w *worker) cycle() {
	now := w.now()
	w.takeEvents(w.found)
	w.found = nil
	w.lookAtClients(now)
	w.loop.tick(now)
	w.serve(&w.urgentReads)
	w.serve(&w.clientReads)
	if w.loop.ready() && (w.clientReads.len() == 0 || now-w.loop.since > longestDeferral) {
		w.turn()
	}
	w.serve(&w.urgentWrites)
	w.serve(&w.clientWrites)
}

// rest waits for events if no other worker is going to look for them, or else until this one is needed.
func (w *worker) rest(polled func(uintptr) bool) {
	w.active--
	w.setAlarm()
	if lookers := w.active - w.loop.workersInTurn(); w.watched || lookers > 0 {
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
func (w *worker) takeEvents(events []unix.EpollEvent) {
	for _, e := range events {
		if c := w.conns[e.Fd]; c != nil {
			c.notice(e.Events)
		} else if int(e.Fd) == w.clients {
			w.beat.waiting = true
		}
	}
}

// serve reads or writes the first connections of a queue.
func (w *worker) serve(q *queue) {
	if q.len() == 0 {
		return
	}
	batch := q.take(w.batch, serveFor)
	w.staff()
	w.mu.Unlock()
	began, moved := w.now(), 0
	for _, c := range batch {
		if q.writes {
			c.write(&w.out)
		} else if c.read(&w.in) {
			moved++
		}
	}
	ended := w.now()
	w.mu.Lock()
	learn(&q.cost, (ended-began)/time.Duration(len(batch)))
	clear(batch)
	switch q {
	case &w.clientReads:
		w.heardClients(ended, moved)
	case &w.clientWrites:
		w.beat.unanswered = false
	}
}
