// Package polledhttp lets a node's poller serve the commonest HTTP requests, and leaves all the rest to net/http.
//
// The poller reads and writes every connection. net/http is given a [Conn], in whose Read it sleeps between requests. When a whole
// plain request has arrived, it is offered to a shortcut, which answers without waking any goroutine. Any other is lent to
// net/http, a part at a time, so that it never holds bytes of the next. It says itself how long the body is.
//
//	        ┌──────────▶ taken ── answer sent ───────────────────────────────┐
//	idle ───┤                                                                ├──▶ idle
//	        └─▶ inHead ── StateActive ──▶ parsed ── Begin ──▶ inBody ── StateIdle
//
// If the end of a request is not known, as with a chunked body, net/http keeps the connection for good.
package polledhttp

import (
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/transport"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

const (
	// Reading pauses while a plain request's worth of bytes is unread, so a connection holds that and one read at most.
	mostUnread, mostRead = maxHead + maxBody, 32 << 10
	// mostOutput bounds what is copied for the kernel at a time, and keptBytes the buffers of an idle connection.
	mostOutput, keptBytes = 128 << 10, 4 << 10
	// bodyPatience is how long a body may trail its head before net/http, which has the limits for slow senders, gets both.
	bodyPatience = 50 * time.Millisecond
	// ClosePatience is how long Close lets an answer take.
	ClosePatience = time.Second
)

type state int

const (
	inHead state = iota
	parsed
	inBody
	forGood
	idle
	taken
)

// Options complete a connection. Its functions must not block.
type Options struct {
	Poller *socket.Poller // may be nil
	// Secure is set once TLS has shaken hands. Start has the bytes that have been read from it, or from the socket.
	Secure *transport.Secure
	Start  []byte
	// Shortcut reports whether it takes a request. If so, it must call Answer once, at any time.
	Shortcut func(*Request) bool
	// HungUp is told that no more will arrive, perhaps repeatedly.
	HungUp func()
	// IdleTimeout is the server's, which the shortcut's requests renew.
	IdleTimeout time.Duration
}

// Conn is an HTTP/1 connection. Its server must call Track and Begin.
type Conn struct {
	options       Options
	socket        socket.Conn
	local, remote net.Addr

	mu    sync.Mutex
	state state
	// in is the unread end of buffer. left is how much of it belongs to a body that has been lent.
	in, buffer []byte
	left       int64
	// lineEmpty says that the head that is being lent has nothing on its present line.
	lineEmpty bool
	paused    bool
	// request is the shortcut's. offering says that it is being offered, answered that Answer has been called, and
	// renewed that one has been taken since the read deadline was set.
	request                     Request
	offering, answered, renewed bool
	trailing                    *time.Timer

	// out is the unsent end of a Write's argument, or of answer. sending says that the kernel has yet to take all of it.
	out, answer []byte
	sending     bool

	readable, sent  sync.Cond
	readBy, writeBy time.Time
	// ended says that the caller will send no more, closing that Close has been called, and finished that all is sent since.
	ended, closing, finished bool
	// broken is why the socket has closed.
	broken error
}

// New takes a connection over, which must have no deadline. Nothing is read until Start.
func New(raw net.Conn, options Options) *Conn {
	c := &Conn{options: options, local: raw.LocalAddr(), remote: raw.RemoteAddr(), buffer: options.Start, in: options.Start}
	c.readable.L, c.sent.L = &c.mu, &c.mu
	c.socket = socket.New(raw, protocol{c}, socket.Options{Poller: options.Poller, MostRead: mostRead, Ended: func() { c.end(nil) }})
	return c
}

// Start begins the traffic.
func (c *Conn) Start() {
	if secure := c.options.Secure; secure != nil {
		secure.Detach()
		if err := (protocol{c}).Receive(nil); err != nil {
			c.socket.Close(err)
		}
	}
	c.socket.Start()
}

// Control is that of socket.Conn.
func (c *Conn) Control(f func(fd uintptr)) error { return c.socket.Control(f) }

// Track is for http.Server.ConnState.
func (c *Conn) Track(s http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case s == http.StateActive && c.state == inHead:
		c.state = parsed
	case s == http.StateIdle && c.state == inBody && c.left == 0:
		c.state = idle
		c.advance()
	case s == http.StateIdle:
		c.lend(forGood)
	}
}

// Begin must come first in the server's handler.
func (c *Conn) Begin(r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left = r.ContentLength; c.state == parsed && c.left >= 0 {
		c.lend(inBody)
	} else {
		c.lend(forGood)
	}
}

// Answer ends the request that the shortcut has taken, with whatever of the response it has not passed to Write. It never blocks.
func (c *Conn) Answer(response []byte) {
	c.mu.Lock()
	c.answer = append(c.answer[:0], response...)
	c.out, c.sending, c.answered = c.answer, true, true
	c.mu.Unlock()
	c.socket.Flush()
}

// The methods below need the lock.

func (c *Conn) lend(s state) {
	c.state = s
	c.readable.Broadcast()
}

// advance finds a server for each request that has arrived, while none is being served. It lets go of the lock meanwhile.
func (c *Conn) advance() {
	for c.state == idle && len(c.in) > 0 && !c.offering && !c.closing {
		switch size := c.request.parse(c.in); {
		case c.in[0] == '\r' || c.in[0] == '\n': // some callers end a body with a line break that they do not count
			c.consume(1)
		case size == 0 || c.ended:
			c.lendHead()
		case size > len(c.in):
			c.awaitBody()
			return
		default:
			c.offer(size)
		}
	}
}

func (c *Conn) lendHead() {
	c.stopAwaitingBody()
	c.lineEmpty = false
	c.lend(inHead)
}

func (c *Conn) offer(size int) {
	c.stopAwaitingBody()
	c.state, c.offering, c.answered = taken, true, false
	c.mu.Unlock()
	took := c.options.Shortcut(&c.request)
	c.mu.Lock()
	if c.offering = false; took {
		c.renewed = true
		c.consume(size)
	} else if c.lendHead(); c.closing {
		c.socket.Flush()
	}
}

func (c *Conn) awaitBody() {
	if c.trailing != nil {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(bodyPatience, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.trailing == timer {
			c.lendHead()
		}
	})
	c.trailing = timer
}

func (c *Conn) stopAwaitingBody() {
	if c.trailing != nil {
		c.trailing.Stop()
		c.trailing = nil
	}
}

func (c *Conn) consume(n int) {
	if c.in = c.in[n:]; c.paused && len(c.in) < mostUnread {
		c.paused = false
		c.socket.Resume()
	}
	if len(c.in) == 0 && cap(c.buffer) > keptBytes && c.left <= 0 {
		c.in, c.buffer, c.request.Body = nil, nil, nil
	}
}
