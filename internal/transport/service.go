package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

// Caller is the node as one connection sees it.
type Caller struct {
	// Handle serves a request and calls done once, with the request's id set. It never blocks.
	// It gives up the response: the memory of a page's rows is used again once they are sent.
	Handle func(req *pb.Request, done func(*pb.Response))
	// Refused, if set, is told of a request that found no memory, or of its head. Its sender is told that it had no
	// effect, so a copy of it that comes later must have none either. It never blocks.
	Refused func(*pb.Request)
	// Deliver takes a packet, and never blocks.
	Deliver func(*pb.Packet)
	// DeliverLarge takes a packet that had to be offered. It returns when the packet no longer takes up memory.
	DeliverLarge func(context.Context, *pb.Packet)
}

// ServiceConfig says whom a Service serves, and with what.
type ServiceConfig struct {
	Memory *Memory
	// Accept judges a greeting, which came from an address, with a TLS state or with nil. It must refuse any role but CLIENT to all but nodes.
	Accept func(net.Addr, *tls.ConnectionState, *pb.Greeting) (Caller, error)
	// Poller, if set, drives the connections in place of goroutines of their own.
	Poller *socket.Poller
}

// Service answers Pools.
type Service struct {
	ServiceConfig
	ctx   context.Context // ends at Close
	close context.CancelCauseFunc

	open sync.Map             // *conn to *habits
	pool atomic.Pointer[Pool] // see Share
}

// NewService returns a service with no connections.
func NewService(config ServiceConfig) *Service {
	s := &Service{ServiceConfig: config}
	s.ctx, s.close = context.WithCancelCause(context.Background())
	go s.sweep()
	return s
}

// Close resets every connection, and those that come later.
func (s *Service) Close() { s.close(errors.New("the node is stopping")) }

// Slot is a connection's place among those that a node has room for.
type Slot interface {
	// LoggedIn is told that the greeting has been accepted, and whether as a node's. Its error refuses the connection after all.
	LoggedIn(node bool) error
	// Leave is called once the connection has closed.
	Leave()
}

// Serve takes a connection whose Preface has been read, through secure unless that is nil. It returns after the
// handshake, for which the caller may have set a deadline.
func (s *Service) Serve(raw *net.TCPConn, secure *Secure, slot Slot) {
	var stream io.ReadWriter = raw
	var state *tls.ConnectionState
	if secure != nil {
		stream, state = secure, new(secure.ConnectionState())
	}
	var greeting *pb.Greeting
	var caller Caller
	err := welcome(stream, s.pool.Load(), func(g *pb.Greeting) (err error) {
		if _, known := pb.Greeting_Role_name[int32(g.Role)]; !known {
			return pb.Errorf(pb.Code_INVALID, "the node does not know the role %d", g.Role)
		}
		greeting = g
		if caller, err = s.Accept(raw.RemoteAddr(), state, g); err != nil {
			return err
		}
		return slot.LoggedIn(g.Role != pb.Greeting_CLIENT)
	})
	if err == nil && secure == nil {
		err = challenge(raw)
	}
	if err != nil || raw.SetDeadline(time.Time{}) != nil {
		_ = raw.Close()
		slot.Leave()
		return
	}

	var c *conn
	roundTrip := kernel.RoundTrip(raw)
	if greeting.Role == pb.Greeting_NEIGHBOUR {
		c = s.acceptLink(caller, greeting, roundTrip).conn
	} else {
		c = newSession(s.Memory, caller, greeting.Role == pb.Greeting_PEER).conn
	}
	if pool := s.pool.Load(); greeting.Credits {
		c.useCredits(roundTrip, greeting.Address, pool.gaugeFor(greeting.Role, pb.Greeting_NEIGHBOUR), pool.gaugeFor(greeting.Role, pb.Greeting_CLIENT))
	}
	s.watch(c, slot.Leave)
	c.start(raw, secure, socket.Options{Poller: s.Poller, Urgent: greeting.Role != pb.Greeting_CLIENT})
}

// watch keeps an eye on a connection, and calls closed when it ends.
func (s *Service) watch(c *conn, closed func()) {
	s.open.Store(c, new(habits))
	stop := context.AfterFunc(s.ctx, func() { c.close(context.Cause(s.ctx)) })
	context.AfterFunc(c.ctx, func() {
		stop()
		s.open.Delete(c)
		closed()
	})
}

// These are counted in sweeps, so that a pause of this process is not held against anyone.
const (
	// SweepEvery is how often a connection that holds memory is looked at.
	SweepEvery = 500 * time.Millisecond
	// A sender that holds room for a message may send nothing for stalledAfter, and only other things for withheldAfter.
	stalledAfter, withheldAfter = 2 * time.Second, 10 * time.Second
	// evictAfter is how long a caller may leave its responses untaken while memory for them is short.
	evictAfter = 5 * time.Second
	// goneAfter is how long a connection may be silent. Its other end would have closed it by then.
	goneAfter = 2 * idleAfter
)

var (
	errStalled    = errors.New("a message stopped arriving")
	errNotReading = errors.New("the caller is not taking its responses")
)

// habits is what the sweeps have seen of a connection.
type habits struct{ reads, writes, chunksIn, chunksOut Stillness }

// Stillness is for how long a count has stood still while it should have moved.
type Stillness struct {
	count uint64
	lasts time.Duration
}

// Look is called at each sweep, and returns for how long that has been.
func (s *Stillness) Look(count *atomic.Uint64, due bool) time.Duration {
	was := s.count
	if s.count, s.lasts = count.Load(), s.lasts+SweepEvery; s.count != was || !due {
		s.lasts = 0
	}
	return s.lasts
}

// sweep closes the connections that hold on to what others need.
func (s *Service) sweep() {
	for sched.Sleep(s.ctx, sched.Real, SweepEvery) {
		for c, h := range s.open.Range {
			if err := h.(*habits).look(c.(*conn), s.Memory); err != nil {
				c.(*conn).close(err)
			}
		}
	}
}

func (h *habits) look(c *conn, memory *Memory) error {
	unsent, awaited := c.unsent.Load(), c.in.awaited.Load() > 0
	silent, withheld := h.reads.Look(&c.reads, true), h.chunksIn.Look(&c.chunksIn, awaited)
	untaken := max(h.writes.Look(&c.writes, unsent > 0), h.chunksOut.Look(&c.chunksOut, c.backlog.Load() > unsent))
	switch {
	case silent >= goneAfter:
		return errIdle
	case Stalled(silent, withheld):
		return errStalled
	case c.answers != nil && memory.Hoarded(untaken):
		return errNotReading
	}
	return nil
}

// Stalled reports whether a sender has lost its room for a message, by how long it has sent nothing at all, and none of that.
func Stalled(silent, withheld time.Duration) bool {
	return min(silent, withheld) >= stalledAfter || withheld >= withheldAfter
}

// Hoarded reports whether a caller that has taken none of its responses for so long must lose them.
func (m *Memory) Hoarded(untaken time.Duration) bool {
	return untaken >= evictAfter && m.responses.used.Load() > m.responses.limit/2
}
