// Package gateway carries the requests of one host's programs over one connection to each node. docs/gateway.md is its manual.
//
// A Go client still chooses the node for each try, and dates and numbers it. The gateway passes the try on once, with the caller's
// token, and returns whatever comes back. So it keeps nothing that a right answer depends on, and its death is a lost connection.
// Its own user has no rights. It is needed to connect, and to follow the cluster's nodes and time (follow.go).
// Package server puts the HTTP API and etcd's protocol in front of it, as it does for a node.
//
// The package obeys the rules of package sched, so the simulator runs it unchanged.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

// answerTime is what the gateway's answer needs to reach its caller.
const answerTime = 5 * time.Millisecond

// Config is what a Gateway needs.
type Config struct {
	Runtime sched.Runtime
	// Network has logged in as the gateway's own user, if Logins is set.
	Network route.Network
	Logins  bool
	// Endpoints and Cluster are as in client.Options.
	Endpoints []string
	Cluster   uint64
	// Room is the bytes that the requests in flight may take up.
	Room   int64
	Logger *slog.Logger
}

// Gateway is safe for concurrent use.
type Gateway struct {
	cfg    Config
	rt     sched.Runtime
	router *route.Router
	shares shares
	stop   context.CancelFunc
	tasks  *sched.Group

	// home is the node that is asked for the time, and is sent the requests that name none. It is 0 if another is to be picked.
	home atomic.Uint32
	// heard is when it last answered, on the monotonic clock. policy is set once the gateway can serve.
	heard  atomic.Int64
	policy atomic.Pointer[pb.Policy]
	// moved is set when a node was not at its address.
	moved    atomic.Bool
	draining atomic.Bool
}

// Start returns a gateway, which serves once it has reached the cluster.
func Start(cfg Config) *Gateway {
	g := &Gateway{cfg: cfg, rt: cfg.Runtime, tasks: sched.NewGroup(cfg.Runtime), shares: shares{room: cfg.Room, held: map[string]int64{}}}
	g.router = route.New(route.Config{Runtime: g.rt, Network: route.Wrap(cfg.Network, g), Seeds: cfg.Endpoints, Gateway: true})
	g.router.Directory().SetCluster(cfg.Cluster)
	var ctx context.Context
	ctx, g.stop = g.rt.WithCancel(context.Background())
	g.tasks.Go(func() { g.follow(ctx) })
	return g
}

// Close stops the gateway's own requests.
func (g *Gateway) Close() {
	g.stop()
	g.tasks.Wait()
}

// Drain sends Go clients elsewhere, and returns when their requests have been answered or ctx ends.
func (g *Gateway) Drain(ctx context.Context) {
	for g.draining.Store(true); g.shares.inFlight() > 0 && sched.Sleep(ctx, g.rt, time.Millisecond); {
	}
}

// Send implements route.Network, for any request that the process sends to a node.
func (g *Gateway) Send(address string, req *pb.Request, done func(*pb.Response)) {
	user, cost := req.Token, costOf(req)
	if !g.shares.take(user, cost) {
		done(&pb.Response{Error: errOverShare, Busy: true})
		return
	}
	g.cfg.Network.Send(address, req, func(resp *pb.Response) {
		g.shares.give(user, cost)
		if e := resp.Error; user != "" && e.GetCode() == pb.Code_UNAUTHENTICATED && e.Message != auth.ErrBadToken.Message {
			resp.Error = pb.Errorf(pb.Code_UNREACHABLE, "the gateway cannot connect: %s", e.Message)
		}
		done(resp)
	})
}

var (
	errNotServing  = pb.Errorf(pb.Code_UNREACHABLE, "the gateway is starting or stopping, or is out of touch with the cluster; its log says why")
	errUnknownNode = pb.Errorf(pb.Code_UNREACHABLE, "the gateway has not heard of that node")
)

// Handle passes a Go client's try on, and calls done once with the answer. It never blocks. It modifies req.
func (g *Gateway) Handle(req *pb.Request, done func(*pb.Response)) {
	id, dir := req.Id, g.router.Directory()
	// If one copy of a try is said not to have been delivered, no other may be. A try that is too old to be remembered is left
	// for its node to refuse, which can give a better date.
	admitted := g.router.Admit(req)
	answer := func(resp *pb.Response) {
		if e := resp.Error; admitted != nil && (e.GetCode() == pb.Code_UNREACHABLE || e.GetCode() == pb.Code_OVERLOADED) {
			resp.Error = &pb.Error{Code: pb.Code_INTERRUPTED, Message: e.Message}
		}
		resp.Id = id
		done(resp)
	}
	passed := func(resp *pb.Response) {
		if code := resp.Error.GetCode(); code == pb.Code_UNREACHABLE || code == pb.Code_WRONG_NODE {
			g.moved.Store(true)
		}
		resp.Gateway, resp.GatewayVersion = true, uint32(pb.GateNewest)
		answer(resp)
	}
	switch address := g.addressFor(req); {
	case admitted != nil && !pb.Is(admitted, pb.Code_STALE):
		passed(pb.Failure(admitted))
	case !g.Ready() || g.draining.Load():
		answer(&pb.Response{Error: errNotServing})
	case req.Cluster != 0 && req.Cluster != dir.Cluster():
		answer(pb.Failure(pb.Errorf(pb.Code_WRONG_NODE, "the gateway belongs to cluster %016x, not %016x", dir.Cluster(), req.Cluster)))
	case address == "":
		passed(&pb.Response{Error: errUnknownNode})
	default:
		req.Cluster, req.Via = dir.Cluster(), ""
		req.TimeoutMs -= min(req.TimeoutMs/10, uint32(answerTime.Milliseconds()))
		g.Send(address, req, passed)
	}
}

// addressFor returns that of the node to which a request goes, or "". A caller cannot have the gateway dial anything else.
func (g *Gateway) addressFor(req *pb.Request) string {
	dir := g.router.Directory()
	switch {
	case req.Node != 0 && !req.Relay:
		return dir.Address(req.Node)
	case req.Via == "":
		return dir.Address(g.home.Load())
	case dir.HasAddress(req.Via):
		return req.Via
	}
	return ""
}

// Who returns the user with a token, or the gateway's own for none.
func (g *Gateway) Who(token string) (*pb.User, error) {
	if token != "" && g.Router() == nil {
		return nil, errNotServing
	}
	ctx, cancel := g.rt.WithTimeout(route.WithToken(context.Background(), token), askTimeout)
	defer cancel()
	resp, err := g.router.Any(ctx, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{Who: true}}})
	if user := resp.GetHello().GetCaller(); user != nil && resp.GetHello().Cluster == g.router.Directory().Cluster() {
		return user, nil
	}
	return nil, cmp.Or[error](err, pb.Errorf(pb.Code_UNAVAILABLE, "the node did not say who the user is"))
}

// Endpoints returns some addresses of nodes, for a client in this process.
func (g *Gateway) Endpoints() []string {
	if home := g.router.Directory().Address(g.home.Load()); home != "" {
		return append(slices.Clip(g.cfg.Endpoints), home)
	}
	return g.cfg.Endpoints
}
