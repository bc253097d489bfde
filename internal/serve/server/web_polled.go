package server

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
	"github.com/ebbkv/ebb/internal/serve/polledhttp"
)

const webIdleTimeout = 2 * time.Minute

// pollWeb is port.poll.
func (f *front) pollWeb(tcp *net.TCPConn, raw net.Conn, sorted *sortedConn) net.Conn {
	life, hangUp := context.WithCancel(f.calls)
	c := &webConn{sortedConn: sorted, life: life, now: func() httpapi.Moment { return httpapi.Moment{Clock: f.clusterTime(), Date: f.date()} }}
	c.shortcut = httpapi.NewShortcut(f.api, c)
	c.polled = sorted.moveTo(tcp, raw, polledhttp.Options{
		Poller: f.poller, IdleTimeout: webIdleTimeout, HungUp: hangUp,
		Shortcut: func(r *polledhttp.Request) bool {
			c.beginRequest()
			return c.shortcut.Take(r)
		},
	})
	c.tcp = c.polled
	c.polled.Start()
	return c
}

// movedConn is a connection on the poller. raw is the one that it has replaced, which keeps the seat and the epoch.
type movedConn struct {
	*polledhttp.Conn
	raw net.Conn
}

func (c movedConn) LocalAddr() net.Addr { return c.raw.LocalAddr() }
func (c movedConn) Close() error        { return c.raw.Close() }

// moveTo gives the connection's socket to a poller. The caller must start what it returns.
func (c *sortedConn) moveTo(tcp *net.TCPConn, raw net.Conn, options polledhttp.Options) *polledhttp.Conn {
	_ = raw.SetDeadline(time.Time{}) // if it has closed, so does the new one
	options.Secure, options.Start = c.secure, c.head
	polled := polledhttp.New(tcp, options)
	c.Conn, c.head = movedConn{polled, raw}, nil
	c.seat.handOver(polled)
	return polled
}

// admitToShortcut lets the connection's later requests with the same credentials be served on the poller, while nothing has changed.
func (f *front) admitToShortcut(r *http.Request) {
	conn := connOf(r)
	if conn.shortcut.Knows(r) {
		return
	}
	session := auth.SessionOf(r.Context())
	ctx := context.WithValue(context.WithValue(conn.life, connKey{}, conn), http.LocalAddrContextKey, conn.LocalAddr())
	conn.shortcut.Admit(r.WithContext(withSession(ctx, session)), func() bool {
		_, err := session.User()
		return err == nil && !f.draining.Load() && f.node.Left() == nil && f.servesAPI()
	})
}
