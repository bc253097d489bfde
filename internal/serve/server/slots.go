package server

import (
	"container/list"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/serve/polledhttp"
)

// A node has room for so many connections. Those that have not logged in, the strangers, have a small part of it,
// and each gives way to a newcomer in time. Users cannot fill the rest, so there is always room for a neighbour.

const (
	// strangerBytes is about the most that a stranger's connection holds.
	strangerBytes = 128 << 10
	// parkedBytes is the same for one that is parked, which it may be only until it has sent quietBytes in all.
	parkedBytes, quietBytes = 32 << 10, 8 << 10
	// An etcd client that has logged in holds about 45 KiB however idle it is. Such clients get a third of the node's memory,
	// which is one slot for each rpcShare of the memory for requests.
	rpcShare = 16 << 10
	// A Go client's connection holds about 10 KiB. There is a slot for each slotShare of the memory for requests, so they may
	// take a sixth of the node's, but never fewer than leastSlots.
	slotShare, leastSlots = 8 << 10, 8192
	// strangerGrace is how long a stranger keeps its slot against others from its own address. Without it, no
	// handshake would ever finish when more clients connect at once than there are slots for.
	strangerGrace = time.Second
	// maxLogins is how many of etcd's logins a stranger may begin on one connection.
	maxLogins = 8
)

var (
	errPortFull = pb.Errorf(pb.Code_UNREACHABLE, "the node has no room for another client's connection")
	errEvicted  = pb.Errorf(pb.Code_UNREACHABLE, "the connection took too long to log in")
)

// slots shares out the room for connections.
type slots struct {
	limit, strangerLimit, parkedLimit, userLimit, rpcLimit int
	// partingTime is how long an etcd client that is turned away has to read that, before a reset might overtake it.
	partingTime time.Duration

	mu               sync.Mutex
	taken, strangers int
	// rpcs counts the etcd clients that have logged in.
	rpcs int
	// waiting has the strangers' slots by their address, oldest first.
	waiting map[netip.Addr]*list.List
	// parked has the slots of idle etcd clients, oldest first. They are taken, but do not count as strangers'.
	parked list.List
	// greeted has the slots of the etcd clients that have yet to log in. It is empty while there is no room for them to.
	greeted map[*slot]struct{}
}

// newSlots returns slots for a node that may have so many connections, and has so much memory for requests.
func newSlots(connections int, memory int64) *slots {
	connections = min(connections, max(leastSlots, int(memory/slotShare)))
	return &slots{
		limit: connections, strangerLimit: min(connections/4, int(memory/strangerBytes)), userLimit: connections - connections/16,
		parkedLimit: int(memory / parkedBytes), rpcLimit: int(memory / rpcShare), waiting: map[netip.Addr]*list.List{},
		greeted: map[*slot]struct{}{}, partingTime: time.Second,
	}
}

// slot is one connection's. It implements transport.Slot.
type slot struct {
	slots *slots
	conn  io.Closer
	// successor has the socket once conn has given it up.
	successor atomic.Pointer[polledhttp.Conn]
	from      netip.Addr
	since     time.Time
	// known is set once the connection has logged in, and logins counts its attempts until then.
	known  atomic.Bool
	logins atomic.Int32
	// received counts the bytes that have come until then.
	received atomic.Int64
	// hope is set for an etcd client that has been greeted. It ends if the last slot goes before that has logged in.
	hope     context.Context
	turnAway context.CancelFunc

	// The lock of slots guards these. place is nil unless it is a stranger's, and parking unless it is parked.
	place, parking *list.Element
	left, rpc      bool
}

// Abandoned implements transport.Abandonable.
func (c *sortedConn) Abandoned() bool {
	raw, err := slotOf(c.LocalAddr()).conn.(*net.TCPConn).SyscallConn()
	return err != nil || kernel.HungUp(raw)
}

func (s *slots) open() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taken
}

// take gives a new connection a slot, as a stranger, or returns nil. It may close another stranger's.
func (s *slots) take(conn io.Closer, from netip.Addr) *slot {
	t := &slot{slots: s, conn: conn, from: from}
	s.mu.Lock()
	if !t.assignAndUnlock() {
		return nil
	}
	return t
}

// assignAndUnlock gives a stranger's slot to a connection that has none, if there is one to be had.
func (t *slot) assignAndUnlock() bool {
	s, from := t.slots, t.from
	if s.taken >= s.limit || s.strangers >= s.strangerLimit {
		victim := s.victimOf(from)
		if victim == nil {
			t.left = true
			s.mu.Unlock()
			return false
		}
		victim.free()
		defer func() { victim.hangUp() }()
	}
	defer s.mu.Unlock()
	if s.waiting[from] == nil {
		s.waiting[from] = list.New()
	}
	t.place, t.since = s.waiting[from].PushBack(t), time.Now()
	s.taken, s.strangers = s.taken+1, s.strangers+1
	return true
}

