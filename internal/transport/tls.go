package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
)

// NodeName is the DNS name in every node's certificate, and in no other. Checking for it, and not
// for the address dialled, lets nodes be added and moved without new certificates.
const NodeName = "node.ebb.internal"

// GatewayName is the DNS name in every gateway's certificate. That is kept on applications' hosts, so it counts only at the hosts that it names.
const GatewayName = "gateway.ebb.internal"

// acceptGateway has a client that expects a node accept a gateway too, unless its program checks certificates in a way of its own.
func acceptGateway(config *tls.Config, address string) {
	if config.ServerName != NodeName || config.InsecureSkipVerify || config.VerifyConnection != nil || config.VerifyPeerCertificate != nil {
		return
	}
	config.InsecureSkipVerify, config.VerifyConnection = true, func(state tls.ConnectionState) error {
		chain, options := state.PeerCertificates, x509.VerifyOptions{DNSName: NodeName, Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
		if host, _, _ := net.SplitHostPort(address); host != "" && slices.Contains(chain[0].DNSNames, GatewayName) {
			options.DNSName = host
		}
		if config.Time != nil {
			options.CurrentTime = config.Time()
		}
		for _, cert := range chain[1:] {
			options.Intermediates.AddCert(cert)
		}
		if _, err := chain[0].Verify(options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
		}
		return nil
	}
}

// ClientTLS returns a configuration that trusts the nodes of the cluster whose authority is in caFile.
func ClientTLS(caFile string) (*tls.Config, error) {
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: roots, ServerName: NodeName, MinVersion: tls.VersionTLS13}, nil
}

// Secure is a TLS connection. It is an ordinary one until it is detached from its socket,
// and from then on only turns bytes into other bytes, so that whoever polls the socket can drive it.
type Secure struct {
	*tls.Conn
	wire *wire
}

// SecureServer does a node's part of the handshake. lockstep says that LockstepPreface came first, and has been read.
func SecureServer(conn net.Conn, config *tls.Config, lockstep bool) (*Secure, error) {
	return shakeHands(context.Background(), conn, lockstep, tls.Server, config, nil)
}

// shakeHands does all its arithmetic at a gate, unless that is nil.
func shakeHands(ctx context.Context, conn net.Conn, inLockstep bool, end func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, gate *handshakeGate) (*Secure, error) {
	w := &wire{Conn: conn, gate: gate}
	w.abandonable, _ = conn.(Abandonable)
	if inLockstep {
		w.Conn = &lockstep{Conn: conn}
	}
	s := &Secure{Conn: end(w, config), wire: w}
	w.enter(gate)
	err := s.HandshakeContext(ctx)
	if w.leaveGate(); err != nil {
		return s, err // and w stays as it is: once ctx has ended, TLS may be closing it from another goroutine
	}
	w.Conn, w.gate = conn, nil
	return s, nil
}

// Detach ends its use of the socket. TLS may have read ahead, so Decrypt must then be called with nothing.
func (s *Secure) Detach() { s.wire.detached = true }

// Decrypt lends to take all that can be read once data has arrived.
func (s *Secure) Decrypt(data []byte, take func(plain []byte) error) error {
	buf := Buffers.Get(min(len(data), outputBytes) + 1)
	defer Buffers.Put(buf)
	plain := (*buf)[:cap(*buf)]
	s.wire.in = data
	for filled := 0; ; {
		n, err := s.Read(plain[filled:])
		if filled += n; filled < len(plain) && err == nil {
			continue
		}
		if err := take(plain[:filled]); err != nil {
			return err
		}
		if filled = 0; err == errDrained { //nolint:errorlint // TLS returns it bare
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Encrypt appends the records that carry plain.
func (s *Secure) Encrypt(buf, plain []byte) ([]byte, error) {
	s.wire.swap(buf, true)
	_, err := s.Write(plain)
	return s.wire.swap(nil, false), err
}

// AppendEnd appends the record that ends a stream.
func (s *Secure) AppendEnd(buf []byte) []byte {
	s.wire.swap(buf, true)
	_ = s.CloseWrite() // without it the stream only looks cut
	return s.wire.swap(nil, false)
}

// wire lies beneath TLS. Once detached it reads and writes memory.
type wire struct {
	net.Conn
	detached bool
	in       []byte
	// gate, if set, is where the handshake waits after each read. inside is set while it holds a place at one.
	gate, inside *handshakeGate
	abandonable  Abandonable // may be nil

	// Reading can make TLS write, to complain or to answer a change of keys. Go's TLS asks for no such change.
	mu      sync.Mutex
	out     []byte
	writing bool
}

// drained is a temporary error, after which TLS reads on from where it was.
type drained struct{}

var errDrained error = drained{}

func (drained) Error() string   { return "no more bytes have arrived" }
func (drained) Temporary() bool { return true }
func (drained) Timeout() bool   { return true }

func (w *wire) Read(buf []byte) (int, error) {
	if !w.detached {
		w.leaveGate()
		n, err := w.Conn.Read(buf)
		if err == nil && n < len(buf) { // or more has come than TLS had room for
			w.enter(w.gate)
		}
		return n, err
	}
	if len(w.in) == 0 {
		w.in = nil
		return 0, errDrained
	}
	n := copy(buf, w.in)
	w.in = w.in[n:]
	return n, nil
}

func (w *wire) Write(data []byte) (int, error) {
	if !w.detached {
		w.leaveGate()
		return w.Conn.Write(data)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.writing {
		return 0, breach("TLS has something of its own to say")
	}
	w.out = append(w.out, data...)
	return len(data), nil
}

func (w *wire) swap(out []byte, writing bool) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.out, out, w.writing = out, w.out, writing
	return out
}
