package transport

import (
	"context"
	"encoding/binary"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport/credit"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

const (
	// outputBytes is about the most that is encoded for one write.
	outputBytes = 192 << 10
	// maxUnsent is how many bytes of frames may wait for a caller before its requests go unread.
	maxUnsent = 16 << 20
)

// end is what a connection is for: a pool's calls, a node's answers to them, or a pair of neighbours' packets.
// Its methods do not block, unless they say so.
type end interface {
	// receive takes a message that came in one frame, and is only lent.
	receive(data []byte) error
	// expect prepares for a message that comes in chunks, or returns nil to pass over it.
	// If the message is only offered, it may wait for room until ctx ends.
	expect(ctx context.Context, t *pb.Transfer, offered bool) *arrival
	// received follows the last frame of a read.
	received()
	closed(err error)
}

// conn is a connection's protocol after the handshake. It does no I/O of its own: it is a socket.Protocol.
// Frames may be queued before it has a socket.
type conn struct {
	end end
	// answers is the budget that queued frames hold, if this end serves requests.
	answers *budget
	ctx     context.Context // ends when it closes, and says why
	cancel  context.CancelCauseFunc
	// reads and writes count the calls that moved bytes, so that a long message on a slow network is not taken for silence.
	reads, writes       atomic.Uint64
	chunksIn, chunksOut atomic.Uint64
	// backlog is the bytes that are queued, whole or in chunks, and unsent is those that need no credit.
	backlog, unsent atomic.Int64
	ponged          atomic.Pointer[func()] // see pingThen

	// These are set once, by start.
	socket atomic.Pointer[socket.Conn]
	secure *Secure // nil in plain text

	// These belong to Receive.
	frames splitter
	take   func(kind, []byte) error // takeFrame, bound once
	in     inflow

	// sending, its first frame that has yet to be encoded, and its mark belong to Output.
	sending []frame
	next    int
	mark    credit.Mark

	mu           sync.Mutex
	queue        []frame
	out          outflow
	flow         flow
	paused, dead bool
}

// frame is queued output. It has a body to encode, or whole frames in a buffer, or the next size bytes of a transfer.
type frame struct {
	kind     kind
	size     int
	body     message
	encoded  *[]byte
	transfer *transfer
}

// frameOverhead is about what a queued frame holds beside its body.
const frameOverhead = 256

// weight is what a frame adds to the backlog. A transfer's chunks are counted together.
func (f frame) weight() int64 {
	if f.transfer != nil || f.kind == kindMark {
		return 0
	}
	return int64(f.size + frameOverhead)
}

func newConn(e end) *conn {
	c := &conn{end: e}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.take = c.takeFrame
	return c
}

// start gives the connection its socket.
func (c *conn) start(raw net.Conn, secure *Secure, options socket.Options) {
	c.secure = secure
	s := socket.New(raw, c, options)
	if secure != nil {
		secure.Detach()
		if err := c.Receive(nil); err != nil { // TLS may have read ahead
			c.close(err)
		}
	}
	c.socket.Store(&s)
	s.Start()
	context.AfterFunc(c.ctx, func() { s.Close(context.Cause(c.ctx)) })
}

// close resets the connection, so that what it still holds cannot arrive long after its calls have failed.
func (c *conn) close(err error) { c.cancel(err) }

// flush has the queued frames sent along with whatever else is about to be queued.
func (c *conn) flush() {
	if s := c.socket.Load(); s != nil {
		(*s).Flush()
	}
}

// flushNow has them sent by the calling goroutine, which must hold no lock.
func (c *conn) flushNow() {
	if s := c.socket.Load(); s != nil {
		(*s).FlushNow()
	}
}

// addBacklog adds bytes to the backlog, or takes them off.
func (c *conn) addBacklog(bytes int64) {
	if c.backlog.Add(bytes); c.answers != nil {
		c.answers.used.Add(bytes)
	}
}

// transferring reports whether a long message is on its way, in either direction.
func (c *conn) transferring() bool {
	return c.backlog.Load() > c.unsent.Load() || c.in.arriving.Load() != 0
}

// send queues a message that fits in a frame, and must not change.
func (c *conn) send(k kind, body message, size int) {
	c.mu.Lock()
	c.push(frame{kind: k, body: body, size: size})
	c.mu.Unlock()
}

// pingThen has the next pong call ponged, which must not block.
func (c *conn) pingThen(ponged func()) {
	c.ponged.Store(&ponged)
	c.signal(kindPing, 0)
}

// signal sends a frame that has no body, or only a transfer's id.
func (c *conn) signal(k kind, id uint64) {
	t := &pb.Transfer{Id: id}
	c.send(k, t, t.SizeVT())
	c.flush()
}

// push needs mu.
func (c *conn) push(f frame) {
	if !c.dead {
		c.queue = append(c.queue, f)
		c.count(f.weight())
		c.flow.exempt = c.flow.exempt || f.kind != kindMessage
	}
}

func (c *conn) count(weight int64) {
	c.unsent.Add(weight)
	c.addBacklog(weight)
}

// sendRequest encodes a request at once, since its sender may change it.
func (c *conn) sendRequest(req *pb.Request, size int, id uint64) {
	room := headerBytes + size + idBytes
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dead {
		return
	}
	if n := len(c.queue); n == 0 || c.queue[n-1].encoded == nil || c.queue[n-1].size+room > maxFrame {
		c.push(frame{kind: kindMessage, encoded: Buffers.Get(0)})
	}
	f := &c.queue[len(c.queue)-1]
	f.encoded = Buffers.reserve(f.encoded, f.size+room)
	buf := appendID(appendMessage((*f.encoded)[:f.size+headerBytes], req, size), id)
	appendHeader(buf[:f.size], kindMessage, len(buf)-f.size-headerBytes)
	c.count(int64(len(buf) - f.size))
	*f.encoded, f.size = buf, len(buf)
}

// Output implements socket.Protocol.
func (c *conn) Output(buf []byte) []byte {
	if c.next == len(c.sending) && !c.refill() {
		return buf
	}
	c.writes.Add(1)
	if c.secure == nil {
		return c.encode(buf)
	}
	plain := Buffers.Get(outputBytes + maxFrame)
	defer Buffers.Put(plain)
	buf, err := c.secure.Encrypt(buf, c.encode((*plain)[:0]))
	if err != nil {
		c.close(err)
	}
	return buf
}

// refill takes all the frames that are queued, and then a few chunks. So no chunk overtakes an earlier frame,
// and a frame waits for only those few.
func (c *conn) refill() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.paused && c.unsent.Load() < maxUnsent {
		c.paused = false
		(*c.socket.Load()).Resume()
	}
	if c.queueChunks(); !c.markWrite() {
		return false
	}
	c.sending, c.queue, c.next = c.queue, c.sending[:0], 0
	return len(c.sending) > 0
}

