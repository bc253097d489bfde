package transport

import (
	"encoding/binary"
	"time"

	"github.com/ebbkv/ebb/internal/transport/credit"
)

// A connection obeys package credit if both its ends said in the handshake that they can. Release 0.5.0 cannot.

const markBytes = 17

// flow is a connection's flow control. The connection's lock guards it.
type flow struct {
	window *credit.Window // nil if the connection has none
	// Among the queued frames, urgent says that there is a heartbeat, and exempt that there is more than short messages.
	// Chunks have a window of their own, and each ping, pong or offer waits for the answer to the last.
	urgent, exempt bool
	// grant has a flush made when a grant is due.
	grant *time.Timer
}

// useCredits is called before the connection starts.
func (c *conn) useCredits(roundTrip time.Duration, client bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flow.window = credit.New(now(), roundTrip, client)
}

// queueTime returns how long a queue the connection's last round trip met, if it knows.
func (c *conn) queueTime() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flow.window == nil {
		return 0
	}
	return c.flow.window.Queue(now())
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
	return append(buf, byte(m.Within/time.Millisecond))
}

func (c *conn) takeMark(body []byte) error {
	f := &c.flow
	if f.window == nil || len(body) != markBytes {
		return breach("a mark of %d bytes, or one that was not agreed", len(body))
	}
	word := func(i int) uint32 { return binary.BigEndian.Uint32(body[4*i:]) }
	m := credit.Mark{Sent: word(0), Seen: word(1), Clock: word(2), Echo: word(3), Within: time.Duration(body[markBytes-1]) * time.Millisecond}
	c.mu.Lock()
	at := now()
	stopped := len(c.queue) > 0 && !f.window.Open(at, f.urgent)
	switch f.window.Read(at, m); {
	case m.Within == 0:
	case f.grant == nil:
		f.grant = time.AfterFunc(m.Within, c.flush)
	default:
		f.grant.Reset(m.Within)
	}
	if c.mu.Unlock(); stopped {
		c.flush()
	}
	return nil
}
