package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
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
	// Accept judges a greeting, which came with a TLS state or with nil. It must refuse any role but CLIENT to all but nodes.
	Accept func(*tls.ConnectionState, *pb.Greeting) (Caller, error)
	// Poller, if set, drives the connections in place of goroutines of their own.
	Poller *socket.Poller
}

// Service answers Pools.
type Service struct {
	ServiceConfig
	ctx   context.Context // ends at Close
	close context.CancelCauseFunc

	mu   sync.Mutex
	open map[*conn]*habits
	pool *Pool // see Share
}

// NewService returns a service with no connections.
func NewService(config ServiceConfig) *Service {
	s := &Service{ServiceConfig: config, open: map[*conn]*habits{}}
	s.ctx, s.close = context.WithCancelCause(context.Background())
	go s.sweep()
	return s
}

// Close resets every connection, and those that come later.
func (s *Service) Close() { s.close(errors.New("the node is stopping")) }

// Serve takes a connection whose Preface has been read, through secure unless that is nil. It returns after the
// handshake, for which the caller may have set a deadline. It calls closed once the connection has closed.
func (s *Service) Serve(raw *net.TCPConn, secure *Secure, closed func()) {
	var stream io.ReadWriter = raw
	var state *tls.ConnectionState
	if secure != nil {
		stream, state = secure, new(secure.ConnectionState())
	}
	var greeting *pb.Greeting
	var caller Caller
	err := welcome(stream, func(g *pb.Greeting) (err error) {
		if _, known := pb.Greeting_Role_name[int32(g.Role)]; !known {
			return pb.Errorf(pb.Code_INVALID, "the node does not know the role %d", g.Role)
		}
		greeting = g
		caller, err = s.Accept(state, g)
		return err
	})
	if err == nil && secure == nil {
		err = challenge(raw)
	}
	if err != nil || raw.SetDeadline(time.Time{}) != nil {
		_ = raw.Close()
		closed()
		return
	}

	var c *conn
	if greeting.Role == pb.Greeting_NEIGHBOUR {
		c = s.acceptLink(caller, greeting).conn
	} else {
		c = newSession(s.Memory, caller, greeting.Role == pb.Greeting_PEER).conn
	}
	s.watch(c, closed)
	c.start(raw, secure, socket.Options{Poller: s.Poller, Urgent: greeting.Role != pb.Greeting_CLIENT})
}

// watch keeps an eye on a connection, and calls closed when it ends.
func (s *Service) watch(c *conn, closed func()) {
	s.mu.Lock()
	s.open[c] = new(habits)
	s.mu.Unlock()
	stop := context.AfterFunc(s.ctx, func() { c.close(context.Cause(s.ctx)) })
	context.AfterFunc(c.ctx, func() {
		stop()
		s.mu.Lock()
		delete(s.open, c)
		s.mu.Unlock()
		closed()
	})
}

// These are counted in sweeps, so that a pause of this process is not held against anyone.
const (
	sweepEvery = 500 * time.Millisecond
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
type habits struct{ reads, writes, chunksIn, chunksOut stillness }

// stillness is for how long a count has stood still while it should have moved.
type stillness struct {
	count uint64
	lasts time.Duration
}

func (s *stillness) look(count *atomic.Uint64, due bool) time.Duration {
	was := s.count
	if s.count, s.lasts = count.Load(), s.lasts+sweepEvery; s.count != was || !due {
		s.lasts = 0
	}
	return s.lasts
}

// sweep closes the connections that hold on to what others need.
func (s *Service) sweep() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(sweepEvery):
		}
		short := s.Memory.responses.used.Load() > s.Memory.responses.limit/2
		s.mu.Lock()
		open := maps.Clone(s.open)
		s.mu.Unlock()
		for c, h := range open {
			if err := h.look(c, short); err != nil {
				c.close(err)
			}
		}
	}
}

func (h *habits) look(c *conn, memoryIsShort bool) error {
	unsent, awaited := c.unsent.Load(), c.in.awaited.Load() > 0
	silent, withheld := h.reads.look(&c.reads, true), h.chunksIn.look(&c.chunksIn, awaited)
	untaken := max(h.writes.look(&c.writes, unsent > 0), h.chunksOut.look(&c.chunksOut, c.backlog.Load() > unsent))
	switch {
	case silent >= goneAfter:
		return errIdle
	case min(silent, withheld) >= stalledAfter || withheld >= withheldAfter:
		return errStalled
	case untaken >= evictAfter && memoryIsShort && c.answers != nil:
		return errNotReading
	}
	return nil
}
