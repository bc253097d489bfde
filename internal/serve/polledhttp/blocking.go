package polledhttp

import (
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// Read gives net/http the bytes of the request that it has been lent.
func (c *Conn) Read(buf []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(buf) > 0 {
		if c.closing {
			return 0, c.failure("read", net.ErrClosed)
		} else if passed(c.readBy) && !c.renew() {
			return 0, c.failure("read", os.ErrDeadlineExceeded)
		}
		switch n := c.lendable(min(len(buf), len(c.in))); {
		case n > 0:
			copy(buf, c.in[:n])
			c.consume(n)
			return n, nil
		case c.broken != nil:
			return 0, c.failure("read", c.broken)
		case c.ended && len(c.in) == 0 && c.state != taken:
			return 0, io.EOF
		}
		wait(&c.readable, c.readBy)
	}
	return 0, nil
}

// renew puts the idle timeout off, if the shortcut has been at work.
func (c *Conn) renew() bool {
	if c.state == idle && c.renewed || c.state == taken && (c.renewed || !c.answered) {
		c.readBy, c.renewed = time.Now().Add(c.options.IdleTimeout), false
		return true
	}
	return false
}

// lendable returns how many of the next bytes net/http is to have, up to most, and counts them as lent.
func (c *Conn) lendable(most int) int {
	switch c.state {
	case inHead: // up to an empty line, where it may end
		for i, b := range c.in[:most] {
			if b == '\n' && c.lineEmpty {
				return i + 1
			}
			c.lineEmpty = b == '\n' || b == '\r' && c.lineEmpty
		}
	case inBody:
		most = int(min(int64(most), c.left))
		c.left -= int64(most)
	case forGood:
	default:
		return 0
	}
	return most
}

// Write returns once the kernel has taken all of data. Calls must come one at a time. A timeout closes the connection.
func (c *Conn) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == parsed { // the server answers by itself, and may then read on
		c.lend(forGood)
	}
	if c.broken != nil || c.closing && c.state != taken {
		return 0, c.failure("write", net.ErrClosed)
	}
	c.out, c.sending = data, true
	c.mu.Unlock()
	c.socket.FlushNow()
	c.mu.Lock()
	for c.sending {
		if c.broken == nil && passed(c.writeBy) {
			c.broken = os.ErrDeadlineExceeded
			c.socket.Close(c.broken)
		}
		if c.broken != nil {
			c.out = nil
			return 0, c.failure("write", c.broken)
		}
		wait(&c.sent, c.writeBy)
	}
	return len(data), nil
}

// Close ends the connection once the shortcut's answer has been sent, or after ClosePatience. It never blocks.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closing && c.broken == nil {
		time.AfterFunc(ClosePatience, func() { c.socket.Close(net.ErrClosed) })
		c.socket.Flush()
	}
	c.closing = true
	c.readable.Broadcast()
	return nil
}

// failure has the form by which net/http knows an error of the network from a bad request.
func (c *Conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// wait is changed.Wait, until a deadline unless that is zero.
func wait(changed *sync.Cond, deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() {
			changed.L.Lock()
			defer changed.L.Unlock()
			changed.Broadcast()
		}).Stop()
	}
	changed.Wait()
}

func (c *Conn) setDeadline(of *time.Time, changed *sync.Cond, t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	*of = t
	changed.Broadcast()
	return nil
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.setDeadline(&c.readBy, &c.readable, t) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.setDeadline(&c.writeBy, &c.sent, t) }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // it never fails
	return c.SetWriteDeadline(t)
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }
