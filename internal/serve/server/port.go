package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ebbkv/ebb/internal/base/descriptors"
	"github.com/ebbkv/ebb/internal/serve/etcdapi"
	"github.com/ebbkv/ebb/internal/transport"
)

const (
	// greetTimeout is how long a new connection has to finish TLS and show its protocol.
	greetTimeout = 10 * time.Second

	tlsHandshakeRecord = 0x16
	http2Preface       = "PRI"
)

// port sorts the connections to one listener by their first bytes: Ebb's own protocol, HTTP/2 for etcd's, or else HTTP/1.
// It lets plain text through even when there are certificates, so that it can be refused with a reason.
type port struct {
	listener net.Listener
	tls      *tls.Config // nil without certificates
	native   *transport.Service
	stalls   *stalls
	logger   *slog.Logger
	rpc, web *queue
	slots    *slots
	warned   atomic.Int64 // when, in Unix seconds
	// welcome returns a context that ends when etcd's clients should go elsewhere.
	welcome func() context.Context
	// poll moves an HTTP/1 connection onto the poller. raw is tcp with its slot and its epoch.
	poll func(tcp *net.TCPConn, raw net.Conn, sorted *sortedConn) net.Conn
}

func newPort(listener net.Listener, secure *tls.Config, native *transport.Service, stalls *stalls, memory int64, logger *slog.Logger) *port {
	return &port{
		listener: listener, tls: secure, native: native, stalls: stalls, logger: logger,
		rpc: newQueue(listener.Addr()), web: newQueue(listener.Addr()), slots: newSlots(descriptors.OfProcess().Connections, memory),
	}
}

// serve runs until the listener is closed.
func (p *port) serve() {
	for {
		conn, err := p.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			p.warn("cannot accept a connection", "error", err)
			time.Sleep(50 * time.Millisecond)
		default:
			if slot := p.slots.take(conn, conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()); slot != nil {
				go p.sort(conn.(*net.TCPConn), slot)
			} else {
				p.warn("refusing a connection: too many are open, or have yet to log in", "limit", p.slots.limit, "without_login", p.slots.strangerLimit)
				_ = conn.Close()
			}
		}
	}
}

// warn logs at most once a second, since strangers can cause what it reports.
func (p *port) warn(message string, args ...any) {
	if now := time.Now().Unix(); p.warned.Swap(now) != now {
		p.logger.Warn(message, args...)
	}
}

func (p *port) sort(tcp *net.TCPConn, slot *slot) {
	raw := p.stalls.accept(&slotConn{tcp, slot})
	_ = raw.SetDeadline(time.Now().Add(greetTimeout))
	conn, err := peek(raw)
	if err == nil && (conn.head[0] == tlsHandshakeRecord || string(conn.head) == transport.LockstepPreface) {
		conn, err = p.secure(conn)
	}
	if err != nil {
		_ = raw.Close()
		return
	}
	switch conn.slot = slot; {
	case string(conn.head) == transport.Preface:
		p.native.Serve(tcp, conn.secure, slot)
	case string(conn.head) == http2Preface && p.tls == nil && p.logInRPC(slot) != nil: // there are no logins to wait for
		_ = raw.Close()
	case string(conn.head) == http2Preface && conn.tls != nil && p.warnIfFull(slot.greet()) != nil:
		_ = raw.Close()
	case string(conn.head) == http2Preface && conn.tls != nil && slot.park():
		go p.awaitCall(conn) // without the stack that TLS has grown
	case string(conn.head) == http2Preface:
		p.rpc.push(conn)
	default:
		p.web.push(p.poll(tcp, raw, conn))
	}
}

// logInRPC gives an etcd client a user's slot, if there is one.
func (p *port) logInRPC(slot *slot) error { return p.warnIfFull(slot.rpcLoggedIn()) }

func (p *port) warnIfFull(err error) error {
	if errors.Is(err, errPortFull) {
		p.warn("refusing an etcd client: too many are connected for the node's --memory or its descriptors", "limit", min(p.slots.rpcLimit, p.slots.userLimit))
	}
	return err
}

