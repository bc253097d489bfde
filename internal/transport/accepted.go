package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	grpcpeer "google.golang.org/grpc/peer"
)

// Accepted prepares a server's connection for a Service. It goes beneath any TLS.
func Accepted(conn net.Conn) net.Conn {
	c := &acceptedConn{Conn: quiet(conn), ackDue: newSignal(), acked: now()}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

type acceptedConn struct {
	net.Conn
	ctx    context.Context // ends when the connection is closed
	cancel context.CancelFunc
	// ackDue says that bytes have come which deserve an ack. Whole packets cannot say it: one
	// may take longer to arrive than its sender would wait.
	ackDue  signal
	acked   time.Duration
	reads   atomic.Uint64
	backlog atomic.Int64 // bytes of Calls' responses not yet sent
}

// acceptedAddr is how a stream finds its connection, of which gRPC shows it only the address.
type acceptedAddr struct {
	net.Addr
	conn *acceptedConn
}

func connOf(stream grpc.ServerStream) *acceptedConn { return connIn(stream.Context()) }

func connIn(ctx context.Context) *acceptedConn {
	from, _ := grpcpeer.FromContext(ctx)
	return from.Addr.(acceptedAddr).conn
}

func (c *acceptedConn) RemoteAddr() net.Addr { return acceptedAddr{c.Conn.RemoteAddr(), c} }

func (c *acceptedConn) Read(buf []byte) (int, error) {
	n, err := c.Conn.Read(buf)
	c.reads.Add(1)
	if at := now(); at-c.acked >= ackEvery {
		c.acked = at
		c.ackDue.notify()
	}
	return n, err
}

func (c *acceptedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
