package transport

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// maxPacketBytes is how much may wait for one neighbour, beside long messages, before all but heartbeats is dropped.
	maxPacketBytes = 32 << 20
	// lostPause is the longest that a range's messages are held back after a long one is dropped.
	// They would only make Raft read it and send it again.
	lostPause = time.Second
	// staleAfter is the longest that packets wait for a connection to come up.
	staleAfter = 3 * time.Second

	// ackEvery is how often a node tells a neighbour that its bytes still arrive: it answers the
	// first that come this long after it last sent anything.
	ackEvery = 400 * time.Millisecond
	// ackWithin is how long the neighbour waits for that answer before it takes the connection for silent.
	ackWithin = 500 * time.Millisecond
	// maxGap is the most that the time between two packets counts towards ackWithin, so that
	// a pause of this process is not held against the neighbour.
	maxGap = 150 * time.Millisecond
)

// link is either end of a connection for packets. Heartbeats keep them coming, so the sending of one
// is the occasion to check the connection, and there is no timer.
type link struct {
	conn *conn
	// memory and caller take the packets that arrive. Without memory, none may.
	memory *Memory
	caller Caller
	// node is the one that dialled, at the end that accepted.
	node    uint32
	onClose func()
	// longBytes is how many bytes of offered messages may wait. One of any size always may.
	longBytes int64
	// heard and spoke are when bytes last came, and when a packet or an acknowledgement was last queued.
	heard, spoke atomic.Int64
	// silent says that an answer is long overdue, and fell is signalled when it becomes so. Packets are then dropped.
	silent atomic.Bool
	fell   chan struct{}

	// The connection's lock guards the rest.
	up      bool
	setup   time.Duration // how long the greeting took
	used    time.Duration // when the last packet was offered
	owed    time.Duration // how long an answer has been due
	emptied time.Duration // when it last had no packets, if it is not up
	lastID  uint64
	resting []rest
}

// rest is a range whose messages wait because a long one found no room.
type rest struct {
	order uint64
	until time.Duration
}

func newLink(memory *Memory, caller Caller) *link {
	l := &link{memory: memory, caller: caller, emptied: now(), fell: make(chan struct{}, 1)}
	l.conn = newConn(l)
	return l
}

func (l *link) welcomed(setup, roundTrip time.Duration) {
	l.conn.mu.Lock()
	defer l.conn.mu.Unlock()
	// A setup that waited for a paused node says nothing of the network.
	l.up, l.setup = true, min(setup, maxLag/2)
	// Behind a queue, the first bytes take a round trip to come, or more if they are lost. A link that gave up sooner would never be used.
	l.heard.Store(int64(now() + min(3*roundTrip, 2*mostPatience)))
	l.spoke.Store(int64(now()))
}

func (l *link) closed(error) {
	if l.onClose != nil {
		l.onClose()
	}
}

func (l *link) send(packet *pb.Packet, size int) {
	c, at := l.conn, now()
	defer c.flush()
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.check(at); l.silent.Load() {
		return
	}
	if l.spoke.Store(int64(at)); !l.up && at-l.emptied > staleAfter {
		c.dropQueued()
		l.emptied, l.resting = at, nil
	}
	c.flow.urgent = c.flow.urgent || packet.Heartbeat != nil
	if len(l.resting) > 0 {
		l.endRests(at)
	}
	switch unsent := c.unsent.Load(); {
	case unsent > 2*maxPacketBytes, unsent > maxPacketBytes && packet.Heartbeat == nil:
	case unsent > maxPacketBytes: // a full queue is no reason to lose a lease
		l.sendLong(packet.With(nil), at)
	case size > maxFrame || len(c.out.behind) > 0:
		l.sendLong(packet, at)
	default:
		c.push(frame{kind: kindMessage, body: packet, size: size})
	}
}

// check looks whether the answer to earlier packets is long overdue.
func (l *link) check(at time.Duration) {
	c := l.conn
	if !l.up || l.used-time.Duration(l.heard.Load()) <= ackEvery {
		l.owed = 0
	} else if l.owed += min(at-l.used, maxGap); l.owed > ackWithin+2*l.setup && !l.silent.Swap(true) {
		if c.transferring() || len(c.out.offers) > 0 {
			c.close(errSilent) // or long messages would hold memory at both ends
		}
		select {
		case l.fell <- struct{}{}:
		default:
		}
	}
	l.used = at
}

// closedOrder is the order of closed sets. A range's is its id and one.
const closedOrder = math.MaxUint64

