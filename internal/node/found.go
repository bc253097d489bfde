package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/keys"
	"github.com/ebbkv/ebb/internal/meta"
	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/placement"
	"github.com/ebbkv/ebb/internal/sched"
)

const (
	// foundingWidth is how many nodes are called at once. Many more handshakes than this leave a
	// small machine no time to answer the caller, who then takes it for dead.
	foundingWidth = 16
	// foundersWait is how long a founder that is still starting is waited for.
	foundersWait  = 10 * time.Second
	foundingPause = 20 * time.Millisecond

	maxFounders  = 10_000
	maxSplitKeys = 200_000
)

// found serves Init: it chooses the founders, bootstraps each, seeds the meta range, and waits for
// every range to have a leader.
//
// No step is recorded. The cluster's id is a hash of the founders' tokens and the split keys, so
// repeating an interrupted Init, at any node, recognises the same plan and finishes it. A wiped
// founder has a new token, and so can never be handed its old replicas afresh.
func (n *Node) found(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	init := req.GetInit()
	if err := checkInit(init); err != nil {
		return nil, err
	}
	founders, begun, err := n.founders(ctx, init.GetAddresses())
	if err != nil {
		return nil, err
	}
	metaRange, ranges := placement.Initial(founders, init.GetSplitKeys())
	cluster := clusterID(founders, ranges)
	if begun != 0 && begun != cluster {
		return nil, pb.Errorf(pb.Code_CONFLICT, "an earlier `ebb init` began cluster %016x with other split keys; repeat it as it was, or empty every data folder", begun)
	}
	plan := &pb.Bootstrap{Cluster: cluster, Nodes: founders, Meta: metaRange, Ranges: ranges, Settings: meta.WithDefaults(init.GetSettings())}
	if err := n.bootstrapAll(ctx, plan); err != nil {
		return nil, err
	}
	m, err := n.active()
	if err != nil {
		return nil, err
	}
	if _, err := m.records.Seed(ctx, founders, plan.Settings, ranges[len(ranges)-1].Id+1); err != nil {
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the new cluster's records could not be written; run `ebb init` again: %v", err)
	}
	return &pb.Response{}, m.awaitLeaders(ctx, len(ranges))
}

func checkInit(init *pb.Init) error {
	if len(init.GetAddresses()) > maxFounders || len(init.GetSplitKeys()) > maxSplitKeys {
		return pb.Errorf(pb.Code_LIMIT, "a cluster starts with at most %d nodes and %d split keys", maxFounders, maxSplitKeys)
	}
	for _, key := range init.GetSplitKeys() {
		if err := keys.CheckKey(key); err != nil {
			return err
		}
	}
	return meta.CheckSettings(init.GetSettings())
}

// founders returns the nodes of the new cluster, and its id if an earlier Init has begun it. Every
// address must answer, for one that does not may belong to a cluster that this node has forgotten.
func (n *Node) founders(ctx context.Context, named []string) (founders []*pb.Node, begun uint64, err error) {
	hellos, err := n.awaitAll(ctx, slices.Concat(named, []string{n.cfg.Address}, n.cfg.Join))
	if err != nil {
		return nil, 0, err
	}
	seen := map[uint64]bool{}
	for _, h := range hellos {
		if h.Cluster != 0 {
			resp, err := n.strangers.Address(ctx, h.Node.Address, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{WithNodes: true}}})
			if founders = resp.GetLookup().GetNodes(); err == nil && !slices.ContainsFunc(founders, func(f *pb.Node) bool { return f.Token == n.token }) {
				err = pb.Errorf(pb.Code_CONFLICT, "an earlier `ebb init` began a cluster at %s without this node; repeat it there", h.Node.Address)
			}
			return founders, h.Cluster, err
		}
		if !seen[h.Node.Token] {
			seen[h.Node.Token] = true
			founders = append(founders, &pb.Node{Id: uint32(len(founders) + 1), Address: h.Node.Address, Zone: h.Node.Zone, Token: h.Node.Token})
		}
	}
	return founders, 0, nil
}

