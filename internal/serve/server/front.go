package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/audit"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/etcdapi"
	"github.com/ebbkv/ebb/internal/serve/gateway"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
	"github.com/ebbkv/ebb/internal/transport"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

// backend is what the front needs of a node.
type backend interface {
	Handle(req *pb.Request, done func(*pb.Response))
	Deliver(*pb.Packet)
	DeliverLarge(context.Context, *pb.Packet)
	Router() *route.Router
	Policy() *pb.Policy
	Erasures() keys.Erasures
	HearKeepers(context.Context)
	AuditLog() *audit.Log
	Ready() bool
	CaughtUp() bool
	Left() error
	CutOff() bool
	RecordsReadAt() int64
	Users() []*pb.User
	UsersStanding() (grants, denies bool)
	Status(ctx context.Context) (*pb.NodeStatus, error)
	Timings() ([]prometheus.Collector, *budget.Report)
}

type frontConfig struct {
	node     backend
	peers    *transport.Pool  // the node's own connections, on which it may do anything
	gateway  *gateway.Gateway // set in place of peers at a gateway
	address  string           // as advertised
	certs    *auth.Certs      // nil without TLS
	memory   int64
	requests *transport.Memory // shared with the node, or nil
	poller   *socket.Poller    // may be nil
	loopback bool
	version  string
	logger   *slog.Logger
}

// front is everything between the port and the node.
type front struct {
	frontConfig
	guard  *auth.Guard
	native *transport.Service
	etcd   *etcdapi.Service
	// onBehalf carries the requests of the HTTP API's users, and bodies is the memory for them as they arrive.
	onBehalf *transport.Pool
	bodies   *transport.Memory
	stalls   *stalls
	port     *port
	rpc      *grpc.Server
	web      *http.Server
	api      *httpapi.Config
	// calls ends the calls of the HTTP API that no handler waits for.
	calls    context.Context
	endCalls context.CancelFunc
	draining atomic.Bool
	// contact closes once the node is cut off, and is replaced when it is back in touch.
	contact atomic.Pointer[epoch]
	stop    context.CancelFunc
	tasks   sync.WaitGroup
}

func openFront(listener net.Listener, config frontConfig) *front {
	f := &front{frontConfig: config, guard: auth.NewGuard(config.certs, config.node.Users)}
	if f.guard.Standing, f.guard.Log = f.node.UsersStanding, f.node.AuditLog(); f.gateway != nil {
		f.guard = auth.NewGatewayGuard(f.certs, f.gateway.Who)
	}
	ctx, stop := context.WithCancel(context.Background())
	f.stop = stop
	var secure *tls.Config
	if f.certs != nil {
		secure = transport.Gated(f.certs.ServerTLS())
		f.tasks.Go(func() { f.refresh(ctx) })
	}
	f.stalls = newStalls(f.clusterTime, f.node.Ready)
	f.tasks.Go(func() { f.stalls.watch(ctx) })
	if f.requests == nil {
		f.requests = transport.NewMemory(f.memory)
	}
	f.bodies = transport.NewMemory(f.memory)
	f.native = transport.NewService(transport.ServiceConfig{Memory: f.requests, Accept: f.admitNative, Poller: f.poller})
	if f.peers != nil {
		f.native.Share(f.peers, f.address, f.asNeighbour())
		f.onBehalf = f.peers.ForUsers()
	}
	f.port = newPort(listener, secure, f.native, f.stalls, f.memory, f.logger)
	f.contact.Store(newEpoch(time.Now()))
	f.port.welcome = func() context.Context { return f.contact.Load().closing }
	f.calls, f.endCalls = context.WithCancel(context.Background())
	f.api, f.port.poll = f.newAPI(), f.pollWeb
	f.rpc, f.web = f.newRPCServer(), f.newWebServer()
	// These return only once close has been called.
	f.tasks.Go(f.port.serve)
	f.tasks.Go(func() { f.watchContact(ctx) })
	f.tasks.Go(func() { _ = f.rpc.Serve(f.port.rpc) })
	f.tasks.Go(func() { _ = f.web.Serve(f.port.web) })
	return f
}

func (f *front) close() {
	f.stop()
	_ = f.port.listener.Close()
	if f.closeWeb(); f.onBehalf != nil {
		f.onBehalf.Close()
	}
	// etcd's clients cannot ask what became of a write that was cut off, so they are told to go
	// elsewhere, and their calls finish.
	drained := make(chan struct{})
	f.tasks.Go(func() {
		f.rpc.GracefulStop()
		close(drained)
	})
	f.etcd.Finish(drained)
	f.native.Close()
	f.rpc.Stop()
	f.tasks.Wait()
}

const certsEvery = 2 * time.Second

// refresh keeps the credential files current.
func (f *front) refresh(ctx context.Context) {
	ticker := time.NewTicker(certsEvery)
	defer ticker.Stop()
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := f.certs.Reload()
		if err != nil && !failing {
			f.logger.Warn("keeping the credentials read before", "error", err)
		}
		failing = err != nil
	}
}

// watchContact sends etcd's clients away while the node is cut off. They take turns among the nodes that they can
// connect to, whatever those answer, and send no write again.
func (f *front) watchContact(ctx context.Context) {
	for sched.Sleep(ctx, sched.Real, lookEvery) {
		if contact := f.contact.Load(); f.node.CutOff() {
			contact.close()
		} else if contact.closing.Err() != nil {
			f.contact.Store(newEpoch(time.Now()))
		}
	}
}

// clusterTime returns the node's clock, or a gateway's estimate, or 0 until it has joined a cluster.
func (f *front) clusterTime() int64 {
	if router := f.node.Router(); router != nil {
		return router.Present()
	}
	return 0
}

// ready reports whether clients should be sent here.
func (f *front) ready() bool { return f.node.Ready() && !f.draining.Load() && !f.node.CutOff() }

// ask puts a request of the front's own to the node. A failure is a response with no result.
func (f *front) ask(ctx context.Context, req *pb.Request) *pb.Response {
	if deadline, ok := ctx.Deadline(); ok {
		req.TimeoutMs = uint32(max(1, time.Until(deadline).Milliseconds()))
	}
	answer := make(chan *pb.Response, 1)
	f.node.Handle(req, func(resp *pb.Response) { answer <- resp })
	select {
	case resp := <-answer:
		return resp
	case <-ctx.Done():
		return pb.Failure(ctx.Err())
	}
}

// networkFor returns the cluster as a session may use it, for a Go client inside this process (client.Over).
func (f *front) networkFor(session auth.Session) route.Network {
	return &userNetwork{front: f, peers: f.peers, session: session, permits: new(transport.Permits)}
}

// userNetwork sends each request as the node or the gateway, with the user's login, so the receiver checks it as the user's own.
type userNetwork struct {
	front   *front
	peers   route.Network
	session auth.Session
	permits *transport.Permits // nil if each call keeps its own
}

func (n *userNetwork) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if _, err := n.session.User(); err != nil {
		done(pb.Failure(err))
		return
	}
	req = req.CloneVT()
	req.Login, req.Token = n.session.Login(), n.session.Token()
	route.DropUnusedSource(req)
	n.peers.Send(address, n.permits.Attach(req), func(resp *pb.Response) {
		n.permits.Learn(resp)
		if router := n.front.node.Router(); router != nil && req.Cluster == router.Directory().Cluster() {
			router.NoteDate(resp.Date) // a refusal's is the one that the caller must be told
		}
		done(resp)
	})
}
