package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

const (
	// maxQueuedRequests also bounds a turn, so that heartbeats keep their pace under overload.
	maxQueuedRequests = 8192
	maxQueuedPackets  = 4096
	// busyAt is about ten milliseconds of work. With less the node idles whenever its disk is slow; with
	// more, each step of a commit waits longer with its locks held.
	busyAt = 1536
	// busyAfter is the same for requests that are still in their sockets. They hold nothing there, and the more that
	// one read of a socket brings, the less each costs.
	busyAfter = 40 * time.Millisecond
)

// mail is what has arrived for the loop.
type mail struct {
	requests []*replica.Request
	packets  []*pb.Packet
	calls    []func()
}

func (m *mail) empty() {
	clear(m.requests)
	clear(m.packets)
	clear(m.calls)
	m.requests, m.packets, m.calls = m.requests[:0], m.packets[:0], m.calls[:0]
}

type inbox struct {
	refused atomic.Uint64
	busy    atomic.Bool
	// busyTurns belongs to the loop.
	busyTurns uint64

	mu sync.Mutex
	mail
	// open is set while the loop serves; closed, once it has taken its last mail.
	open, closed bool
}

// swap gives the loop the mail, in exchange for emptied buffers.
func (in *inbox) swap(m *mail) {
	m.empty()
	in.mu.Lock()
	defer in.mu.Unlock()
	in.mail, *m = *m, in.mail
}

// noteBacklog looks at what a turn finds waiting for the CPU or the disk. Requests that wait for
// locks or for other nodes do not count: fewer requests for other keys would not help them.
func (l *loop) noteBacklog(m *mail) {
	busy := len(m.requests)+l.gets.waiting() >= l.sizes.busyAt || l.runner.Backlog() >= busyAfter
	if l.inbox.busy.Store(busy); busy {
		l.inbox.busyTurns++
	}
}

// Busy reports whether callers should be told to keep fewer requests in flight.
func (s *Store) Busy() bool { return s.loop.inbox.busy.Load() }

func (in *inbox) setState(open, closed bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.open, in.closed = open, closed
}

// enqueue passes a request to the loop, or refuses it.
func (l *loop) enqueue(q *replica.Request) {
	in := &l.inbox
	// The later steps of a commit release locks, so shedding them would only add to the load.
	sheddable := !q.Meta && (q.GetGet() != nil || q.GetTxn() != nil || q.GetPage() != nil)
	in.mu.Lock()
	open, full := in.open && !l.aside(), sheddable && len(in.requests) >= maxQueuedRequests
	first := len(in.requests) == 0
	if full {
		in.refused.Add(1)
	} else if open {
		in.requests = append(in.requests, q)
	}
	in.mu.Unlock()
	switch {
	case !open:
		q.Done(l.notServing())
	case full:
		q.Done(pb.Failure(pb.Errorf(pb.Code_OVERLOADED, "node %d has too many requests waiting", l.cfg.Node)))
	case first:
		l.runner.Wake()
	}
}

func (in *inbox) takeRequests() (requests []*replica.Request) {
	in.mu.Lock()
	defer in.mu.Unlock()
	requests, in.requests = in.requests, nil
	return requests
}

func (res *resources) notServing() *pb.Response {
	if err := res.checkAside(); err != nil {
		return pb.Failure(err)
	}
	return pb.Failure(pb.Errorf(pb.Code_NOT_LEADER, "node %d is starting or stopping", res.cfg.Node))
}

// Deliver takes a packet from a neighbour. It never blocks.
func (s *Store) Deliver(p *pb.Packet) {
	if p.Cluster != s.cfg.Cluster || p.To != s.cfg.Node || s.aside() {
		return
	}
	in := &s.loop.inbox
	in.mu.Lock()
	if in.open && len(in.packets) < maxQueuedPackets {
		in.packets = append(in.packets, s.admitEntries(p))
	}
	in.mu.Unlock()
	s.loop.runner.Wake()
}

// later queues f for the loop's next turn, and reports whether there will be one.
func (l *loop) later(f func()) bool {
	in := &l.inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.closed {
		in.calls = append(in.calls, f)
	}
	return !in.closed
}

// soon is later, and starts that turn.
func (l *loop) soon(f func()) bool {
	defer l.runner.Wake()
	return l.later(f)
}

// onLoop runs f on the loop and waits for it. It fails, without running f, if the store has stopped.
func (l *loop) onLoop(f func()) error {
	done, ran := l.rt.NewSignal(), false
	queued := l.soon(func() {
		if ran = l.ctx.Err() == nil; ran {
			f()
		}
		done.Notify()
	})
	if queued {
		done.Wait(context.Background(), sched.Forever)
	}
	if !ran {
		return l.notServing().Error
	}
	return nil
}
