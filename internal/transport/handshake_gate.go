package transport

import (
	"crypto/tls"
	"runtime"
	"sync"
)

// A node's part of a TLS handshake is most of a millisecond of arithmetic. When thousands of clients start together, their
// handshakes would all stand in Go's run queue, ahead of the node's heartbeats and of its answers to other clients.
// So they wait at a gate, in order, and use at most half of the cores.
var handshakeGate = sync.OnceValue(func() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)) })

// Gated returns a configuration for SecureServer with which handshakes wait at the gate. One holds a place from when the
// caller's hello has been read until it next touches the network, so a caller that stalls holds none.
func Gated(config *tls.Config) *tls.Config {
	gated := config.Clone()
	gated.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		handshakeGate() <- struct{}{}
		hello.Conn.(*wire).pastGate = true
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
