package transport

import (
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// Past these, packets for one neighbour are dropped. An empty queue takes a packet of any size.
	maxPackets     = 4096
	maxPacketBytes = 32 << 20

	// ackEvery is how often a node tells a neighbour that its bytes still arrive: it answers the
	// first that come this long after its last answer.
	ackEvery = 400 * time.Millisecond
	// ackWithin is how long the neighbour waits for that answer before it replaces the connection.
	ackWithin = 500 * time.Millisecond
	// maxGap is the most that the time between two packets counts towards ackWithin, so that
	// a pause of this process is not held against the neighbour.
	maxGap = 150 * time.Millisecond
)

// SendPacket queues a packet for an address. It never blocks. Packets are dropped when the queue is
// full or the address is unreachable, and keep their order except when a connection is replaced.
// A range's messages may fall behind the rest of their packet: see detours.
func (p *Pool) SendPacket(address string, packet *pb.Packet) {
	if size := packet.SizeVT(); size <= MaxRequest && p.ctx.Err() == nil {
		entry(&p.neighbours, address, p, newNeighbour).send(packet, size)
	}
}

// neighbour is the packets for one address. Heartbeats keep them coming, so the sending of one
// is the occasion to check the link, and there is no timer.
type neighbour struct {
	pool    *Pool
	address string
	wake    signal

	mu    sync.Mutex
	link  *link // nil while connecting
	queue []sized
	bytes int
	used  time.Duration // when the last packet was offered
	heard time.Duration // when the last answer came
	owed  time.Duration // how long an answer has been due
}

type sized struct {
	packet *pb.Packet
	size   int
}

func newNeighbour(pool *Pool, address string) *neighbour {
	return &neighbour{pool: pool, address: address, wake: newSignal(), used: now()}
}

func (n *neighbour) send(packet *pb.Packet, size int) {
	at := now()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.link != nil && n.used-n.heard > ackEvery {
		if n.owed += min(at-n.used, maxGap); n.owed > ackWithin+2*n.link.setup {
			n.link.cancel(errSilent)
		}
	}
	n.used = at
	if len(n.queue) > 0 && n.bytes+size > maxPacketBytes {
		if packet.Heartbeat == nil {
			return
		}
		packet, size = packet.With(nil), 0 // a full queue is no reason to lose a lease
	}
	if len(n.queue) < maxPackets {
		n.queue = append(n.queue, sized{packet, size})
		n.bytes += size
		n.wake.notify()
	}
}

// run keeps a link up for as long as packets are offered.
func (n *neighbour) run() {
	defer n.pool.neighbours.Delete(n.address)
	for wanted := true; wanted && n.pool.ctx.Err() == nil; {
		l, refusal := n.pool.connect(n.address, pb.Ebb_Packets_FullMethodName)
		if refusal == nil {
			n.serve(l)
		} else {
			time.Sleep(redialAfter)
		}
		n.mu.Lock()
		n.link, n.queue, n.bytes = nil, nil, 0
		wanted = now()-n.used < wantedFor
		n.mu.Unlock()
	}
}

func (n *neighbour) serve(l *link) {
	n.mu.Lock()
	// A setup that waited for a paused node says nothing of the network.
	l.setup = min(l.setup, maxLag/2)
	n.link, n.heard, n.owed = l, now(), 0
	n.mu.Unlock()
	go n.readAcks(l)

	idle := time.NewTicker(idleAfter)
	defer idle.Stop()
	out := n.pool.newDetours(l, n.address)
	var packets []sized
	for sent := false; ; {
		select {
		case <-l.ctx.Done():
			return
		case <-idle.C:
			if !sent {
				l.cancel(errIdle)
			}
			sent = false
		case <-n.wake:
			n.mu.Lock()
			packets, n.queue, n.bytes = n.queue, packets[:0], 0
			n.mu.Unlock()
			for _, p := range packets {
				out.send(p.packet, p.size)
			}
			clear(packets)
			sent = true
		}
	}
}

func (n *neighbour) readAcks(l *link) {
	for {
		if err := l.stream.RecvMsg(new(pb.Responses)); err != nil {
			l.cancel(err)
			return
		}
		n.mu.Lock()
		n.heard, n.owed = now(), 0
		n.mu.Unlock()
	}
}
