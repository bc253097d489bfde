package transport

import (
	"crypto/tls"
	"errors"
	"runtime"
	"sync"
)

// A node's part of a TLS handshake is most of a millisecond of arithmetic. When thousands of clients start together, their
// handshakes would all stand in Go's run queue, ahead of the node's heartbeats and of its answers to other clients.
// So they wait at a gate, in order, and use at most half of the cores.
var handshakeGate = sync.OnceValue(func() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)) })

// Abandonable is a connection that can tell whether either end has closed it. Its handshake then costs nothing. Otherwise
// a queue that had once outgrown its callers' patience would be served in vain for as long as they kept trying.
type Abandonable interface{ Abandoned() bool }

var errAbandoned = errors.New("the connection was closed while it waited behind others")

// Gated returns a configuration for SecureServer with which handshakes wait at the gate. One holds a place from when the
// caller's hello has been read until it next touches the network, so a caller that stalls holds none.
func Gated(config *tls.Config) *tls.Config {
	gated := config.Clone()
	gated.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		w := hello.Conn.(*wire)
		handshakeGate() <- struct{}{}
		if w.pastGate = true; w.abandonable != nil && w.abandonable.Abandoned() {
			return nil, errAbandoned
		}
		queueUp() // whoever leaves wakes the next to run at once, so together they could keep a processor for long
		if config.GetConfigForClient == nil {
			return nil, nil
		}
		return config.GetConfigForClient(hello)
	}
	return gated
}

func (w *wire) leaveGate() {
	if w.pastGate {
		w.pastGate = false
		<-handshakeGate()
	}
}
