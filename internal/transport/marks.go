package transport

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport/credit"
)

// A connection obeys package credit if both its ends said in the handshake that they can. Release 0.5.0 cannot.

const markBytes = 18

// flow is a connection's flow control. The connection's lock guards it.
type flow struct {
	window *credit.Window // nil if the connection has none
	// Among the queued frames, urgent says that there is a heartbeat, and exempt that there is more than short messages.
	// Chunks have a window of their own, and each ping, pong or offer waits for the answer to the last.
	urgent, exempt bool
	// timer has a flush made at the window's Next.
	timer *time.Timer
}

// useCredits is called before the connection starts. feeds and tells are the window's. If it feeds one, it leads to neighbour.
func (c *conn) useCredits(roundTrip time.Duration, neighbour string, feeds, tells *credit.Gauge) {
	w := credit.New(now(), roundTrip)
	if feeds != nil {
		w.Feed(feeds, neighbour)
	} else if w.Tells = tells; tells != nil {
		tells.Clients.Add(1)
		context.AfterFunc(c.ctx, func() { tells.Clients.Add(-1) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flow.window = w
}

// gaugeFor returns the node's gauge if a connection has the role wanted, or else nil. The pool may be nil.
func (p *Pool) gaugeFor(role, wanted pb.Greeting_Role) *credit.Gauge {
	if p == nil || role != wanted {
		return nil
	}
	return &p.gauge
}

// lull is the window's Lull, or 0.
func (c *conn) lull() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flow.window == nil {
		return 0
	}
	return c.flow.window.Lull(now())
}

// markWrite reports whether there is to be a write, and ends the queue with its mark. It needs mu.
func (c *conn) markWrite() bool {
	f := &c.flow
	if f.window == nil {
		return true
	}
	var m credit.Mark
	switch at := now(); {
	case len(c.queue) > 0 && (f.exempt || c.unsent.Load() >= chunkBytes || f.window.Open(at, f.urgent)): // so many bytes fill their packets
		m = f.window.Write(at)
	case f.window.Due(at):
		m = f.window.Grant(at)
	default:
		if next := f.window.Next(at, len(c.queue) > 0); next > 0 && f.timer == nil {
			f.timer = time.AfterFunc(next, c.flush)
		} else if next > 0 {
			f.timer.Reset(next)
		}
		return false
	}
	c.queue, f.urgent, f.exempt = append(c.queue, frame{kind: kindMark}), false, false
	c.mark = m
	return true
}

func appendMark(buf []byte, m credit.Mark) []byte {
	buf = appendHeader(buf, kindMark, markBytes)
	for _, n := range [...]uint32{m.Sent, m.Seen, m.Clock, m.Echo} {
		buf = binary.BigEndian.AppendUint32(buf, n)
	}
	return append(buf, byte(m.Within/time.Millisecond), byte(m.Queue/time.Millisecond))
}

func (c *conn) takeMark(body []byte) error {
	f := &c.flow
	if f.window == nil || len(body) != markBytes {
		return breach("a mark of %d bytes, or one that was not agreed", len(body))
	}
	word := func(i int) uint32 { return binary.BigEndian.Uint32(body[4*i:]) }
	m := credit.Mark{Sent: word(0), Seen: word(1), Clock: word(2), Echo: word(3)}
	m.Within, m.Queue = time.Duration(body[markBytes-2])*time.Millisecond, time.Duration(body[markBytes-1])*time.Millisecond
	c.mu.Lock()
	arrived := now()
	if s, late := c.socket.Load(), f.window.Lateness(arrived, m); s != nil && late > 0 {
		arrived -= min(kernel.SinceArrival(*s), late)
	}
	f.window.Read(arrived, m)
	due := len(c.queue) > 0 || m.Within > 0
	if c.mu.Unlock(); due {
		c.flush()
	}
	return nil
}
