package server

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

// narrowLink returns the address of a way to a port, on which each connection stalls at its first piece of over limit bytes.
func narrowLink(t *testing.T, to string, limit int) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	carry := func(from, to net.Conn) {
		defer to.Close()
		for buf := make([]byte, 64<<10); ; {
			n, err := from.Read(buf)
			if err != nil || n > limit {
				_, _ = io.Copy(io.Discard, from)
				return
			}
			_, _ = to.Write(buf[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to); err == nil {
				go carry(near, far)
				go carry(far, near)
			}
		}
	}()
	return listener.Addr().String()
}

// A node finds a wrong MTU by an empty message that passes and a padded one that does not, time after time.
func TestANarrowLinkIsNotADeadOneWithTLS(t *testing.T) {
	ours := issue(t)
	address := narrowLink(t, startFront(t, ours.certs).address, 536)
	pool := transport.NewPool(transport.Config{TLS: ours.certs.ClientTLS(), Node: true})
	defer pool.Close()
	for range 2 {
		if err := get(pool, address, "k").Error; err != nil {
			t.Fatalf("a small request: %v", err)
		}
		if err := get(pool, address, strings.Repeat("k", 10<<10)).Error; err.GetCode() != pb.Code_INTERRUPTED {
			t.Fatalf("a large request ended with %v", err)
		}
	}
}
