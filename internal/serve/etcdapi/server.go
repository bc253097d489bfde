package etcdapi

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/ebbkv/ebb/internal/transport"
)

const (
	// Fixed windows turn off gRPC's bandwidth estimate, which costs a ping for nearly every small message.
	streamWindow = 2 << 20
	connWindow   = 8 << 20
	ioBuffer     = 32 << 10
)

// NewServer returns a gRPC server on which to Register. Its connections must have passed through Accepted.
func NewServer(options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(proto.Name)}),
		experimental.BufferPool(transport.Buffers),
		grpc.StaticStreamWindowSize(streamWindow),
		grpc.StaticConnWindowSize(connWindow),
		grpc.ReadBufferSize(ioBuffer),
		grpc.WriteBufferSize(4 * ioBuffer),
		grpc.MaxRecvMsgSize(transport.MaxRequest),
		grpc.MaxConcurrentStreams(4096),
		grpc.MaxHeaderListSize(16 << 10),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: 4 * time.Minute, Time: time.Minute, Timeout: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	}, options...)...)
}

// codec is gRPC's own, but it also takes an answer that is already encoded.
type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	if encoded, ok := v.(mem.Buffer); ok {
		return mem.BufferSlice{encoded}, nil
	}
	return c.CodecV2.Marshal(v)
}

// Accepted prepares a connection for the server. It may go beneath TLS.
func Accepted(conn net.Conn) net.Conn {
	c := &acceptedConn{Conn: conn}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

type acceptedConn struct {
	net.Conn
	ctx     context.Context // ends when the connection is closed
	cancel  context.CancelFunc
	backlog atomic.Int64 // bytes of answers not yet sent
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