// awaitAll greets every address, and fails as soon as one belongs to a running cluster.
func (n *Node) awaitAll(ctx context.Context, addresses []string) ([]*pb.HelloResult, error) {
	rt := n.cfg.Runtime
	byAddress := map[string]*pb.HelloResult{n.cfg.Address: n.hello()}
	deadline := rt.Mono() + min(foundersWait, rt.Remaining(ctx)/2)
	for tried := false; ; tried = true {
		var hellos []*pb.HelloResult
		var missing []string
		for _, address := range addresses {
			switch h := byAddress[address]; {
			case h.GetNode() == nil:
				missing = append(missing, address)
			case h.Cluster != 0 && !h.Founding:
				return nil, pb.Errorf(pb.Code_CONFLICT, "the cluster is already initialized: %s is node %d of cluster %016x", address, h.Node.Id, h.Cluster)
			default:
				hellos = append(hellos, h)
			}
		}
		if len(missing) == 0 {
			return hellos, nil
		}
		if tried && (rt.Mono() > deadline || !sched.Sleep(ctx, rt, 5*foundingPause)) {
			return nil, pb.Errorf(pb.Code_UNAVAILABLE, "no node answers at %q; start it, or take it out of --endpoints and --join", missing[0])
		}
		slices.Sort(missing)
		missing = slices.Compact(missing)
		for i, h := range n.greetAll(ctx, missing, foundingWidth) {
			byAddress[missing[i]] = h
		}
	}
}

func clusterID(founders []*pb.Node, ranges []*pb.Range) uint64 {
	var plan []byte
	for _, f := range founders {
		plan = binary.BigEndian.AppendUint64(plan, f.Token)
	}
	for _, r := range ranges {
		plan = append(binary.AppendUvarint(plan, uint64(len(r.Span.Start))), r.Span.Start...)
	}
	return max(1, xxhash.Sum64(plan))
}

// bootstrapAll gives each founder its share of a plan that lists every range.
func (n *Node) bootstrapAll(ctx context.Context, plan *pb.Bootstrap) error {
	own := map[uint32][]*pb.Range{}
	for _, r := range plan.Ranges {
		for _, member := range r.Members {
			own[member.Node] = append(own[member.Node], r)
		}
	}
	failures := make([]error, len(plan.Nodes))
	sched.Parallel(n.cfg.Runtime, len(plan.Nodes), foundingWidth, func(i int) {
		f := plan.Nodes[i]
		req := &pb.Request{Op: &pb.Request_Bootstrap{Bootstrap: &pb.Bootstrap{
			Cluster: plan.Cluster, Node: f.Id, Nodes: plan.Nodes, Meta: plan.Meta, Ranges: own[f.Id], Settings: plan.Settings,
		}}}
		for giveUp := n.cfg.Runtime.Mono() + foundersWait; ; {
			_, err := n.strangers.Address(ctx, f.Address, req)
			if err == nil {
				return
			}
			code := pb.AsError(err).Code
			if code == pb.Code_UNREACHABLE || code == pb.Code_INTERRUPTED {
				code = pb.Code_UNAVAILABLE
			}
			if code != pb.Code_UNAVAILABLE || n.cfg.Runtime.Mono() > giveUp || !sched.Sleep(ctx, n.cfg.Runtime, 5*foundingPause) {
				failures[i] = pb.Errorf(code, "starting the node at %s: %v; put that right and run `ebb init` again", f.Address, err)
				return
			}
		}
	})
	return cmp.Or(failures...)
}

// bootstrap serves Bootstrap.
func (n *Node) bootstrap(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	b := req.GetBootstrap()
	if meta.FindNode(b.GetNodes(), b.GetNode()).GetToken() != n.token || b.Cluster == 0 || b.Meta == nil {
		return nil, pb.Errorf(pb.Code_CONFLICT, "%s has another disk than when the cluster was planned", n.cfg.Address)
	}
	ranges := b.Ranges
	if b.Meta.Member(b.Node) != nil {
		ranges = append([]*pb.Range{b.Meta}, ranges...)
	}
	known := &pb.Known{Policy: &pb.Policy{Settings: meta.WithDefaults(b.Settings)}, Nodes: b.Nodes, Meta: &pb.Route{Range: b.Meta}}
	return &pb.Response{}, n.enter(ctx, &pb.Identity{Token: n.token, Cluster: b.Cluster, Node: b.Node}, known, ranges)
}

// awaitLeaders returns when every founder has the policy, and every range a leader that the directory knows.
func (m *member) awaitLeaders(ctx context.Context, ranges int) error {
	for pause := foundingPause; ; pause = min(pause*3/2, 25*foundingPause) {
		resp, err := m.router.Meta(ctx, &pb.Request{Op: &pb.Request_GetStatus{GetStatus: &pb.GetStatus{}}})
		status, leaders, silent := resp.GetStatus(), 0, 0
		for _, n := range status.GetNodes() {
			leaders += int(n.Store.GetLeaders())
			if n.Store == nil || n.Starting {
				silent++
			}
		}
		if err == nil && silent == 0 && leaders >= ranges && int(status.Ranges) >= ranges {
			return nil
		}
		if !sched.Sleep(ctx, m.rt, pause) {
			return pb.Errorf(pb.Code_UNAVAILABLE, "the cluster is initialized, but not every range has a leader yet; see `ebb status`")
		}
	}
}
