package server

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A request from etcd's clients or a browser does not say when it was sent, so the node dates it as it reads it.
// That is wrong if the node has been paused, for the bytes may have waited minutes for it. So a stall
// ends an epoch: the node refuses whatever comes on the connections of that epoch, and then closes them.
//
// A stall of the process shows at once, as a leap of the monotonic clock. One of the whole machine shows
// only as a leap of cluster time, and until the node hears of that, its tries carry dates from before the stall.

const (
	stallGap  = 5 * time.Second
	lookEvery = 250 * time.Millisecond
	// backlogTime is how long after a stall the connections being accepted may have waited through it.
	backlogTime = 250 * time.Millisecond
	// answerTime lets the calls that the stall interrupted give their own answers, before their connection closes.
	answerTime = time.Second
)

var errStalled = pb.Errorf(pb.Code_UNAVAILABLE, "the node was paused and cannot tell how old the request is, so it changed nothing")

// epoch is a stretch of time, such as one without a stall.
type epoch struct {
	began time.Time
	// closing ends once the epoch's connections should close.
	closing context.Context
	close   context.CancelFunc
}

func newEpoch(began time.Time) *epoch {
	e := &epoch{began: began}
	e.closing, e.close = context.WithCancel(context.Background())
	return e
}

// stalls watches the clocks for leaps.
type stalls struct {
	// clock reads cluster time, and ready says whether the node knows it yet.
	clock func() int64
	ready func() bool

	mu sync.Mutex
	// last is nil until the node is ready. It changes after the epochs do.
	last              atomic.Pointer[reading]
	current, previous atomic.Pointer[epoch]
}

// reading is both clocks at one moment.
type reading struct {
	cluster int64
	machine time.Time
}

func (s *stalls) read() reading { return reading{s.clock(), time.Now()} }

// since returns the time that has passed by whichever clock shows more.
func (r reading) since(earlier *reading) time.Duration {
	return max(time.Duration(r.cluster-earlier.cluster)*time.Microsecond, r.machine.Sub(earlier.machine))
}

func newStalls(clock func() int64, ready func() bool) *stalls {
	s := &stalls{clock: clock, ready: ready}
	s.current.Store(newEpoch(time.Time{}))
	return s
}

func (s *stalls) watch(ctx context.Context) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.look()
		}
	}
}

// look reads cluster time, after ending the epoch if there was a stall before that reading.
func (s *stalls) look() int64 {
	if last, now := s.last.Load(), s.read(); last != nil && now.since(last) < lookEvery {
		return now.cluster
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.last.Load()
	if last == nil && !s.ready() {
		return s.clock()
	}
	now := s.read()
	if last != nil && now.since(last) > stallGap {
		ended := s.current.Load()
		s.previous.Store(ended)
		s.current.Store(newEpoch(time.Now()))
		time.AfterFunc(answerTime, ended.close)
	}
	s.last.Store(&now)
	return now.cluster
}

// accept ties a new connection to its epoch.
func (s *stalls) accept(conn net.Conn) net.Conn {
	s.look()
	e := s.current.Load()
	if time.Since(e.began) < backlogTime {
		e = s.previous.Load()
	}
	return &datedConn{Conn: conn, stalls: s, epoch: e}
}

// datedConn is a connection whose requests can be dated.
type datedConn struct {
	net.Conn
	stalls *stalls
	epoch  *epoch

	// Only a connection that has been given to dateOf closes with its epoch.
	enrol    sync.Once
	withdraw func() bool
}

// datedAddr is how a request finds its connection, of which the servers show it only the addresses.
type datedAddr struct {
	net.Addr
	conn *datedConn
}

func (c *datedConn) LocalAddr() net.Addr { return datedAddr{c.Conn.LocalAddr(), c} }

func (c *datedConn) Close() error {
	if c.enrol.Do(func() {}); c.withdraw != nil {
		c.withdraw()
	}
	return c.Conn.Close()
}

// date returns the time by which callers date their changes.
func (f *front) date() int64 {
	if router := f.node.Router(); router != nil {
		return router.Date()
	}
	return 0
}

// dateOf returns the cluster time at which a request arrived on the connection with a local address, to within stallGap.
func dateOf(local net.Addr) (int64, error) {
	c := local.(datedAddr).conn
	c.enrol.Do(func() { c.withdraw = context.AfterFunc(c.epoch.closing, func() { _ = c.Conn.Close() }) })
	return c.date()
}

// date is dateOf for a caller that closes a stalled connection itself, once it has answered.
func (c *datedConn) date() (int64, error) {
	if now := c.stalls.look(); c.epoch == c.stalls.current.Load() {
		return now, nil
	}
	return 0, errStalled
}
