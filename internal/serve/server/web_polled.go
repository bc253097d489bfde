package server

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
	"github.com/ebbkv/ebb/internal/serve/polledhttp"
)

const (
	webIdleTimeout = 2 * time.Minute
	// webSilence ends the connection of a host that has died. A quiet stream would not fill its buffer for hours.
	webSilence = 30 * time.Second
)

// pollWeb is port.poll.
func (f *front) pollWeb(tcp *net.TCPConn, raw net.Conn, sorted *sortedConn) net.Conn {
	_ = raw.SetDeadline(time.Time{}) // if it has closed, so does the new one
	life, hangUp := context.WithCancel(f.calls)
	c := &webConn{sortedConn: sorted, raw: raw, life: life, now: func() httpapi.Moment { return httpapi.Moment{Clock: f.clusterTime(), Date: f.date()} }}
	c.shortcut = httpapi.NewShortcut(f.api, c)
	c.polled = polledhttp.New(tcp, polledhttp.Options{
		Poller: f.poller, Secure: sorted.secure, Start: sorted.head, IdleTimeout: webIdleTimeout, HungUp: hangUp,
		Shortcut: func(r *polledhttp.Request) bool {
			c.beginRequest()
			return c.shortcut.Take(r)
		},
	})
	sorted.Conn, sorted.head, c.tcp = c.polled, nil, c.polled
	kernel.LimitSilence(c.tcp, webSilence)
	sorted.slot.handOver(c.polled)
	c.polled.Start()
	return c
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
