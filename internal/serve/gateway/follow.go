package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// The gateway asks one node for the time at a constant rate, whatever its callers do. They are dated by that, if they use HTTP or etcd's protocol.

const (
	followEvery, askTimeout = 250 * time.Millisecond, 2 * time.Second
	// surveyEvery is how often at most the nodes' addresses are fetched. A dead node gives cause for that for hours.
	surveyEvery = 2 * time.Second
	// A node whose date is older than oldestDate may be cut off from the others, so another is picked.
	oldestDate = 4 * time.Second
	// readyFor is how long the gateway goes on serving without an answer. It outlasts the choice of another node.
	readyFor = 5 * time.Second
)

// Ready reports whether the gateway is in touch with its cluster.
func (g *Gateway) Ready() bool {
	return g.policy.Load() != nil && g.rt.Mono()-time.Duration(g.heard.Load()) < readyFor
}

// Router returns the one that the process's own callers share, or nil until the gateway has first been ready.
func (g *Gateway) Router() *route.Router {
	if g.policy.Load() == nil {
		return nil
	}
	return g.router
}

// Policy returns the cluster's as the gateway found it, for the parts that never change.
func (g *Gateway) Policy() *pb.Policy { return g.policy.Load() }

func (g *Gateway) follow(ctx context.Context) {
	var surveyed time.Duration
	for told := "starting"; ; {
		var err error
		if g.router.Directory().NodeCount() == 0 || (g.home.Load() == 0 || g.moved.Load()) && g.rt.Mono()-surveyed > surveyEvery {
			g.moved.Store(false)
			surveyed, err = g.rt.Mono(), g.survey(ctx)
		}
		if g.router.Directory().NodeCount() > 0 {
			err = g.askHome(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		if ready := g.Ready(); ready && told != "" {
			told = ""
			g.cfg.Logger.Info("serving", "cluster", fmt.Sprintf("%016x", g.router.Directory().Cluster()))
		} else if !ready && err != nil && told != pb.AsError(err).Code.String() {
			told = pb.AsError(err).Code.String()
			g.cfg.Logger.Warn("not serving", "error", err)
		}
		sched.Sleep(ctx, g.rt, followEvery)
	}
}

func (g *Gateway) survey(ctx context.Context) error {
	ctx, cancel := g.rt.WithTimeout(ctx, askTimeout)
	defer cancel()
	_, _, err := g.router.Survey(ctx)
	return err
}

// askHome asks a few nodes at random if the last has failed, and keeps the first that answers well.
func (g *Gateway) askHome(ctx context.Context) (err error) {
	const tries = 4
	for home, n := g.home.Load(), 0; n < tries; home, n = 0, n+1 {
		if home == 0 {
			nodes := slices.DeleteFunc(g.router.Directory().Nodes(), (*pb.Node).Gone)
			if len(nodes) == 0 {
				return errors.New("every node that the gateway knows has left the cluster")
			}
			home = nodes[g.rt.Uint64()%uint64(len(nodes))].Id
		}
		// Not through a relay, which the requests that name no node could not use.
		resp := g.router.Direct(ctx, home, &pb.Request{Op: &pb.Request_Hello{Hello: new(pb.Hello)}}, askTimeout)
		if resp.Error != nil {
			err = resp.Error
			g.moved.Store(true)
			continue
		}
		g.router.Hear(resp)
		g.home.Store(home)
		g.heard.Store(int64(g.rt.Mono()))
		if err = g.admitCluster(ctx, resp.ClusterVersion); err != nil || resp.Clock-resp.Date < oldestDate.Microseconds() {
			break
		}
	}
	return err
}

// admitCluster lets the gateway serve, once the cluster and its own user are fit for that.
func (g *Gateway) admitCluster(ctx context.Context, version uint32) error {
	if g.policy.Load() != nil {
		return nil
	}
	if !pb.GateGateway.OpenAt(version) {
		return pb.Errorf(pb.Code_LIMIT, "a gateway needs cluster version %d, and the cluster is at %d until every node has run this build", pb.GateGateway, version)
	}
	if g.cfg.Logins {
		if own, err := g.Who(""); err != nil {
			return err
		} else if len(own.Grants) > 0 {
			return pb.Errorf(pb.Code_DENIED, "the gateway's token is that of %q, who has rights; give it a user with none, from `ebb users add gateway`", own.Name)
		}
	}
	ctx, cancel := g.rt.WithTimeout(ctx, route.TryLife)
	defer cancel()
	resp, err := g.router.Any(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: new(pb.GetPolicy)}})
	if err == nil && resp.GetPolicy().IsRead() {
		g.policy.Store(resp.GetPolicy())
	}
	return err
}
