package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
)

type abandoned struct{ net.Conn }

func (abandoned) Abandoned() bool { return true }

// Callers that stall after their hello, or have gone, outnumber the gate's places and keep nobody out.
func TestGateIsHeldOnlyForArithmetic(t *testing.T) {
	t.Parallel()
	config := testTLS(t)
	gated := Gated(config)
	// shake starts the node's part of a handshake, and returns the caller's end.
	shake := func(wrap func(net.Conn) net.Conn) (net.Conn, chan error) {
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close() })
		result := make(chan error, 1)
		go func() {
			_, err := SecureServer(wrap(far), gated, false)
			result <- err
		}()
		return near, result
	}
	asItIs := func(conn net.Conn) net.Conn { return conn }
	for range cap(answeringGate().places) + 1 {
		stalling, _ := shake(asItIs)
		if tls.Client(reread{stalling, failing{}}, config).Handshake() == nil {
			t.Fatal("a caller that reads nothing finished its handshake")
		}
		gone, result := shake(func(conn net.Conn) net.Conn { return abandoned{conn} })
		if _ = tls.Client(gone, config).Handshake(); !errors.Is(<-result, errAbandoned) {
			t.Fatal("the node worked on the handshake of a caller that had gone")
		}
	}
	sound, result := shake(asItIs)
	caller := tls.Client(sound, config)
	go func() { _, _ = caller.Read(make([]byte, 1)) }()
	if err := <-result; err != nil {
		t.Fatal(err)
	}
}

type failing struct{}

func (failing) Read([]byte) (int, error) { return 0, net.ErrClosed }
