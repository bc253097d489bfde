package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/audit"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/gateway"
	"github.com/ebbkv/ebb/internal/transport"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

// DefaultGatewayMemory is the default for GatewayConfig.Memory. The least is MinMemory.
const DefaultGatewayMemory = 512 << 20

// GatewayConfig is the flags of `ebb gateway`.
type GatewayConfig struct {
	Listen    string
	Endpoints []string
	Cluster   uint64
	Certs     string // a gateway's folder from auth.IssueGateway; without it there is no TLS and no login
	Token     string // of a user without rights; it goes with Certs
	Insecure  bool   // allows listening beyond loopback without Certs
	Memory    int64
	Version   string
	Logger    *slog.Logger
}

// Gateway is a running gateway.
type Gateway struct {
	logger *slog.Logger
	poller *socket.Poller
	pool   *transport.Pool
	core   *gateway.Gateway
	front  *front
}

// StartGateway is Start for a gateway. It does not wait for the cluster.
func StartGateway(config GatewayConfig) (*Gateway, error) {
	config.Memory = cmp.Or(config.Memory, DefaultGatewayMemory)
	address, err := config.check()
	if err != nil {
		return nil, err
	}
	config.Memory = fitMemory(config.Memory, os.DirFS("/"), config.Logger)
	nodes := transport.Config{Gateway: true, Token: config.Token}
	var certs *auth.Certs
	if config.Certs != "" {
		if certs, err = auth.LoadGatewayCerts(config.Certs); err != nil {
			return nil, fmt.Errorf("--certs: %w", err)
		}
		nodes.TLS, nodes.Roots = certs.Trust(), certs.Roots
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, err
	}
	g := &Gateway{logger: config.Logger}
	if g.poller, err = socket.NewPoller(runtime.GOMAXPROCS(0)); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	nodes.Poller = g.poller
	g.pool = transport.NewPool(nodes)
	limitHeap(heapShare(config.Memory))
	// With no caches, it has twice a node's share for requests.
	memory := 2 * requestMemory(config.Memory)
	g.core = gateway.Start(gateway.Config{
		Runtime: sched.Real, Network: g.pool, Logins: certs != nil, Endpoints: config.Endpoints, Cluster: config.Cluster, Room: memory / 2, Logger: config.Logger,
	})
	g.front = openFront(listener, frontConfig{
		node: asBackend{g.core}, gateway: g.core, poller: g.poller, address: listener.Addr().String(), certs: certs, memory: memory,
		loopback: address.IP.IsLoopback(), version: config.Version, logger: config.Logger,
	})
	g.logger.Info("listening", "address", listener.Addr().String(), "tls", certs != nil, "version", config.Version)
	return g, nil
}

func (c GatewayConfig) check() (*net.TCPAddr, error) {
	address, err := checkPort(c.Listen, c.Certs, c.Insecure, c.Endpoints)
	switch {
	case err != nil:
		return nil, err
	case len(c.Endpoints) == 1 && c.Endpoints[0] == c.Listen:
		return nil, invalid("the gateway would pass calls on to itself: give --endpoints with the addresses of some nodes")
	case (c.Certs == "") != (c.Token == ""):
		return nil, invalid("a gateway to a secure cluster needs both --certs, from `ebb certs --gateway`, and --token-file, from `ebb users add gateway`")
	case c.Memory < MinMemory:
		return nil, invalid("--memory must be at least %d MiB", MinMemory>>20)
	}
	return address, nil
}

// Drain sends callers elsewhere, and lets their requests finish.
func (g *Gateway) Drain() {
	g.front.draining.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	g.core.Drain(ctx)
	time.Sleep(lingerFor)
}

// Close stops the gateway.
func (g *Gateway) Close() error {
	g.front.close()
	g.core.Close()
	g.pool.Close()
	g.poller.Close()
	g.logger.Info("stopped")
	return nil
}

// asBackend shows a gateway to the front as a node that holds nothing.
type asBackend struct{ *gateway.Gateway }

// Handle answers the front's own greeting, and passes anything else on.
func (b asBackend) Handle(req *pb.Request, done func(*pb.Response)) {
	if router := b.Router(); router != nil && req.Id == 0 && req.GetHello() != nil {
		done(&pb.Response{Result: &pb.Response_Hello{Hello: &pb.HelloResult{Cluster: router.Directory().Cluster()}}})
		return
	}
	b.Gateway.Handle(req, done)
}

// keeperPatience is how long a read waits for the timekeepers, as at a node.
const keeperPatience = 100 * time.Millisecond

func (b asBackend) HearKeepers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, min(keeperPatience, sched.Real.Remaining(ctx)/2))
	defer cancel()
	_, _ = b.Router().Any(ctx, &pb.Request{Op: &pb.Request_Now{Now: new(pb.Now)}}) // the router keeps the time, and reads go on where writes cannot
}

func (b asBackend) Timings() ([]prometheus.Collector, *budget.Report) {
	passed, refused := b.Counts()
	counter := func(name, help string, n uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(n) })
	}
	return []prometheus.Collector{
		counter("ebb_gateway_requests_total", "Requests that the gateway has sent to nodes.", passed),
		counter("ebb_gateway_over_share_total", "Requests refused because their user held its share of the gateway's memory.", refused),
	}, nil
}

func (b asBackend) CaughtUp() bool { return b.Ready() }
func (b asBackend) CutOff() bool   { return b.Router() != nil && !b.Ready() }

func (asBackend) Status(context.Context) (*pb.NodeStatus, error) { return new(pb.NodeStatus), nil }
func (asBackend) Deliver(*pb.Packet)                             {}
func (asBackend) DeliverLarge(context.Context, *pb.Packet)       {}
func (asBackend) Erasures() keys.Erasures                        { return keys.Erasures{} }
func (asBackend) AuditLog() *audit.Log                           { return nil }
func (asBackend) Left() error                                    { return nil }
func (asBackend) RecordsReadAt() int64                           { return 0 }
func (asBackend) Users() []*pb.User                              { return nil }
func (asBackend) UsersStanding() (grants, denies bool)           { return false, false }
