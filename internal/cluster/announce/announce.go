// Package announce keeps a write's acknowledgement back until no later write can be stamped below it.
//
// A leader stamps a write only after it has heard the clocks of a quorum of its range (see package replica).
// So it is enough that every node but one has passed the timestamp, and that rests on no clock. In a cluster
// of three the write's own quorum has seen to it. In a larger one the node announces its time to the others,
// in rounds that all waiting writes share. Past a few nodes it has two hubs do that, of which one is enough.
//
// Two silent nodes may be a quorum that is taking writes out of earshot. Waiting for them would let any two
// machines stop the cluster. So their clocks are presumed to have run on, and the write waits out a margin: see margin.go.
package announce

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// A cluster of up to needless nodes makes no announcements, and one of up to direct has no hubs.
	needless, direct = 3, 5
	hubs             = 2
	// roundShare is the least time between a hub's rounds, for each node. It leaves the hub time for other work.
	roundShare = 50 * time.Microsecond
	// lookEvery is how often the silent are looked at while writes wait.
	lookEvery = 2 * time.Millisecond
)

// Config is what an Announcer needs of its node.
type Config struct {
	Runtime sched.Runtime
	Clock   *hlc.Clock
	Self    uint32
	// Nodes returns every node that has ever joined, in the order of their ids.
	Nodes func() []*pb.Node
	// Call sends a request to a node once.
	Call func(ctx context.Context, node uint32, req *pb.Request) (*pb.Response, error)
	// InForce reports whether announcements may be made.
	InForce func() bool
}

// Announcer is safe for concurrent use.
type Announcer struct {
	cfg     Config
	wake    sched.Signal
	started time.Duration
	// heard is the last node to have sent a packet.
	heard atomic.Uint32

	mu      sync.Mutex
	stopped bool
	// own waits for the nodes themselves, and delegated for hubs.
	own, delegated audience
	// shared is the latest physical time that every node but one is known to have reached, or 0.
	shared int64
	// neighbour is told while no hub answers, since it knows whether this node has made its side leap.
	neighbour *peer
}

// audience is the nodes that are told in one way, and the answers that wait for them.
type audience struct {
	onward   bool
	patience time.Duration
	peers    map[uint32]*peer
	// passed is a timestamp below which nothing that begins from now on is stamped.
	passed  int64
	waiting []waiter
	// silence is that of all the peers together.
	silence
}

type waiter struct {
	at   int64
	done func(passed int64, err error)
}

var errStopping = pb.Errorf(pb.Code_INTERRUPTED, "the node is stopping")

// New returns an announcer. It lets nothing go until Run is called.
func New(cfg Config) *Announcer {
	return &Announcer{
		cfg: cfg, wake: cfg.Runtime.NewSignal(), started: cfg.Runtime.Mono(),
		own:       audience{patience: nodePatience, peers: map[uint32]*peer{}},
		delegated: audience{patience: hubPatience, peers: map[uint32]*peer{}, onward: true},
	}
}

// After calls done, perhaps inline, once every write that has yet to begin will be stamped above a committed
// write's timestamp, or with an error if the node stops first. Neither may block.
func (a *Announcer) After(at int64, done func(passed int64, err error)) {
	switch size, _ := a.place(); {
	case size <= needless:
		done(at, nil)
	case size <= direct:
		a.await(&a.own, waiter{at, done})
	default:
		a.await(&a.delegated, waiter{at, done})
	}
}

// Announces reports whether the cluster is large enough for announcements.
func (a *Announcer) Announces() bool {
	size, _ := a.place()
	return size > needless
}

// Hear notes that a packet has come from a node.
func (a *Announcer) Hear(node uint32) { a.heard.Store(node) }

// place returns the size of the cluster, counted up to just past direct, and whether this node tells the others itself.
func (a *Announcer) place() (size int, tells bool) {
	for _, n := range a.cfg.Nodes() {
		if n.Gone() {
			continue
		}
		tells = tells || size < hubs && n.Id == a.cfg.Self
		if size++; size > direct {
			return size, tells
		}
	}
	return size, size > needless
}

