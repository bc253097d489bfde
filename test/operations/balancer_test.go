//go:build integration

package operations

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// balancer gives each new connection to whichever address was chosen last.
type balancer struct {
	address string
	chosen  atomic.Pointer[string]
}

func newBalancer(t *testing.T) *balancer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	b := &balancer{address: listener.Addr().String()}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go b.forward(conn)
		}
	}()
	return b
}

func (b *balancer) forward(from net.Conn) {
	defer from.Close()
	chosen := b.chosen.Load()
	if chosen == nil {
		return
	}
	if to, err := net.Dial("tcp", *chosen); err == nil {
		go func() {
			_, _ = io.Copy(to, from)
			to.Close()
		}()
		_, _ = io.Copy(from, to)
	}
}

func TestNewDiskBehindALoadBalancer(t *testing.T) {
	b := newBalancer(t)
	s := newSite(t, devcluster.Options{Unformed: true, NodeArgs: func(int) []string { return []string{"--join", b.address} }})
	nodes := s.Endpoints()
	b.chosen.Store(&nodes[0])
	s.must(s.connect(time.Minute, nodes...).Init(s.ctx, client.InitOptions{}))
	_, err := s.client.Put(s.ctx, []byte("k"), []byte("v"))
	s.must(err)

	// The balancer leads everyone to the empty node, and that node to itself.
	s.Kill(0)
	s.must(os.RemoveAll(s.DataDir(0)))
	s.must(s.Restart(0))
	through := s.connect(30*time.Second, b.address)
	for _, c := range []*client.Client{through, s.connect(30*time.Second, nodes[0])} {
		if err := c.Init(s.ctx, client.InitOptions{}); !errors.Is(err, client.ErrInvalid) {
			t.Fatalf("starting a second cluster ends with %v", err)
		}
	}

	b.chosen.Store(&nodes[1])
	if v, err := through.Get(s.ctx, []byte("k")); err != nil || string(v.Value) != "v" {
		t.Fatalf("through the balancer, k holds %q (%v)", v.Value, err)
	}
	s.must(s.AwaitReady(s.ctx, 0))
}
