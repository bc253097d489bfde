package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// Fixed windows turn off gRPC's bandwidth estimate, which costs a ping for nearly every small message.
	streamWindow = 2 << 20
	connWindow   = 8 << 20
	ioBuffer     = 32 << 10

	// The kernel repeats a lost SYN only after a second, then two, then four. Starting afresh
	// this often finds a healed network sooner.
	synEvery       = 300 * time.Millisecond
	connectTimeout = 3 * time.Second
)

// TokenHeader is the request metadata that carries a user's token. etcd's clients use the same.
const TokenHeader = "token"

// nodeHeader tells a node's streams from a client's where there are no certificates to do it.
const nodeHeader = "ebb-node"

// link is a connection with one stream on it, which the node has accepted.
type link struct {
	stream grpc.ClientStream
	ctx    context.Context // carries the token; its end closes the connection
	cancel context.CancelCauseFunc
	// reads counts arrivals of bytes, so that a long message on a slow network is not taken for silence.
	reads atomic.Uint64
	setup time.Duration // how long the node took to accept the stream
}

// connect dials an address, opens a stream, and waits for the node's greeting.
func (p *Pool) connect(address, method string) (*link, *pb.Error) {
	l := new(link)
	l.ctx, l.cancel = context.WithCancelCause(withVersions(p.ctx))
	if p.config.TLS != nil && p.config.Token != "" {
		l.ctx = metadata.AppendToOutgoingContext(l.ctx, TokenHeader, p.config.Token)
	}
	if p.config.Node {
		l.ctx = metadata.AppendToOutgoingContext(l.ctx, nodeHeader, "1")
	}
	timeout := time.AfterFunc(connectTimeout, func() { l.cancel(errSilent) })
	defer timeout.Stop()
	if err := p.open(l, address, method); err != nil {
		l.cancel(err)
		return nil, p.refusal(address, context.Cause(l.ctx))
	}
	return l, nil
}

func (p *Pool) open(l *link, address, method string) error {
	conn, err := p.dial(l, address)
	if err != nil {
		return err
	}
	// gRPC gets this one connection. Replacing it is left to the link's owner.
	var used atomic.Bool
	client, err := l.newClient(address, func(context.Context, string) (net.Conn, error) {
		if used.Swap(true) {
			return nil, net.ErrClosed
		}
		return conn, nil
	})
	if err != nil {
		return err
	}
	began := now()
	if l.stream, err = client.NewStream(l.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method); err != nil {
		return err
	}
	if err = l.stream.RecvMsg(new(pb.Responses)); err != nil {
		return err
	}
	l.setup = now() - began
	return meetNode(l.stream)
}

// refusal explains why nothing could be sent to an address.
func (p *Pool) refusal(address string, err error) *pb.Error {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, plain := errors.AsType[tls.RecordHeaderError](err)
	if plain {
		err = errors.New("it does not use TLS")
	}
	s := status.Convert(err)
	// To a node, a stranger at a peer's address is only an absent peer.
	if !p.config.Node && (untrusted || plain || s.Code() == codes.Unauthenticated) {
		return pb.Errorf(pb.Code_UNAUTHENTICATED, "%s: %s", address, s.Message())
	}
	if !p.config.Node && errors.Is(err, errOtherBuild) {
		return pb.Errorf(pb.Code_INVALID, "%s: %v", address, err)
	}
	return pb.Errorf(pb.Code_UNREACHABLE, "cannot reach %s: %s", address, s.Message())
}

// newClient returns a gRPC client that lives as long as the link. The dialer does the TLS.
func (l *link) newClient(address string, dialer func(context.Context, string) (net.Conn, error)) (*grpc.ClientConn, error) {
	client, err := grpc.NewClient("passthrough:///"+NodeName,
		grpc.WithContextDialer(dialer),
		grpc.WithAuthority(address),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: redialAfter, Multiplier: 2, MaxDelay: synEvery},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithIdleTimeout(idleAfter),
		grpc.WithDisableRetry(),
		grpc.WithDisableServiceConfig(),
		grpc.WithStaticStreamWindowSize(streamWindow),
		grpc.WithStaticConnWindowSize(connWindow),
		grpc.WithReadBufferSize(ioBuffer),
		grpc.WithWriteBufferSize(4*ioBuffer), // pooled, and held only while writing
		experimental.WithBufferPool(buffers),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
	if err == nil {
		context.AfterFunc(l.ctx, func() { _ = client.Close() })
	}
	return client, err
}