// sendLong sends a packet in parts. The first has the heartbeat, and it waits for no message that needs chunks.
// But the later messages of such a message's range do, since Raft would take them as news that it was lost.
func (l *link) sendLong(packet *pb.Packet, at time.Duration) {
	part, bare := packet.With(nil), packet.With(nil)
	bare.Heartbeat, bare.Closed = nil, nil
	if part.Closed != nil && (part.SizeVT() > maxFrame || l.conn.holdsOrder(closedOrder)) {
		closed := bare.With(nil)
		closed.Closed, part.Closed = part.Closed, nil
		l.sendChunked(closedOrder, closed, at)
	}
	size, bareSize := part.SizeVT(), bare.SizeVT()
	next := func() {
		l.conn.push(frame{kind: kindMessage, body: part, size: size})
		part, size = bare.With(nil), bareSize
	}
	for _, m := range packet.Messages {
		bytes := protowire.SizeTag(packetMessages) + protowire.SizeBytes(m.SizeVT())
		if order := m.Range + 1; bareSize+bytes > maxFrame || l.conn.holdsOrder(order) {
			l.sendChunked(order, bare.With([]*pb.RangeMessage{m}), at)
			continue
		}
		if size+bytes > maxFrame {
			next()
		}
		part.Messages, size = append(part.Messages, m), size+bytes
	}
	next()
}

func (l *link) sendChunked(order uint64, packet *pb.Packet, at time.Duration) {
	c, size := l.conn, packet.SizeVT()
	if !l.hasRoom(size) {
		if !c.holdsOrder(order) {
			c.holdOrder(order)
			l.resting = append(l.resting, rest{order, at + lostPause})
		}
		return
	}
	var t *transfer
	if size <= maxUnasked {
		t = transferOf(packet, size)
	} else {
		t = &transfer{Transfer: &pb.Transfer{WaitMs: uint32(maxGateWait.Milliseconds())}, body: packetPieces(packet), offered: true}
	}
	l.lastID++
	t.Id, t.order = l.lastID, order
	c.sendChunked(t)
}

// hasRoom reports whether a message may wait for its chunks to be sent.
func (l *link) hasRoom(size int) bool {
	waiting := l.conn.backlog.Load() - l.conn.unsent.Load()
	if size > maxUnasked {
		return (&budget{limit: l.longBytes}).fits(waiting, int64(size), 0)
	}
	return waiting+int64(size) <= l.longBytes+maxPacketBytes
}

func (l *link) endRests(at time.Duration) {
	room := l.hasRoom(MaxRequest)
	l.resting = slices.DeleteFunc(l.resting, func(r rest) bool {
		ended := room || at >= r.until
		if ended {
			l.conn.passOrder(r.order)
		}
		return ended
	})
}

func (l *link) receive(data []byte) error {
	packet, err := l.decode(data, 0)
	if err == nil {
		l.caller.Deliver(packet)
	}
	return err
}

// decode dates a packet by when its last bytes left. The time that it waited for its turn must not make it look late.
func (l *link) decode(data []byte, waited time.Duration) (*pb.Packet, error) {
	if l.memory == nil {
		return nil, breach("a packet on a connection that takes none")
	}
	packet, err := decodePacket(data)
	packet.Sent += int64(waited)
	return packet, err
}

func (l *link) expect(ctx context.Context, t *pb.Transfer, offered bool) *arrival {
	size := int(t.Size)
	if l.memory == nil || size > MaxRequest+maxFrame || size > maxUnasked && !offered {
		l.conn.close(breach("a packet of %d bytes", size))
		return nil
	}
	deliver, leave := func(_ context.Context, p *pb.Packet) { l.caller.Deliver(p) }, func() {}
	if offered {
		// A packet is held as it arrived, and again in the log's buffer.
		cost := 2 * int64(size)
		if !l.memory.packetGate.enter(ctx, cost, patienceOf(t)) {
			return nil
		}
		deliver, leave = l.caller.DeliverLarge, func() { l.memory.packetGate.leave(cost) }
	}
	buf := Buffers.Get(size)
	return &arrival{buf: *buf, abandon: leave, complete: func(waited time.Duration) error {
		defer leave()
		defer Buffers.Put(buf)
		packet, err := l.decode(*buf, waited)
		if err == nil {
			deliver(ctx, packet)
		}
		return err
	}}
}

// received acknowledges bytes and not packets, since one may take longer to arrive than its sender would wait.
func (l *link) received() {
	at := now()
	if l.silent.Load() {
		l.silent.Store(false)
	}
	if l.heard.Store(int64(at)); at-time.Duration(l.spoke.Load()) >= ackEvery {
		l.spoke.Store(int64(at))
		l.conn.signal(kindPong, 0)
	}
}