// park frees a stranger's slot for others, if those are growing scarce and the connection has sent little.
func (t *slot) park() bool {
	s := t.slots
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.place == nil || s.strangers <= s.strangerLimit/4 || s.parked.Len() >= s.parkedLimit || t.received.Load() > quietBytes {
		return false
	}
	t.stopWaiting()
	t.parking = s.parked.PushBack(t)
	return true
}

// wake makes a parked connection a stranger again, and reports whether it still has a slot.
func (t *slot) wake() bool {
	t.slots.mu.Lock()
	if t.parking == nil {
		defer t.slots.mu.Unlock()
		return !t.left
	}
	t.stopWaiting()
	t.slots.taken--
	return t.assignAndUnlock()
}

// receive counts bytes that have come, and reports whether the connection may go on.
func (t *slot) receive(n int) bool {
	return t.known.Load() || t.received.Add(int64(n)) <= quietBytes || t.wake()
}

// victimOf returns the stranger that must give way to a newcomer: the oldest from the address that has the most.
// If it is only the port that is full, the parked go first.
func (s *slots) victimOf(newcomer netip.Addr) *slot {
	if s.strangers < s.strangerLimit && s.parked.Len() > 0 {
		return s.parked.Front().Value.(*slot)
	}
	var victim *slot
	most, own := 0, 0
	for from, waiting := range s.waiting {
		oldest := waiting.Front().Value.(*slot)
		if n := waiting.Len(); n > most || n == most && oldest.since.Before(victim.since) {
			victim, most = oldest, n
		}
		if from == newcomer {
			own = waiting.Len()
		}
	}
	if victim == nil || most <= own+1 && time.Since(victim.since) < strangerGrace {
		return nil
	}
	return victim
}

// greet refuses an etcd client that could not log in. One that is greeted takes the node for a good one, and would lose a call there.
func (t *slot) greet() error {
	s := t.slots
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case t.left:
		return errEvicted
	case s.fullForRPCs():
		return errPortFull
	}
	s.greeted[t] = struct{}{}
	t.hope, t.turnAway = context.WithCancel(context.Background())
	return nil
}

func (s *slots) fullForUsers() bool { return s.taken-s.strangers-s.parked.Len() >= s.userLimit }

func (s *slots) fullForRPCs() bool { return s.fullForUsers() || s.rpcs >= s.rpcLimit }

func (t *slot) LoggedIn(node bool) error { return t.logIn(node, false) }

// rpcLoggedIn is LoggedIn for an etcd client.
func (t *slot) rpcLoggedIn() error { return t.logIn(false, true) }

func (t *slot) logIn(node, rpc bool) error {
	if t.known.Load() {
		return nil
	}
	s := t.slots
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case t.left:
		return errEvicted
	case t.place != nil && !node && s.fullForUsers():
		return errPortFull
	case rpc && !t.rpc && s.rpcs >= s.rpcLimit:
		return errPortFull
	case rpc && !t.rpc:
		t.rpc, s.rpcs = true, s.rpcs+1
	}
	t.stopWaiting()
	t.known.Store(true)
	if delete(s.greeted, t); s.fullForRPCs() {
		for other := range s.greeted {
			other.free()
			other.turnAway()
			time.AfterFunc(s.partingTime, func() { _ = other.conn.Close() })
		}
	}
	return nil
}

// mayTryLogin counts an attempt to log in, and reports whether the connection has had few enough.
func (t *slot) mayTryLogin() bool { return t.known.Load() || t.logins.Add(1) <= maxLogins }

// hangUp closes the connection.
func (t *slot) hangUp() {
	_ = t.conn.Close()
	if c := t.successor.Load(); c != nil {
		_ = c.Close()
	}
}

// handOver notes who has taken the socket.
func (t *slot) handOver(c *polledhttp.Conn) {
	t.successor.Store(c)
	t.slots.mu.Lock()
	defer t.slots.mu.Unlock()
	if t.left {
		_ = c.Close()
	}
}

func (t *slot) Leave() {
	t.slots.mu.Lock()
	defer t.slots.mu.Unlock()
	t.free()
}

func (t *slot) free() {
	delete(t.slots.greeted, t)
	if !t.left {
		t.stopWaiting()
		t.left = true
		if t.slots.taken--; t.rpc {
			t.slots.rpcs--
		}
	}
}

func (t *slot) stopWaiting() {
	if t.parking != nil {
		t.slots.parked.Remove(t.parking)
		t.parking = nil
	}
	if s := t.slots; t.place != nil {
		if s.waiting[t.from].Remove(t.place); s.waiting[t.from].Len() == 0 {
			delete(s.waiting, t.from)
		}
		t.place = nil
		s.strangers--
	}
}
