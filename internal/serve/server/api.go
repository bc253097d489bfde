package server

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/kernel"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
)

var errNotReady = pb.Errorf(pb.Code_UNAVAILABLE, "this process is starting, or has not reached a cluster")

func (f *front) newAPI() *httpapi.Config {
	logins := &apiLogins{front: f}
	api := &httpapi.Config{
		Connect: func(r *http.Request) *client.Client { return logins.of(auth.SessionOf(r.Context())) },
		DateOf: func(r *http.Request) (int64, error) {
			return dateOf(r.Context().Value(http.LocalAddrContextKey).(net.Addr))
		},
		HungUp: func(r *http.Request) bool {
			return kernel.HungUp(connOf(r).tcp)
		},
		AwaitCaller: func(ctx context.Context, r *http.Request, since httpapi.Moment) (httpapi.Moment, error) {
			return connOf(r).awaitCaller(ctx, since)
		},
		Now: f.clusterTime, Date: f.date, RecordsReadAt: f.node.RecordsReadAt, CutOff: f.node.CutOff, Cluster: f.cluster, Memory: f.requests, Bodies: f.bodies, Version: f.version,
	}
	if f.gateway == nil {
		api.Address, logins.peers = f.address, f.newLocalNetwork()
	}
	return api
}

// apiHandler lets any user in. As in the console, the nodes that hold the data then check each request.
func (f *front) apiHandler() http.Handler {
	api := httpapi.Handler(f.api)
	route := webRoute{pattern: httpapi.Prefix, audience: users}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r, err := f.logIn(route, w, r)
		cluster := f.cluster()
		httpapi.TellCluster(w.Header(), cluster)
		if err = cmp.Or(f.checkHost(r.Host), httpapi.CheckOrigin(r), httpapi.CheckCluster(r, cluster), err); err == nil && !f.servesAPI() {
			err = errNotReady
		}
		if f.draining.Load() {
			w.Header().Set("Connection", "close") // so that no request is on its way when the node stops
		}
		if err != nil {
			httpapi.Refuse(w, r, err)
			return
		}
		f.admitToShortcut(r)
		api.ServeHTTP(w, r)
	})
}

// cluster returns the id of the node's cluster, or 0 until it has joined one.
func (f *front) cluster() uint64 {
	if router := f.node.Router(); router != nil {
		return router.Directory().Cluster()
	}
	return 0
}

// servesAPI is true of a node that is stopping too, since a load balancer takes a while to notice that.
func (f *front) servesAPI() bool {
	return f.node.Router() != nil && (f.node.Ready() || f.draining.Load())
}

// maxAPILogins bounds the clients that a node keeps, each of which caches the routes that its user has needed.
const maxAPILogins = 64

// apiLogins keeps a Go client for each token that is in use.
type apiLogins struct {
	front   *front
	peers   route.Network
	mu      sync.Mutex
	byToken map[string]*client.Client
}

func (l *apiLogins) of(session auth.Session) *client.Client {
	token := cmp.Or(session.Token(), string(session.Login()))
	l.mu.Lock()
	defer l.mu.Unlock()
	login, known := l.byToken[token]
	if known {
		return login
	}
	if l.byToken == nil {
		l.byToken = map[string]*client.Client{}
	}
	for other := range l.byToken { // in no order, so that more users than that do not all miss
		if len(l.byToken) >= maxAPILogins {
			delete(l.byToken, other)
		}
	}
	network := &userNetwork{front: l.front, peers: l.peers, session: session}
	options := client.Options{Endpoints: []string{l.front.address}, Cluster: l.front.node.Router().Directory().Cluster()}
	if g := l.front.gateway; g != nil {
		network.peers, options.Endpoints = g, g.Endpoints()
	}
	login = client.Over(sched.Real, network, options)
	l.byToken[token] = login
	return login
}