// secure returns the connection inside a TLS one.
func (p *port) secure(outer *sortedConn) (*sortedConn, error) {
	if p.tls == nil {
		// TLS clients report a reply in plain text as such, where a silent close would look like a crash.
		_, _ = io.WriteString(outer, "HTTP/1.0 400 Bad Request\r\n\r\nThis node does not use TLS.\n")
		_, _ = io.Copy(io.Discard, outer)
		return nil, errors.ErrUnsupported
	}
	lockstep := string(outer.head) == transport.LockstepPreface
	if lockstep {
		outer.head = nil
	}
	inner, err := transport.SecureServer(outer, p.tls, lockstep)
	if err != nil {
		p.warn("a TLS handshake failed", "from", outer.RemoteAddr().String(), "error", err)
		return nil, err
	}
	conn, err := peek(inner)
	conn.secure, conn.tls = inner, new(inner.ConnectionState())
	return conn, err
}

// sortedConn is a connection whose first bytes have been read, and will be read again.
type sortedConn struct {
	net.Conn
	head []byte
	slot *slot
	// These are nil in plain text.
	secure *transport.Secure
	tls    *tls.ConnectionState
}

func peek(conn net.Conn) (*sortedConn, error) {
	head := make([]byte, len(http2Preface))
	_, err := io.ReadFull(conn, head)
	return &sortedConn{Conn: conn, head: head}, err
}

func (c *sortedConn) Read(buf []byte) (int, error) {
	if len(c.head) == 0 {
		return c.Conn.Read(buf)
	}
	n := copy(buf, c.head)
	c.head = c.head[n:]
	return n, nil
}

type slotConn struct {
	net.Conn
	slot *slot
}

func (c *slotConn) Read(buf []byte) (int, error) {
	n, err := c.Conn.Read(buf)
	if !c.slot.receive(n) {
		return 0, errEvicted
	}
	return n, err
}

func (c *slotConn) Close() error {
	c.slot.Leave()
	c.slot.hangUp()
	return nil
}

// queue is a listener for the connections of one protocol.
type queue struct {
	address net.Addr
	conns   chan net.Conn
	ctx     context.Context
	close   context.CancelFunc
}

func newQueue(address net.Addr) *queue {
	ctx, cancel := context.WithCancel(context.Background())
	return &queue{address: address, conns: make(chan net.Conn), ctx: ctx, close: cancel}
}

func (q *queue) push(conn net.Conn) {
	_ = conn.SetDeadline(time.Time{})
	select {
	case q.conns <- conn:
	case <-q.ctx.Done():
		_ = conn.Close()
	}
}

func (q *queue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (q *queue) Addr() net.Addr { return q.address }

func (q *queue) Close() error {
	q.close()
	return nil
}

// sortedCredentials tells gRPC of the TLS that the port has already done.
type sortedCredentials struct {
	credentials.TransportCredentials
	// welcome returns a context that ends when etcd's clients should go elsewhere.
	welcome func() context.Context
}

func newSortedCredentials(welcome func() context.Context) sortedCredentials {
	return sortedCredentials{insecure.NewCredentials(), welcome}
}

func (c sortedCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	welcome := c.welcome()
	if err := welcome.Err(); err != nil {
		return nil, nil, err
	}
	accepted := etcdapi.Accepted(welcome, conn)
	if hope := conn.(*sortedConn).slot.hope; hope != nil {
		context.AfterFunc(hope, func() { etcdapi.TurnAway(accepted.RemoteAddr()) })
	}
	if state := conn.(*sortedConn).tls; state != nil {
		return accepted, credentials.TLSInfo{State: *state}, nil
	}
	return c.TransportCredentials.ServerHandshake(accepted)
}

// slotOf returns the slot of the connection with a local address.
func slotOf(local net.Addr) *slot { return local.(datedAddr).conn.Conn.(*slotConn).slot }
