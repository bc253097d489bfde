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
type Flow struct {
	Dialler, From, To int
	// Opened is when the connection was made.
	Opened time.Time
	// Size is that of the next piece.
	Size int
}

// network carries every connection to a node, through a proxy at the node's advertised address.
// It tells nodes apart by the address that they dial from.
type network struct {
	mu      sync.Mutex
	changed *sync.Cond
	held    map[*Cut]bool
	delay   func(Flow) time.Duration
	// taping says whether to tape a new connection, and when to play it.
	taping    func(Flow) (time.Duration, bool)
	closed    chan struct{}
	closing   sync.Once
	listeners []net.Listener
	conns     map[net.Conn]bool
}

func newNetwork() *network {
	n := &network{held: map[*Cut]bool{}, conns: map[net.Conn]bool{}, closed: make(chan struct{})}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// Cut says which flows are held up.
type Cut func(Flow) bool

// hold holds up flows until release is called. Their bytes wait, as they do behind a firewall that
// drops packets, and arrive late if their connection outlives the fault.
func (n *network) hold(cut Cut) (release func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.held[&cut] = true
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.held, &cut)
		n.changed.Broadcast()
	}
}

// slow delays each piece of each flow, or none if delay is nil.
func (n *network) slow(delay func(Flow) time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delay = delay
}

func (n *network) setTaping(taping func(Flow) (time.Duration, bool)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.taping = taping
}

func (n *network) holds(flow Flow) bool {
	for cut := range n.held {
		if (*cut)(flow) {
			return true
		}
	}
	return false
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
	n.closing.Do(func() { close(n.closed) })
	for _, l := range n.listeners {
		_ = l.Close()
	}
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
	taping := n.taping
	n.mu.Unlock()
	opened := time.Now()
	go func() {
		flow := Flow{Dialler: dialler, From: dialler, To: node, Opened: opened}
		if taping != nil {
			if delay, taped := taping(flow); taped {
				t := &tape{began: opened}
				_ = caller.SetReadDeadline(opened.Add(passFor + swallowFor))
				n.pump(flow, caller, callee, t)
				n.play(t, delay, back)
				return
			}
		}
		n.pump(flow, caller, callee, nil)
	}()
	n.pump(Flow{Dialler: dialler, From: node, To: dialler, Opened: opened}, callee, caller, nil)
	n.mu.Lock()
	delete(n.conns, caller)
	n.mu.Unlock()
}

// pump copies one flow, and tapes it unless t is nil. News of its end is held up like its bytes.
func (n *network) pump(flow Flow, from, to net.Conn, t *tape) {
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, readErr := from.Read(buffer)
		if t != nil && !t.take(buffer[:size]) {
			size = 0
		}
		flow.Size = size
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
	for n.holds(flow) {
		n.changed.Wait()
	}
	if n.delay == nil {
		return 0
	}
	return n.delay(flow)
}