// secondClient returns a link's other connection, which is for long messages and is made on first use.
func (p *Pool) secondClient(l *link, address string) func() (*grpc.ClientConn, error) {
	return sync.OnceValues(func() (*grpc.ClientConn, error) {
		return l.newClient(address, func(context.Context, string) (net.Conn, error) { return p.dial(l, address) })
	})
}

// dial makes a connection that counts towards the link's reads and ends with it.
func (p *Pool) dial(l *link, address string) (net.Conn, error) {
	conn, err := p.dialPlain(l, address)
	if err != nil || p.config.TLS == nil {
		return conn, err
	}
	if !p.config.Node {
		return p.secure(l.ctx, conn)
	}
	patience := synEvery
	if _, narrow := p.narrow.Load(address); narrow {
		patience = 0
	}
	secure, winner, err := firstOf(l.ctx, 2, patience, func(ctx context.Context, attempt int) (net.Conn, error) {
		if attempt == 0 {
			return p.secure(ctx, conn)
		}
		secure, err := p.secureInLockstep(ctx, l, address)
		if err != nil {
			<-ctx.Done() // the ordinary handshake gives the better reason
		}
		return secure, err
	})
	if err == nil && winner > 0 {
		p.narrow.Store(address, true)
	} else {
		p.narrow.Delete(address)
	}
	return secure, err
}

func (p *Pool) dialPlain(l *link, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	if p.config.Source != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: p.config.Source}
	}
	raw, _, err := firstOf(l.ctx, math.MaxInt, synEvery, func(ctx context.Context, _ int) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	})
	if err != nil {
		return nil, err
	}
	conn := &linkConn{Conn: raw, reads: &l.reads}
	if p.config.Node {
		conn.Conn = quiet(raw)
	}
	conn.release = context.AfterFunc(l.ctx, func() {
		// Drop what is unsent, so that it cannot arrive long after its calls have failed.
		_ = raw.(*net.TCPConn).SetLinger(0)
		_ = raw.Close()
	})
	return conn, nil
}

// secure does the TLS handshake. If that fails it closes conn.
func (p *Pool) secure(ctx context.Context, conn net.Conn) (net.Conn, error) {
	config := p.config.TLS.Clone()
	config.NextProtos = []string{"h2"}
	if config.ServerName == "" {
		config.ServerName = NodeName
	}
	secure := tls.Client(conn, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return secure, nil
}

func (p *Pool) secureInLockstep(ctx context.Context, l *link, address string) (net.Conn, error) {
	conn, err := p.dialPlain(l, address)
	if err != nil {
		return nil, err
	}
	steps := &Lockstep{Conn: conn}
	defer steps.End()
	_, _ = io.WriteString(conn, LockstepPreface) // the handshake reports a broken connection
	return p.secure(ctx, steps)
}

// firstOf starts up to limit attempts, one after each pause, and returns the outcome and number of whichever ends first.
func firstOf(ctx context.Context, limit int, pause time.Duration, attempt func(context.Context, int) (net.Conn, error)) (net.Conn, int, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	type outcome struct {
		conn   net.Conn
		number int
		err    error
	}
	first := make(chan outcome)
	for number := 0; ; number++ {
		go func() {
			conn, err := attempt(ctx, number)
			select {
			case first <- outcome{conn, number, err}:
			case <-ctx.Done():
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
		var next <-chan time.Time
		if number+1 < limit {
			next = time.After(pause)
		}
		select {
		case o := <-first:
			return o.conn, o.number, o.err
		case <-ctx.Done():
			return nil, 0, errSilent
		case <-next:
		}
	}
}

type linkConn struct {
	net.Conn
	reads   *atomic.Uint64
	release func() bool
}

func (c *linkConn) Read(buf []byte) (int, error) {
	n, err := c.Conn.Read(buf)
	if n > 0 {
		c.reads.Add(1)
	}
	return n, err
}

func (c *linkConn) Close() error {
	c.release()
	return c.Conn.Close()
}