// Answer serves another node's announcement. It never blocks.
func (a *Announcer) Answer(req *pb.Announce, reply func(*pb.Response)) {
	a.cfg.Clock.Lift(req.GetPhysical())
	a.cfg.Clock.Forward(req.GetAt())
	a.mu.Lock()
	a.shared = max(a.shared, req.GetShared())
	a.mu.Unlock()
	answer := func(passed int64, err error) {
		if err != nil {
			reply(pb.Failure(err))
			return
		}
		a.mu.Lock()
		leaps := a.leaps()
		a.mu.Unlock()
		reply(&pb.Response{At: passed, Result: &pb.Response_Leaps{Leaps: leaps}})
	}
	if req.GetOnward() {
		a.await(&a.own, waiter{req.At, answer})
	} else {
		answer(a.cfg.Clock.Now(), nil)
	}
}

func (a *Announcer) await(to *audience, w waiter) {
	a.cfg.Clock.Forward(w.at)
	a.mu.Lock()
	passed, stopped := to.passed, a.stopped
	if w.at > passed && !stopped {
		to.waiting = append(to.waiting, w)
	}
	a.mu.Unlock()
	switch {
	case w.at <= passed:
		w.done(passed, nil)
	case stopped:
		w.done(0, errStopping)
	default:
		a.wake.Notify()
	}
}

// Run makes the announcements until ctx ends.
func (a *Announcer) Run(ctx context.Context) {
	calls := sched.NewGroup(a.cfg.Runtime)
	calls.Go(func() { a.settleLeaps(ctx) })
	for wait := sched.Forever; ctx.Err() == nil; {
		a.wake.Wait(ctx, wait)
		wait = sched.Forever
		for _, to := range []*audience{&a.own, &a.delegated} {
			r := a.review(to)
			for _, p := range r.due {
				calls.Go(func() { a.tell(ctx, to, p) })
			}
			for _, w := range r.released {
				w.done(r.passed, nil)
			}
			wait = min(wait, r.wait)
		}
	}
	a.mu.Lock()
	left := slices.Concat(a.own.waiting, a.delegated.waiting)
	a.stopped, a.own.waiting, a.delegated.waiting = true, nil, nil
	a.mu.Unlock()
	for _, w := range left {
		w.done(0, errStopping)
	}
	calls.Wait()
}

// round is what there is to do for an audience.
type round struct {
	due      []*peer
	released []waiter
	passed   int64
	wait     time.Duration
}

func (a *Announcer) review(to *audience) round {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(to.waiting) == 0 {
		return round{wait: sched.Forever}
	}
	now, physical := a.cfg.Runtime.Mono(), a.cfg.Clock.Read()
	hear := a.hearNodes
	if to.onward {
		hear = a.hearHubs
	}
	peers, passed := hear(now, physical)
	to.passed = max(to.passed, min(passed, a.cfg.Clock.Now()))

	r, wanted := round{passed: to.passed, wait: sched.Forever}, int64(0)
	to.waiting = slices.DeleteFunc(to.waiting, func(w waiter) bool {
		if wanted = max(wanted, w.at); w.at <= to.passed {
			r.released = append(r.released, w)
		}
		return w.at <= to.passed
	})
	if len(to.waiting) == 0 {
		return r
	}
	r.wait = lookEvery
	for _, p := range peers {
		switch {
		case p.busy || p.passed >= wanted:
		case now < p.next:
			r.wait = min(r.wait, p.next-now)
		default:
			if p.busy, p.next = true, now; !to.onward && len(peers) >= direct {
				p.next += time.Duration(len(peers)) * roundShare
			}
			p.begin(now)
			to.begin(now)
			r.due = append(r.due, p)
		}
	}
	return r
}

