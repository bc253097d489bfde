package etcdapi

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/peer"
)

// A call does not say when it was sent, and the network can deliver it long after its caller has given up.
// But a client that gives up resets the call, and it answers pings in order with that. So if a call has not
// been reset when the answer to a ping has been read, its caller wanted it after that ping was sent.
// gRPC has no way to ask for a ping, so the connection puts its own between gRPC's frames.

// Accepted prepares a connection for the server. It goes above TLS. Once welcome ends, the client is told to make no more calls on it.
func Accepted(welcome context.Context, conn net.Conn) net.Conn {
	c := &acceptedConn{Conn: conn, welcome: welcome, in: frames{preface: clientPrefaceBytes}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	stop := context.AfterFunc(welcome, func() { c.insert(goAway) })
	context.AfterFunc(c.ctx, func() { stop() })
	return c
}

type acceptedConn struct {
	net.Conn
	welcome context.Context
	ctx     context.Context // ends when the connection is closed
	cancel  context.CancelFunc
	backlog atomic.Int64 // bytes of answers not yet sent
	// reads counts those that brought bytes, and dataOut the frames of answers that have left.
	reads, dataOut atomic.Uint64

	// These belong to Read. acked says that the last one brought the answer to the ping.
	in    frames
	acked bool

	writing sync.Mutex
	out     frames
	// due has the frames that wait for a place between gRPC's. It needs writing.
	due string

	// heard is the cluster time of the latest ping that has been answered.
	heard atomic.Int64
	mu    sync.Mutex
	// answered is set while a ping is under way, and asked is its cluster time.
	answered chan struct{}
	asked    int64
}

// acceptedAddr is how a call finds its connection, of which gRPC shows it only the address.
type acceptedAddr struct {
	net.Addr
	conn *acceptedConn
}

func connIn(ctx context.Context) *acceptedConn {
	from, _ := peer.FromContext(ctx)
	return from.Addr.(acceptedAddr).conn
}

func (c *acceptedConn) RemoteAddr() net.Addr { return acceptedAddr{c.Conn.RemoteAddr(), c} }

func (c *acceptedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// Read counts an answer only when gRPC comes back for more, for it has then acted on every reset before it.
func (c *acceptedConn) Read(buf []byte) (int, error) {
	if c.acked {
		c.acked = false
		c.takeAnswer()
	}
	n, err := c.Conn.Read(buf)
	c.reads.Add(1)
	for data := buf[:n]; len(data) > 0; {
		step, ended := c.in.next(data)
		data, c.acked = data[step:], c.acked || string(ended) == pingAck
	}
	return n, err
}

func (c *acceptedConn) takeAnswer() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answered != nil {
		c.heard.Store(c.asked)
		close(c.answered)
		c.answered = nil
	}
}

// ask has a ping sent, unless one is under way. The channel is closed once that one has been answered.
func (c *acceptedConn) ask(now int64) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answered == nil {
		c.answered, c.asked = make(chan struct{}), now
		go c.insert(ping)
	}
	return c.answered
}

// insert sends a frame in the first place where one may go.
func (c *acceptedConn) insert(frame string) {
	c.writing.Lock()
	c.due += frame
	c.writing.Unlock()
	_, _ = c.Write(nil) // gRPC meets any error too
}

func (c *acceptedConn) Write(data []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	for sent, passed := 0, 0; ; {
		if due := c.due; due != "" && c.out.between() {
			c.due = ""
			if n, err := c.Conn.Write(data[sent:passed]); err != nil {
				return sent + n, err
			}
			sent = passed
			if _, err := io.WriteString(c.Conn, due); err != nil {
				return sent, err
			}
		}
		if passed == len(data) {
			n, err := c.Conn.Write(data[sent:])
			return sent + n, err
		}
		step, ended := c.out.next(data[passed:])
		if passed += step; ended != nil && ended[3] == frameData {
			c.dataOut.Add(1)
		}
	}
}
