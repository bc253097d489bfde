package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// A gateway that is down is asked again every gatewayPause while calls are made, and has gatewayTimeout to answer.
	gatewayPause, gatewayTimeout = 250 * time.Millisecond, 2 * time.Second
)

// gateways lies beneath the router, which goes on choosing a node for each try. It hands the try to a gateway, if one of the
// client's endpoints has answered as that and is up. A gateway keeps the contract of a route.Network, so nothing above need know.
type gateways struct {
	rt      sched.Runtime
	network route.Network
	// known only grows, under mu.
	known atomic.Pointer[[]*gateway]
	mu    sync.Mutex
}

type gateway struct {
	address string
	// down is set once it has been out of reach, and asking while a task finds out whether it is back.
	down, asking atomic.Bool
}

// Send implements route.Network.
func (gs *gateways) Send(address string, req *pb.Request, done func(*pb.Response)) {
	address, done = gs.aim(address, req, done)
	gs.network.Send(address, req, done)
}

// aim returns where to send a request that is meant for an address, and what to call with its answer.
func (gs *gateways) aim(address string, req *pb.Request, done func(*pb.Response)) (string, func(*pb.Response)) {
	if req.Node == 0 { // it is for an endpoint
		return address, func(resp *pb.Response) {
			if limitVersion(resp); resp.Gateway {
				gs.add(address)
			}
			done(resp)
		}
	}
	g := gs.pick(req.Cluster)
	if g == nil {
		return address, done
	}
	if req.Relay && address != g.address {
		req.Via = address
	}
	return g.address, func(resp *pb.Response) {
		// A timeout may be the cluster's doing, and an overloaded cluster must not be sent every client's connections.
		if code := resp.Error.GetCode(); !resp.Gateway && (code == pb.Code_UNREACHABLE || code == pb.Code_WRONG_NODE) {
			g.down.Store(true)
		}
		limitVersion(resp)
		done(resp)
	}
}

// limitVersion keeps the client from sending a gateway the fields of a later cluster version than it knows, which it would refuse.
// A gateway does not hold the cluster's version back. One of release 0.6.0 does not give its own.
func limitVersion(resp *pb.Response) {
	if resp.Gateway {
		resp.ClusterVersion = min(resp.ClusterVersion, max(resp.GatewayVersion, pb.Version6))
	}
}

func (gs *gateways) list() []*gateway {
	if known := gs.known.Load(); known != nil {
		return *known
	}
	return nil
}

func (gs *gateways) add(address string) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if known := gs.list(); !slices.ContainsFunc(known, func(g *gateway) bool { return g.address == address }) {
		gs.known.Store(new(append(slices.Clip(known), &gateway{address: address})))
	}
}

// pick returns the first gateway that is up, or nil. It has those before that one asked whether they are back.
func (gs *gateways) pick(cluster uint64) *gateway {
	for _, g := range gs.list() {
		if !g.down.Load() {
			return g
		}
		if !g.asking.Load() && !g.asking.Swap(true) {
			gs.rt.Go(func() { gs.askAgain(g, cluster) })
		}
	}
	return nil
}

func (gs *gateways) askAgain(g *gateway, cluster uint64) {
	sched.Sleep(context.Background(), gs.rt, gatewayPause)
	req := &pb.Request{Cluster: cluster, TimeoutMs: uint32(gatewayTimeout.Milliseconds()), Op: &pb.Request_Lookup{Lookup: new(pb.Lookup)}}
	gs.network.Send(g.address, req, func(resp *pb.Response) {
		g.down.Store(!resp.Gateway)
		g.asking.Store(false)
	})
}