func (c *conn) encode(buf []byte) []byte {
	var weight int64
	for end := len(buf) + outputBytes; c.next < len(c.sending) && len(buf) < end; c.next++ {
		f := &c.sending[c.next]
		switch {
		case f.encoded != nil:
			buf = append(buf, *f.encoded...)
			Buffers.Put(f.encoded)
		case f.transfer != nil:
			buf = c.appendChunk(buf, f.transfer, f.size)
		case f.kind == kindMark:
			buf = appendMark(buf, c.mark)
		default:
			buf = appendMessage(appendHeader(buf, f.kind, f.size), f.body, f.size)
		}
		weight += f.weight()
		*f = frame{}
	}
	c.count(-weight)
	return buf
}

// Receive implements socket.Protocol.
func (c *conn) Receive(data []byte) (err error) {
	c.reads.Add(1)
	if c.secure == nil {
		err = c.frames.split(data, c.take)
	} else {
		err = c.secure.Decrypt(data, func(plain []byte) error { return c.frames.split(plain, c.take) })
	}
	c.sendCredit()
	c.end.received()
	// The other end never stops reading, so these frames need nothing from it that would go unread.
	if c.answers != nil && c.unsent.Load() > maxUnsent {
		c.pause()
	}
	return err
}

func (c *conn) pause() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.socket.Load(); s != nil && c.unsent.Load() > maxUnsent {
		c.paused = true
		(*s).Pause()
	}
}

func (c *conn) takeFrame(k kind, body []byte) error {
	switch k {
	case kindMessage:
		return c.end.receive(body)
	case kindMark:
		return c.takeMark(body)
	case kindPing:
		c.signal(kindPong, 0)
		return nil
	case kindPong:
		if ponged := c.ponged.Swap(nil); ponged != nil {
			(*ponged)()
		}
		return nil
	case kindChunk:
		return c.takeChunk(body)
	case kindCredit:
		if len(body) != creditBytes {
			return breach("a credit of %d bytes", len(body))
		}
		return c.takeCredit(time.Duration(binary.BigEndian.Uint64(body)), int(binary.BigEndian.Uint32(body[stampBytes:])))
	case kindBegin, kindOffer, kindGrant, kindDone, kindWithdraw:
		return c.takeTransfer(k, body)
	default:
		return breach("a frame of kind %d", k)
	}
}

func (c *conn) takeTransfer(k kind, body []byte) error {
	const longest = 256
	t := new(pb.Transfer)
	if len(body) > longest || t.UnmarshalVT(body) != nil || t.Size > math.MaxInt32 { // an int may have 32 bits
		return breach("a transfer that cannot be read")
	}
	switch k {
	case kindBegin:
		return c.begin(t)
	case kindOffer:
		return c.consider(t)
	case kindWithdraw:
		c.withdraw(t.Id)
	default:
		c.takeVerdict(t.Id, k == kindGrant)
	}
	return nil
}

// Closed implements socket.Protocol.
func (c *conn) Closed(err error) {
	c.discard(err)
	c.end.closed(context.Cause(c.ctx))
}

// discard ends a connection that has closed or never opened, and gives back all that it holds.
func (c *conn) discard(err error) {
	c.cancel(err)
	c.mu.Lock()
	c.dead, c.sending, c.next = true, nil, 0
	c.abandonArrivals()
	c.mu.Unlock()
	c.drop()
}

// drop forgets all that is queued. The socket must have closed, or not yet have started.
func (c *conn) drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dropQueued()
}

// dropQueued is drop for a caller that holds mu.
func (c *conn) dropQueued() {
	c.queue, c.out = nil, outflow{}
	c.unsent.Store(0)
	c.addBacklog(-c.backlog.Load())
}
