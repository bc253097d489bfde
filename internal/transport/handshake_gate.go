package transport

import (
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// Each end of a TLS handshake is most of a millisecond of arithmetic. When thousands of clients start together, their
// handshakes would all stand in Go's run queue: in a node ahead of its heartbeats and its answers, and in a process with many
// clients ahead of the reading of their answers. So they wait at a gate, in order, and use at most half of the cores.
// A handshake holds its place only until it next touches the network, so a peer that stalls holds none.
//
// Handshakes between nodes do not wait, or a crowd of clients would make nodes seem dead to each other.

type handshakeGate struct {
	places  chan struct{}
	waiting atomic.Int64
}

func newHandshakeGate() *handshakeGate {
	return &handshakeGate{places: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))}
}

// The process's gates for the handshakes that it answers, and for those that its clients begin.
var answeringGate, diallingGate = sync.OnceValue(newHandshakeGate), sync.OnceValue(newHandshakeGate)

// nodeProtocols are what a node offers in its hello. The first only says who is calling, and anyone may claim it.
// A node's port must agree to one, and pays it no heed.
var nodeProtocols = []string{"ebb-node", "http/1.1"}

// Abandonable is a connection that can tell whether either end has closed it. Its handshake then costs nothing. Otherwise
// a queue that had once outgrown its callers' patience would be served in vain for as long as they kept trying.
type Abandonable interface{ Abandoned() bool }

var errAbandoned = errors.New("the connection was closed while it waited behind others")

// Gated returns a configuration for SecureServer with which a client's handshake waits at the gate, once its hello has been read.
func Gated(config *tls.Config) *tls.Config {
	gated := config.Clone()
	gated.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if w := hello.Conn.(*wire); !slices.Equal(hello.SupportedProtos, nodeProtocols) {
			if w.enter(answeringGate()); w.abandonable != nil && w.abandonable.Abandoned() {
				return nil, errAbandoned
			}
		}
		if config.GetConfigForClient == nil {
			return nil, nil
		}
		return config.GetConfigForClient(hello)
	}
	return gated
}

// backlogged reports whether the pool's handshakes may be waiting at the gate. A silent node may then be waiting for them.
func (p *Pool) backlogged() bool { return !p.config.Node && diallingGate().waiting.Load() > 0 }

// enter waits for a place at a gate, unless that is nil.
func (w *wire) enter(g *handshakeGate) {
	if g == nil {
		return
	}
	g.waiting.Add(1)
	g.places <- struct{}{}
	g.waiting.Add(-1)
	w.inside = g
	queueUp() // whoever leaves wakes the next to run at once, so together they could keep a processor for long
}

func (w *wire) leaveGate() {
	if w.inside != nil {
		<-w.inside.places
		w.inside = nil
	}
}
