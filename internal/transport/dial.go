package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

const (
	// The kernel repeats a lost SYN only after a second, then two, then four. Starting afresh
	// this often finds a healed network sooner.
	synEvery       = 300 * time.Millisecond
	connectTimeout = 3 * time.Second
)

var errClosed = errors.New("the client is closed")

// dialled is a connection that has not been greeted.
type dialled struct {
	*net.TCPConn
	secure *Secure // nil in plain text
}

// connect dials an address. Once the node has welcomed it, it tells welcomed how long that took, and starts c.
// If it returns a refusal, it has discarded c.
func (p *Pool) connect(c *conn, address string, greeting *pb.Greeting, welcomed func(*pb.Welcome, time.Duration)) *pb.Error {
	ctx, cancel := withPatience(p.ctx, p.connectPatience())
	defer cancel()
	err := p.open(ctx, c, address, greeting, welcomed)
	if err == nil {
		stop := context.AfterFunc(p.ctx, func() { c.close(errClosed) })
		context.AfterFunc(c.ctx, func() { stop() })
		return nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	c.discard(err)
	return p.refusal(address, err)
}

func (p *Pool) open(ctx context.Context, c *conn, address string, greeting *pb.Greeting, welcomed func(*pb.Welcome, time.Duration)) error {
	d, err := p.dial(ctx, address)
	if err != nil {
		return err
	}
	greeting.Cluster = cmp.Or(greeting.Cluster, p.cluster.Load())
	var stream io.ReadWriter = d.TCPConn
	if d.secure != nil {
		stream, greeting.Token = d.secure, p.config.Token
		c.reads.Add(1) // the node has shown that it is there
	}
	began, stop := now(), context.AfterFunc(ctx, func() { _ = d.Close() })
	welcome := new(pb.Welcome)
	if err := greet(stream, greeting, welcome); !stop() || err != nil {
		_ = d.Close()
		return cmp.Or(err, ctx.Err())
	}
	welcomed(welcome, now()-began)
	c.start(d.TCPConn, d.secure, socket.Options{Poller: p.config.Poller, Urgent: true})
	return nil
}

// refusal explains why nothing could be sent to an address.
func (p *Pool) refusal(address string, err error) *pb.Error {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, plain := errors.AsType[tls.RecordHeaderError](err)
	if plain {
		err = errors.New("it does not use TLS")
	}
	// Once a client has found its cluster, only a node with that cluster's certificate can tell it that its login is wrong.
	refusedByOurs := p.config.TLS != nil && pb.Is(err, pb.Code_UNAUTHENTICATED)
	switch {
	case p.config.Node, p.cluster.Load() != 0 && !refusedByOurs: // a stranger at a node's address is only an absent node
	case untrusted || plain || pb.Is(err, pb.Code_UNAUTHENTICATED):
		return pb.Errorf(pb.Code_UNAUTHENTICATED, "%s: %v", address, err)
	case errors.Is(err, errOtherBuild):
		return pb.Errorf(pb.Code_INVALID, "%s: %v", address, err)
	}
	return pb.Errorf(pb.Code_UNREACHABLE, "cannot reach %s: %v", address, err)
}

// dial makes a connection, with TLS if the pool has it.
func (p *Pool) dial(ctx context.Context, address string) (dialled, error) {
	d, err := p.dialTCP(ctx, address)
	if err != nil || p.config.TLS == nil {
		return d, err
	}
	attempts, patience := 1, synEvery
	if p.config.Node {
		attempts++
	}
	if _, narrow := p.narrow.Load(address); narrow {
		patience = 0
	}
	secure, winner, err := firstOf(ctx, attempts, patience, func(ctx context.Context, attempt int) (dialled, error) {
		if attempt == 0 {
			return p.secure(ctx, d, false)
		}
		d, err := p.dialTCP(ctx, address)
		if err == nil {
			_, _ = io.WriteString(d, LockstepPreface) // the handshake reports a broken connection
			d, err = p.secure(ctx, d, true)
		}
		if err != nil {
			<-ctx.Done() // the ordinary handshake gives the better reason
		}
		return d, err
	})
	if err == nil && winner > 0 {
		p.narrow.Store(address, true)
	} else {
		p.narrow.Delete(address)
	}
	return secure, err
}

func (p *Pool) dialTCP(ctx context.Context, address string) (dialled, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: p.segmentControl(address)}
	if p.config.Source != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: p.config.Source}
	}
	attempts := math.MaxInt
	if p.isOneOfMany() {
		attempts = 1
	}
	d, _, err := firstOf(ctx, attempts, synEvery, func(ctx context.Context, _ int) (dialled, error) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if _, mismatch := errors.AsType[*net.AddrError](err); mismatch { // one end is IPv4 and the other IPv6, so the kernel picks the source
			conn, err = (&net.Dialer{KeepAlive: -1, Control: dialer.Control}).DialContext(ctx, "tcp", address)
		}
		tcp, _ := conn.(*net.TCPConn)
		return dialled{TCPConn: tcp}, err
	})
	return d, err
}

// secure does the TLS handshake. If that fails it closes the connection.
func (p *Pool) secure(ctx context.Context, d dialled, lockstep bool) (_ dialled, err error) {
	config := p.config.TLS.Clone()
	if p.config.Roots != nil {
		config.RootCAs = p.config.Roots()
	}
	// With a cache the node would send tickets after the handshake, out of step.
	config.NextProtos, config.ClientSessionCache, config.DynamicRecordSizingDisabled = nil, nil, true
	config.ServerName = cmp.Or(config.ServerName, NodeName)
	gate := diallingGate()
	if p.config.Node {
		config.NextProtos, gate = nodeProtocols, nil
	}
	if d.secure, err = shakeHands(ctx, d.TCPConn, lockstep, tls.Client, config, gate); err != nil {
		_ = d.Close()
	}
	return d, err
}

// firstOf starts up to limit attempts, one after each pause, and returns the outcome and number of whichever ends first.
func firstOf(ctx context.Context, limit int, pause time.Duration, attempt func(context.Context, int) (dialled, error)) (dialled, int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn   dialled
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
		var next <-chan struct{}
		if number+1 < limit {
			paused, cancel := withPatience(ctx, pause)
			defer cancel()
			next = paused.Done()
		}
		select {
		case o := <-first:
			return o.conn, o.number, o.err
		case <-ctx.Done():
			return dialled{}, 0, errSilent
		case <-next:
			if ctx.Err() != nil {
				return dialled{}, 0, errSilent
			}
		}
	}
}
