package polledhttp

import (
	"errors"
	"io"

	"github.com/ebbkv/ebb/internal/transport/socket"
)

// protocol is a Conn as the poller sees it.
type protocol struct{ *Conn }

func (c protocol) Receive(data []byte) (err error) {
	c.mu.Lock()
	if secure := c.options.Secure; secure != nil {
		err = secure.Decrypt(data, c.keep)
	} else {
		err = c.keep(data)
	}
	if len(c.in) >= mostUnread {
		c.paused = true
		c.socket.Pause()
	}
	if c.state != idle && c.state != taken {
		c.readable.Broadcast()
	} else if err == nil {
		c.advance()
	}
	c.mu.Unlock()
	if errors.Is(err, io.EOF) { // TLS has said so
		c.end(nil)
		return nil
	}
	return err
}

// keep adds to the unread bytes. It moves none that the shortcut may be looking at.
func (c *Conn) keep(data []byte) error {
	if !c.offering {
		c.in = append(c.buffer[:0], c.in...)
		c.in = append(c.in, data...)
		c.buffer = c.in
	} else {
		c.in = append(c.in, data...)
	}
	return nil
}

func (c protocol) Output(buf []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.out) == 0 && c.sending {
		c.allSent()
	}
	piece, secure := c.out[:min(len(c.out), mostOutput)], c.options.Secure
	switch c.out = c.out[len(piece):]; {
	case len(piece) > 0 && secure != nil:
		buf, err := secure.Encrypt(buf, piece)
		if err != nil {
			c.socket.Close(err)
		}
		return buf
	case len(piece) > 0:
		return append(buf, piece...)
	case !c.closing || c.state == taken:
	case secure != nil && !c.finished:
		c.finished = true
		return secure.AppendEnd(buf)
	default:
		c.socket.Close(socket.ErrFinished)
	}
	return buf
}

func (c *Conn) allSent() {
	if c.out, c.sending = nil, false; cap(c.answer) > keptBytes {
		c.answer = nil
	}
	if c.sent.Broadcast(); c.state == taken && c.answered {
		c.state = idle
		if c.advance(); c.ended {
			c.readable.Broadcast()
		}
	}
}

func (c protocol) Closed(err error) { c.end(err) }

// end notes that no more will arrive and, unless broken is nil, that nothing can be sent.
func (c *Conn) end(broken error) {
	c.mu.Lock()
	if c.ended = true; broken != nil {
		c.broken = broken
	}
	c.advance()
	c.readable.Broadcast()
	c.sent.Broadcast()
	c.mu.Unlock()
	c.options.HungUp()
}
