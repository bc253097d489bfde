package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
	"github.com/ebbkv/ebb/internal/serve/metrics"
)

// webRoute is an HTTP route, which cannot exist without an audience.
type webRoute struct {
	pattern  string
	audience audience
	handler  http.Handler
}

const metricsRoute = "GET /metrics"

func (f *front) webRoutes() []webRoute {
	return append(f.consoleRoutes(), []webRoute{
		{"GET /healthz", anyone, f.probe(func() bool { return true })},
		{"GET /readyz", anyone, f.readiness()},
		{metricsRoute, users, f.serveMetrics()},
		{"GET /debug/pprof/", administrators, http.HandlerFunc(pprof.Index)},
		{"GET /debug/pprof/profile", administrators, http.HandlerFunc(pprof.Profile)},
		{"GET /debug/pprof/trace", administrators, http.HandlerFunc(pprof.Trace)},
	}...)
}

type connKey struct{}

func connOf(r *http.Request) *webConn { return r.Context().Value(connKey{}).(*webConn) }

func (f *front) newWebServer() *http.Server {
	mux := http.NewServeMux()
	for _, route := range f.webRoutes() {
		mux.Handle(route.pattern, f.admitWeb(route))
	}
	pages, api := http.NewCrossOriginProtection().Handler(mux), f.apiHandler()
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			connOf(r).polled.Begin(r)
			connOf(r).beginRequest()
			if strings.HasPrefix(r.URL.Path, httpapi.Prefix) {
				api.ServeHTTP(w, r) // which gives its refusals in JSON
			} else {
				pages.ServeHTTP(w, r)
			}
		}),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		ConnState: func(conn net.Conn, state http.ConnState) { conn.(*webConn).polled.Track(state) },
		// It would read a body that the connection has not been told of.
		DisableGeneralOptionsHandler: true,
		ReadHeaderTimeout:            greetTimeout,
		IdleTimeout:                  webIdleTimeout,
		MaxHeaderBytes:               64 << 10,
		ErrorLog:                     slog.NewLogLogger(f.logger.Handler(), slog.LevelWarn),
	}
}

// closeWeb gives the requests in progress a moment to finish. One that is cut off leaves its caller unsure of the outcome.
func (f *front) closeWeb() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = f.web.Shutdown(ctx)
	_ = f.web.Close()
	for f.api.Running.Load() > 0 && sched.Sleep(ctx, sched.Real, time.Millisecond) {
	}
	f.endCalls()
}

// logIn checks a request against its route's audience, and returns it with the caller's session in its context.
func (f *front) logIn(route webRoute, w http.ResponseWriter, r *http.Request) (*http.Request, error) {
	r = r.WithContext(r.Context())
	conn := connOf(r)
	r.TLS = conn.tls
	session, login := f.guard.LoginHTTP(r)
	via := "console"
	if route.pattern == httpapi.Prefix || route.pattern == metricsRoute || route.audience != users {
		via = "http"
	}
	session = session.From(sourceOf(r.RemoteAddr, via))
	if login == nil && route.audience != anyone && route.pattern != httpapi.Prefix {
		_, login = session.Confirm() // a gateway answers these itself, so no node would check the token
	}
	err := route.audience.admit(session, login)
	f.guard.NoteRefusal(session, route.pattern, err)
	if err == nil && route.audience != anyone {
		// A node that has left cannot tell who is still a user. Without logins, its own metrics need no such word.
		if route.pattern != metricsRoute || f.guard.Secure() {
			err = f.node.Left()
		}
		err = cmp.Or(err, conn.slot.LoggedIn(false))
	}
	if !conn.slot.known.Load() {
		w.Header().Set("Connection", "close")
	}
	return r.WithContext(withSession(r.Context(), session)), err
}

// admitWeb serves a route to its audience.
func (f *front) admitWeb(route webRoute) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r, err := f.logIn(route, w, r)
		if err == nil && route.audience != anyone && f.loopback {
			err = f.checkHost(r.Host)
		}
		switch {
		case err == nil:
			route.handler.ServeHTTP(w, r)
		case r.TLS == nil && f.guard.Secure():
			// No challenge, which would have a browser send the password in the clear.
			http.Error(w, "this node serves this page only over https", http.StatusForbidden)
		case pb.Is(err, pb.Code_UNAUTHENTICATED):
			w.Header().Set("WWW-Authenticate", `Basic realm="Ebb", charset="UTF-8"`)
			http.Error(w, "give a bearer token, or a user's name with its token as the password", http.StatusUnauthorized)
		case pb.Is(err, pb.Code_DENIED):
			http.Error(w, err.Error(), http.StatusForbidden)
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

// checkHost protects a node without logins from a web page whose own name has been pointed at the node.
func (f *front) checkHost(host string) error {
	name := strings.ToLower((&url.URL{Host: host}).Hostname())
	if f.guard.Secure() || host == f.address || name == "localhost" || net.ParseIP(name) != nil {
		return nil
	}
	return pb.Errorf(pb.Code_DENIED, "without certificates, this node answers only to localhost, IP addresses and the address that it advertises")
}

func (f *front) readiness() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.probe(func() bool { return f.ready() && (!r.URL.Query().Has("caught-up") || f.node.CaughtUp()) }).ServeHTTP(w, r)
	})
}

func (f *front) probe(ok func() bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if httpapi.TellCluster(w.Header(), f.cluster()); ok() {
			_, _ = fmt.Fprintln(w, "ok")
		} else {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
		}
	})
}

// measure gathers the metrics. Only the meta range's leader speaks for the cluster, so that a
// scrape of every node does not ask it once for each.
func (f *front) measure(ctx context.Context) metrics.State {
	state := metrics.State{
		Version: f.version, Ready: f.ready(), Shortcuts: f.api.Taken.Load(),
		Connections: int64(f.port.slots.open()), HeldBytes: f.native.Memory.Held() + f.bodies.Held(), Refused: f.native.Memory.Refused() + f.bodies.Refused(),
	}
	state.Timings, state.Budget = f.node.Timings()
	if f.certs != nil {
		state.CertExpires = f.certs.Expires()
	}
	status, err := f.node.Status(ctx)
	if err != nil || status.GetNode().GetId() == 0 {
		return state
	}
	known := f.ask(ctx, &pb.Request{Op: &pb.Request_Lookup{Lookup: new(pb.Lookup)}})
	state.Store, state.Now, state.Retention = status.Store, known.Clock, known.GetLookup().GetRetention()
	if known.GetLookup().GetMeta().GetLeader() == status.Node.Id {
		state.Cluster = f.ask(ctx, &pb.Request{Op: &pb.Request_GetStatus{GetStatus: new(pb.GetStatus)}}).GetStatus()
		state.Backups = f.ask(ctx, &pb.Request{Op: &pb.Request_ListBackupJobs{ListBackupJobs: new(pb.ListBackupJobs)}}).GetBackupJobs()
		state.Feeds = f.ask(ctx, &pb.Request{Op: &pb.Request_ListFeeds{ListFeeds: new(pb.ListFeeds)}}).GetFeeds()
		state.Checks = f.ask(ctx, &pb.Request{Op: &pb.Request_ListChecks{ListChecks: new(pb.ListChecks)}}).GetChecks()
	}
	return state
}