// hearNodes returns the other nodes, and what all but one of them have passed.
func (a *Announcer) hearNodes(now time.Duration, physical int64) (peers []*peer, passed int64) {
	for _, n := range a.cfg.Nodes() {
		if !n.Gone() && n.Id != a.cfg.Self {
			peers = append(peers, a.own.peer(n.Id))
		}
	}
	if len(peers) < 2 {
		return peers, math.MaxInt64
	}
	if len(peers) >= needless {
		a.shared = max(a.shared, secondLowest(peers, func(p *peer) int64 { return p.told }))
	}
	margin := sync.OnceValue(func() time.Duration { return a.margin(now, physical, peers) })
	return peers, secondLowest(peers, func(p *peer) int64 {
		if p.silent(now, a.own.patience) {
			return max(p.passed, physical-(margin()+p.behind).Microseconds())
		}
		return p.passed
	})
}

func secondLowest(peers []*peer, value func(*peer) int64) int64 {
	lowest, second := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, p := range peers {
		v := value(p)
		lowest, second = min(lowest, v), min(second, max(lowest, v))
	}
	return second
}

// hearHubs returns the hubs, with the silent nodes that would be hubs in their place, and the best of their answers.
// Every node goes by the order of the ids, so that all share the same rounds.
func (a *Announcer) hearHubs(now time.Duration, physical int64) (peers []*peer, passed int64) {
	to, found := &a.delegated, 0
	for _, n := range a.cfg.Nodes() {
		if n.Gone() {
			continue
		}
		p := to.peer(n.Id)
		if peers, passed = append(peers, p), max(passed, p.passed); !p.silent(now, to.patience) {
			if found++; found == hubs {
				break
			}
		}
	}
	if !to.silent(now, nodePatience) {
		a.neighbour = nil
		return peers, passed
	}
	if heard := a.heard.Load(); a.neighbour == nil || a.neighbour.id != heard && a.neighbour.silent(now, nodePatience) {
		a.neighbour = &peer{id: heard, neighbour: true}
	}
	if a.neighbour.id != 0 {
		peers = append(peers, a.neighbour)
	}
	if to.silent(now, to.patience) {
		presumed := func(leapt time.Duration) int64 { return physical - (leapt + longestMargin).Microseconds() }
		passed = max(passed, presumed(longestLeap), min(a.neighbour.passed, presumed(a.leapt(now, []*peer{a.neighbour}))))
	}
	return peers, passed
}

func (to *audience) peer(id uint32) *peer {
	if to.peers[id] == nil {
		to.peers[id] = &peer{id: id}
	}
	return to.peers[id]
}

// tell announces the present time, which also serves the writes that are still replicating.
func (a *Announcer) tell(ctx context.Context, to *audience, p *peer) {
	rt, clock := a.cfg.Runtime, a.cfg.Clock
	ctx, cancel := rt.WithTimeout(ctx, callTimeout)
	defer cancel()
	a.mu.Lock()
	sent, news := rt.Mono(), &pb.Announce{At: clock.Now(), Physical: clock.Physical(), Onward: to.onward && !p.neighbour, Shared: a.shared}
	a.mu.Unlock()
	resp, err := a.cfg.Call(ctx, p.id, &pb.Request{Op: &pb.Request_Announce{Announce: news}})

	a.mu.Lock()
	now := rt.Mono()
	if p.busy = false; err != nil {
		p.next = now + min(now-p.since, longestPause)/2 + lookEvery
	} else {
		if p.passed, p.since = max(p.passed, resp.At), 0; !p.neighbour {
			to.since = 0
		}
		p.told, p.leaps, a.shared = news.Physical, resp.GetLeaps(), max(a.shared, resp.GetLeaps().GetShared())
		if !to.onward { // a hub's answer takes as long as its slowest nodes
			p.roundTrip = min(now-sent, longestRoundTrip)
			p.behind = min(max(time.Duration(clock.Read()-p.leaps.GetPhysical())*time.Microsecond, 0), p.roundTrip)
		}
	}
	a.mu.Unlock()
	a.wake.Notify()
}
