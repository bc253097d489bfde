package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

const (
	// maxQueuedRequests is for each stripe. It also bounds a turn, so that heartbeats keep their pace under overload.
	maxQueuedRequests = 8192
	maxQueuedPackets  = 4096
	// busyAt is about ten milliseconds of work. With less the node idles whenever its disk is slow; with
	// more, each step of a commit waits longer with its locks held.
	busyAt = 1536
	// busyAfter is the same for requests that are still in their sockets. They hold nothing there, and the more that
	// one read of a socket brings, the less each costs.
	busyAfter = 40 * time.Millisecond
)

// mail is what has arrived for the loop, or for a stripe. Packets all go to the loop.
type mail struct {
	requests []*replica.Request
	packets  []arrival
	calls    []func()
}

func (m *mail) empty() {
	m.requests, m.packets, m.calls = emptied(m.requests), emptied(m.packets), emptied(m.calls)
}

// pressure is what the inboxes show of the node's load.
type pressure struct {
	refused atomic.Uint64
	busy    atomic.Bool
	// delay is the usual one of the last few turns.
	delay atomic.Int64
	// busyTurns belongs to the loop.
	busyTurns uint64
}

type inbox struct {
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

// takeMail comes before the turn takes its number and reads the clock: see beginTurn.
func (l *loop) takeMail(m *mail) {
	l.inbox.swap(m)
	for _, s := range l.stripes {
		s.inbox.swap(&s.mail)
	}
}

// noteBacklog looks at what a turn finds waiting for the CPU or the disk. Requests that wait for
// locks or for other nodes do not count: fewer requests for other keys would not help them.
func (l *loop) noteBacklog(m *mail) {
	all, most := 0, 0
	for _, s := range l.stripes {
		all, most = all+len(s.mail.requests), max(most, len(s.mail.requests))
	}
	busy := len(m.requests)+l.gets.waiting()+max(most, all/l.cores()) >= l.sizes.busyAt || l.runner.Backlog() >= busyAfter
	if l.pressure.busy.Load() != busy { // every answer reads it
		l.pressure.busy.Store(busy)
	}
	if busy {
		l.pressure.busyTurns++
	}
}

// Advise tells a caller whether to keep fewer requests in flight, and which of the node's neighbours are silent.
func (s *Store) Advise(resp *pb.Response) {
	resp.Busy = resp.Busy || s.loop.pressure.busy.Load()
	if silent := s.neighbours.news.Load(); silent != nil {
		resp.Silent = *silent
	}
}

// LeadsAny calls done with whether the node has the lease of any of some ranges. It never blocks, and nor must done.
func (s *Store) LeadsAny(ranges []uint64, done func(bool)) {
	leads := func(id uint64) (leased bool) {
		if r := s.loop.replicas.byID[id]; r != nil {
			_, leased = r.Group().Lease()
		}
		return leased
	}
	if len(ranges) == 0 || s.aside() || !s.loop.soon(func() { done(slices.ContainsFunc(ranges, leads)) }) {
		done(false)
	}
}

// Delay returns how long it has lately taken from when the loop had work to the end of the turn that did it.
func (s *Store) Delay() time.Duration { return time.Duration(s.loop.pressure.delay.Load()) }

// inboxes returns the loop's and the stripes'.
func (l *loop) inboxes() []*inbox {
	all := []*inbox{&l.inbox}
	for _, s := range l.stripes {
		all = append(all, &s.inbox)
	}
	return all
}

func (l *loop) setInboxes(open, closed bool) {
	for _, in := range l.inboxes() {
		in.mu.Lock()
		in.open, in.closed = open, closed
		in.mu.Unlock()
	}
}

// enqueue passes a request to the stripe, or to the loop if that must see it first, or refuses it.
func (s *stripe) enqueue(q *replica.Request) {
	l, in := s.loop, &s.inbox
	if q.Wide || l.lineFor(q) != nil {
		in = &l.inbox
	}
	// The later steps of a commit release locks, so shedding them would only add to the load.
	sheddable := !q.Meta && (q.GetGet() != nil || q.GetTxn() != nil || q.GetPage() != nil)
	in.mu.Lock()
	open, full := in.open && !l.aside(), sheddable && len(in.requests) >= maxQueuedRequests
	first := len(in.requests) == 0
	if full {
		l.pressure.refused.Add(1)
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
	in, a := &s.loop.inbox, s.loop.sortMessages(p)
	in.mu.Lock()
	if in.open && len(in.packets) < maxQueuedPackets {
		in.packets = append(in.packets, s.admitEntries(a))
	}
	in.mu.Unlock()
	s.loop.runner.Wake()
}

// later queues f for the loop's next turn, and reports whether there will be one.
func (l *loop) later(f func()) bool { return l.inbox.addCall(f) }

func (in *inbox) addCall(f func()) bool {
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

// tryOnLoop is onLoop for work that may fail.
func (l *loop) tryOnLoop(f func() error) (err error) {
	stopped := l.onLoop(func() { err = f() })
	return cmp.Or(stopped, err)
}
