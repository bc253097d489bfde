package server

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
)

// A proxy can deliver a form long after its browser has gone, and a page may be open for hours before its form is sent.
// So a form without a fresh date is redirected to an address that has one. Only a browser that still waits sends it again.
// The ticket that its change needs goes through the browser in the same way: see meta.Tickets.
// Every browser names a form's Origin. Other programs may follow no redirect, so they are treated as the API's undated callers are.

const (
	// sentParam and the date end the query, but for any ticketParam and ticket.
	sentParam, ticketParam = "&sent=", "&ticket="
	// formLife is how long after its date a form may start a change.
	formLife = time.Minute - route.TryLife
)

// whileBrowserWaits lets a form change the cluster only if its sender is still there.
func (f *front) whileBrowserWaits(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query, rest, _ := strings.Cut(r.URL.RawQuery, sentParam)
		date, ticket, _ := strings.Cut(rest, ticketParam)
		sendBack := func(suffix string) {
			http.Redirect(w, r, r.URL.EscapedPath()+"?"+query+sentParam+strconv.FormatInt(f.clusterTime(), 10)+suffix, http.StatusTemporaryRedirect)
		}
		sent, err := strconv.ParseInt(date, 10, 64)
		dated := err == nil
		if now, life := f.clusterTime(), route.TryLife.Microseconds(); !dated && r.Header.Get("Origin") == "" {
			sent = now
		} else if !dated || sent < now-life || sent > now+life {
			sendBack("")
			return
		}
		origin, err := f.originOfForm(r, sent)
		if err != nil {
			if w.Header().Set("Connection", "close"); dated {
				sendBack("") // a browser that is still there sends it again, on a connection from after the stall
			} else {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			}
			return
		}
		page := &formAnswer{ResponseWriter: w}
		if page.Held, _ = strconv.ParseUint(ticket, 10, 64); dated {
			origin.Tickets, page.OnlyRewinds = &page.TicketRelay, !f.node.Policy().Allows(pb.GateFormTickets)
		}
		form := r.Clone(route.WithOrigin(r.Context(), origin))
		form.URL.RawQuery = query // or the page's links would carry the date
		if next.ServeHTTP(page, form); page.Issued != 0 && page.Held != 0 {
			sendBack("") // its ticket was void, so it goes through all its checks again
		} else if page.Issued != 0 {
			sendBack(ticketParam + strconv.FormatUint(page.Issued, 10))
		}
	})
}

// formAnswer drops the page of a form that has been issued a ticket, since that form is redirected instead.
type formAnswer struct {
	http.ResponseWriter
	route.TicketRelay
}

func (a *formAnswer) WriteHeader(status int) {
	if a.Issued == 0 {
		a.ResponseWriter.WriteHeader(status)
	}
}

func (a *formAnswer) Write(p []byte) (int, error) {
	if a.Issued != 0 {
		return len(p), nil
	}
	return a.ResponseWriter.Write(p)
}

func (a *formAnswer) FlushError() error {
	if a.Issued != 0 {
		return nil
	}
	return http.NewResponseController(a.ResponseWriter).Flush()
}

// Unwrap is for http.ResponseController.
func (a *formAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

var errBrowserGone = pb.Errorf(pb.Code_UNAVAILABLE, "the browser no longer waits for the form's answer")

// originOfForm allows a form's changes only while its browser is known to be there, and ends them at a stall.
// Otherwise its sender may since have found them not made.
func (f *front) originOfForm(r *http.Request, sent int64) (*route.Origin, error) {
	local := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	date, err := local.(datedAddr).conn.date()
	if err != nil {
		return nil, err
	}
	conn, deadline := connOf(r), time.Now().Add(formLife)
	return &route.Origin{Expires: min(date, sent) + formLife.Microseconds(), Allowed: func() error {
		ctx, cancel := context.WithDeadline(r.Context(), deadline)
		defer cancel()
		since := httpapi.Moment{Clock: max(date, f.clusterTime()-httpapi.HeardLately.Microseconds())}
		if _, err := conn.awaitCaller(ctx, since); err != nil || kernel.HungUp(conn.tcp) {
			return errBrowserGone
		}
		_, err := dateOf(local)
		return err
	}}, nil
}
