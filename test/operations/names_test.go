//go:build integration

package operations

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// hostName stands in for a name in DNS: each connection goes to wherever it pointed when that connection was made.
type hostName struct {
	net.Listener
	target atomic.Pointer[string]
}

func newHostName(s *site, target string) *hostName {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	s.t.Cleanup(func() { listener.Close() })
	name := &hostName{Listener: listener}
	name.target.Store(&target)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go name.forward(conn)
		}
	}()
	return name
}

func (n *hostName) forward(from net.Conn) {
	defer from.Close()
	to, err := net.Dial("tcp", *n.target.Load())
	if err != nil {
		return
	}
	go func() {
		defer to.Close()
		_, _ = io.Copy(to, from)
	}()
	_, _ = io.Copy(from, to)
}

func TestNamesThatWereStaleHeal(t *testing.T) {
	t.Parallel()
	var names []*hostName
	var advertised []string
	s := newSite(t, devcluster.Options{NodeArgs: func(i int) []string {
		if names == nil {
			return nil
		}
		return []string{"--advertise", advertised[i], "--join", strings.Join(advertised, ",")}
	}})
	for i, address := range s.Endpoints() {
		names = append(names, newHostName(s, address))
		advertised = append(advertised, names[i].Addr().String())
	}
	rotate := func(by int) {
		for i, name := range names {
			name.target.Store(&s.Endpoints()[(i+by)%len(names)])
		}
	}
	restartAll := func() {
		for i := range names {
			s.must(s.Restart(i))
		}
	}
	restartAll()
	s.client = s.connect(3*time.Second, advertised...)
	s.await(time.Minute, healthy(3))

	rotate(1)
	restartAll()
	_, _ = s.client.Put(s.ctx, []byte("k"), nil) // by which the client too connects to the wrong nodes
	rotate(0)
	t.Logf("healthy %v after the names were right", s.await(time.Minute, healthy(3)))

	// A relay would hide a connection that still leads to the wrong node, but a greeting goes by its address alone.
	for i, address := range advertised {
		s.await(time.Minute, func(client.Status) error {
			_, _ = s.client.NodeStatus(s.ctx, uint32(i+1))
			if who, err := s.client.Hello(s.ctx, address); err != nil || who.Node.Address != address {
				return fmt.Errorf("the client's connection to %s leads to %v: %w", address, who.Node, err)
			}
			return nil
		})
	}
}
