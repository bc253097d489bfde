package server

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
	"github.com/ebbkv/ebb/internal/serve/polledhttp"
)

// A plain HTTP request does not say when it was sent, and the network can deliver it long after its caller has gone, while
// losing the close that follows it. HTTP/1 has no ping. But a machine acknowledges bytes only for a socket that is still open,
// and resets one that has been closed. So once bytes have been acknowledged, the caller was there after they were written.
//
// If nothing has been written lately, the node sends the first byte of the answer early. That is known before the answer is.
// If a slow reader has a backlog, nothing need be written: the bytes that have yet to leave the machine serve as well.

// answerStart begins every response, so a request has a probe for each of its bytes.
const answerStart = "HTTP/1."

var interimAnswer = []byte("HTTP/1.1 100 ")

// webConn is an HTTP connection that knows when its caller was last there.
type webConn struct {
	*sortedConn
	tcp kernel.Socket
	// polled is the connection beneath, and raw the one that it has replaced, which keeps the slot and the epoch.
	polled *polledhttp.Conn
	raw    net.Conn
	// life ends when the caller hangs up.
	life     context.Context
	shortcut *httpapi.Shortcut
	now      func() httpapi.Moment

	mu sync.Mutex
	// written is the moment of the latest write, and heard the latest at which the caller is known to have been there.
	written, heard httpapi.Moment
	// queuedAnswer counts as written once the next request begins, for only then has it surely reached the kernel.
	queuedAnswer httpapi.Moment
	// queued, if set, is a moment at which no more than left bytes had left the machine.
	queued httpapi.Moment
	left   uint64
	// early counts the bytes of answerStart that have been sent ahead of the answer. answering says that the rest has begun to follow.
	early     int
	answering bool
}

func (c *webConn) LocalAddr() net.Addr { return c.raw.LocalAddr() }
func (c *webConn) Close() error        { return c.raw.Close() }

// beginRequest notes that the next thing to be written is the start of a response.
func (c *webConn) beginRequest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answering = false; c.written.Before(c.queuedAnswer) {
		c.written = c.queuedAnswer
	}
	c.queuedAnswer = httpapi.Moment{}
}

func (c *webConn) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	rest := c.unsent(data)
	n, err := c.write(rest)
	return len(data) - len(rest) + n, err
}

// Answer is that of polledhttp.Conn.
func (c *webConn) Answer(data []byte) {
	c.mu.Lock()
	if data = c.unsent(data); len(data) > 0 {
		c.queuedAnswer = c.now()
	}
	c.mu.Unlock()
	c.polled.Answer(data)
}

// unsent returns the next part of a response, without what has been sent early. It needs the lock.
func (c *webConn) unsent(data []byte) []byte {
	skipped := min(c.early, len(data))
	c.early, c.answering = c.early-skipped, c.answering || !bytes.HasPrefix(data, interimAnswer)
	return data[skipped:]
}

// HeardSince reports whether awaitCaller would return at once.
func (c *webConn) HeardSince(since httpapi.Moment) bool {
	heard, _, _ := c.listen(since, new(true))
	return !heard.Before(since)
}

// write needs the lock. It lets go of that while a part of the answer waits for room, since no probe can then come between.
func (c *webConn) write(data []byte) (n int, err error) {
	before := c.now()
	if c.answering {
		c.mu.Unlock()
		n, err = c.sortedConn.Write(data)
		c.mu.Lock()
	} else {
		n, err = c.sortedConn.Write(data)
	}
	if n > 0 {
		c.written = before
	}
	return n, err
}

// awaitCaller returns the latest moment at which the caller is known to have been there. It first probes for one from since on, if it can.
func (c *webConn) awaitCaller(ctx context.Context, since httpapi.Moment) (httpapi.Moment, error) {
	for pause, probed := 50*time.Microsecond, false; ; pause = min(2*pause, 5*time.Millisecond) {
		heard, final, err := c.listen(since, &probed)
		if final || err != nil {
			return heard, err
		}
		if kernel.HungUp(c.tcp) || !sched.Sleep(ctx, sched.Real, pause) {
			return heard, net.ErrClosed
		}
	}
}

// listen is one look of awaitCaller. final says that waiting would bring no later moment, or need not.
func (c *webConn) listen(since httpapi.Moment, probed *bool) (heard httpapi.Moment, final bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.written.Before(since) && !*probed && !c.answering && c.early < len(answerStart) {
		_, err = c.write([]byte{answerStart[c.early]})
		c.early, *probed = c.early+1, true
	}
	if !c.heard.Before(c.written) && !c.heard.Before(since) {
		return c.heard, true, err
	}
	drained := kernel.Acknowledged(c.tcp)
	if drained {
		c.hear(c.written)
	} else {
		c.followBacklog()
	}
	return c.heard, drained || !c.heard.Before(since), err
}

func (c *webConn) hear(m httpapi.Moment) {
	c.heard = httpapi.Moment{Clock: max(c.heard.Clock, m.Clock), Date: max(c.heard.Date, m.Date)}
}

// followBacklog notes whether the caller has acknowledged bytes that had not left at an earlier look.
func (c *webConn) followBacklog() {
	now := c.now()
	left, acknowledged := kernel.Progress(c.tcp)
	if acknowledged > c.left {
		c.hear(c.queued)
	}
	if acknowledged > c.left || left == c.left {
		c.queued, c.left = now, left
	}
}
