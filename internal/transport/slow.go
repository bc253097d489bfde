package transport

import (
	"cmp"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A call's timeout is for the node's work. On a slow link a long message can take longer than that to cross,
// or to wait behind others, and trying again would only start it again. So while a client's connection keeps moving:
//
//   - an answer that has begun may finish;
//   - a read is not charged for the time in which answers arrive, until they are those of much later calls;
//   - a long write's time starts when it has been sent, and it is dated then, provided that its caller still waits.

const (
	// stuckAfter is how long a connection may move no chunk and still count as moving.
	stuckAfter = 2 * time.Second
	// redateAfter is how long a write must have taken to send for it to get a new date.
	redateAfter = time.Second
)

// motion is what a peer's ticks have seen of its connection's transfers.
type motion struct {
	chunks uint64
	moved  time.Duration // when that count last changed
	// receiving is the time for which answers have been arriving, and latest is when the call of the last of them began.
	receiving, latest time.Duration
}

// watchMotion is called at each tick. It needs mu.
func (p *peer) watchMotion(at time.Duration) {
	m, c := &p.motion, p.conn
	if chunks := c.chunksIn.Load() + c.chunksOut.Load(); chunks != m.chunks {
		m.chunks, m.moved = chunks, at
	}
	if id := c.in.arriving.Load(); id != 0 && at-m.moved < stuckAfter {
		m.receiving, m.latest = m.receiving+tick, cmp.Or(p.calls[id].began, m.latest)
	}
}

// reprieve returns how much longer a call whose time is up may take. It needs mu.
func (p *peer) reprieve(id uint64, c *call, at time.Duration) (more time.Duration) {
	m := &p.motion
	if c.read && m.latest <= c.began+c.timeout {
		more, c.receiving = m.receiving-c.receiving, m.receiving
	}
	if u := c.upload; u != nil {
		if sent := time.Duration(u.sent.Load()); sent != 0 {
			more = sent + c.timeout - at
		} else if at-m.moved < stuckAfter {
			more = stuckAfter
		}
	}
	if !p.pool.config.Node && p.conn.in.arriving.Load() == id && at-m.moved < stuckAfter {
		more = max(more, stuckAfter)
	}
	return more
}

// upload is a client's long write on its way out.
type upload struct {
	// date returns the cluster time, or 0 once the caller has gone.
	date func() int64
	// trailer follows the request's encoding, and overrides its dates and its timeout.
	trailer   []byte
	timeoutMs uint32
	// sent is when its timeout starts, or 0 while it is being sent. ended is set once its call has had an answer or failed.
	sent  atomic.Int64
	ended atomic.Bool
}

func newUpload(req *pb.Request, date func() int64) *upload {
	return &upload{date: date, trailer: appendDates(nil, req.Clock, req.GetTxn().GetSent(), req.TimeoutMs), timeoutMs: req.TimeoutMs}
}

// proceed is called before each chunk, and reports whether the write is still wanted. left is the bytes from that chunk on.
func (u *upload) proceed(queued time.Duration, left int) bool {
	date := u.date()
	if date == 0 || u.ended.Load() {
		u.sent.Store(int64(queued))
		return false
	}
	if at := now(); left <= chunkBytes+len(u.trailer)+idBytes && u.sent.CompareAndSwap(0, int64(at)) && at-queued > redateAfter {
		// The node takes the time that the request spent on the way off its timeout.
		appendDates(u.trailer[:0], date, date, u.timeoutMs+uint32((at-queued).Milliseconds()))
	}
	return true
}

// appendDates takes the same room whatever the numbers are.
func appendDates(buf []byte, clock, sent int64, timeoutMs uint32) []byte {
	buf = appendWide(appendWide(buf, requestClock, uint64(clock)), requestTimeout, uint64(timeoutMs))
	return protowire.AppendBytes(protowire.AppendTag(buf, requestTxn, protowire.BytesType), appendWide(nil, txnSent, uint64(sent)))
}

// appendWide appends a field that is under 2^63 as a varint of nine bytes.
func appendWide(buf []byte, field protowire.Number, value uint64) []byte {
	buf = protowire.AppendTag(buf, field, protowire.VarintType)
	for range 8 {
		buf, value = append(buf, byte(value)|0x80), value>>7
	}
	return append(buf, byte(value))
}
