package faults

import (
	"net"
	"slices"
	"sync"
	"time"
)

// Clients stands for all the test's clients where a node's number is expected.
const Clients = -1

// Flow is the bytes that go one way on the connections that one party has dialled to another.
type Flow struct{ Dialler, From, To int }

// network carries every connection to a node, through a proxy at the node's advertised address.
// It tells nodes apart by the address that they dial from.
type network struct {
	mu        sync.Mutex
	changed   *sync.Cond
	held      func(Flow) bool
	delay     func(Flow) time.Duration
	listeners []net.Listener
	conns     map[net.Conn]bool
}

func newNetwork() *network {
	n := &network{conns: map[net.Conn]bool{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// set replaces the faults. The bytes of a held flow wait, as they do behind a firewall that drops
// packets, and arrive late if their connection outlives the fault.
func (n *network) set(held func(Flow) bool, delay func(Flow) time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.held, n.delay = held, delay
	n.changed.Broadcast()
}

// reset breaks every connection.
func (n *network) reset() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for conn := range n.conns {
		_ = conn.Close()
	}
}

func (n *network) close() {
	for _, l := range n.listeners {
		_ = l.Close()
	}
	n.set(nil, nil)
	n.reset()
}

// serve passes connections to front on to a node. hosts holds each node's own IP address.
func (n *network) serve(node int, front, back string, hosts []string) error {
	l, err := net.Listen("tcp", front)
	if err != nil {
		return err
	}
	n.listeners = append(n.listeners, l)
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go n.relay(conn, slices.Index(hosts, conn.RemoteAddr().(*net.TCPAddr).IP.String()), node, back)
		}
	}()
	return nil
}

func (n *network) relay(caller net.Conn, dialler, node int, back string) {
	defer caller.Close()
	callee, err := net.DialTimeout("tcp", back, time.Second)
	if err != nil {
		return
	}
	n.mu.Lock()
	n.conns[caller] = true
	n.mu.Unlock()
	go n.pump(Flow{dialler, dialler, node}, caller, callee)
	n.pump(Flow{dialler, node, dialler}, callee, caller)
	n.mu.Lock()
	delete(n.conns, caller)
	n.mu.Unlock()
}

// pump copies one flow. News of its end is held up like its bytes.
func (n *network) pump(flow Flow, from, to net.Conn) {
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, readErr := from.Read(buffer)
		time.Sleep(n.await(flow))
		if _, err := to.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

// await waits until a flow is not held, and returns its delay.
func (n *network) await(flow Flow) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.held != nil && n.held(flow) {
		n.changed.Wait()
	}
	if n.delay == nil {
		return 0
	}
	return n.delay(flow)
}
