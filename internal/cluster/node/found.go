package node

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/placement"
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

	startAfresh = "if nothing has been written yet, stop the nodes, empty every data folder, and start again"
)

// found serves Init: it starts the cluster, and waits for every range to have a leader.
//
// A caller that loses touch asks again, while the work goes on here. The tries take turns, for a
// node that is too busy to answer would otherwise be given the whole of the work once more each time.
func (n *Node) found(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	init := req.GetInit()
	if err := checkInit(init); err != nil {
		return nil, err
	}
	return &pb.Response{}, n.foundCluster(ctx, init, nil)
}

// foundCluster does the work of found, for an empty cluster or else for one that is being restored.
func (n *Node) foundCluster(ctx context.Context, init *pb.Init, from *restore) error {
	m, err := sched.WithLock(ctx, n.founding, func() (*member, error) { return n.startCluster(ctx, init, from) })
	if (init.GetRepeated() || from != nil) && pb.Is(err, pb.Code_CONFLICT) {
		m, err = n.startedBy(ctx, init.Call, err)
	}
	if err != nil {
		return err
	}
	_, ranges := placement.Initial([]*pb.Node{m.self()}, init.GetSplitKeys()) // only to count them
	return m.awaitLeaders(ctx, len(ranges))
}

// startCluster chooses the founders, bootstraps each, and seeds the meta range.
//
// No step before the last is recorded. The cluster's id is a hash of the founders' tokens and the split keys,
// so repeating an interrupted Init, at any node, recognises the same plan and finishes it. A wiped
// founder has a new token, and so can never be handed its old replicas afresh.
func (n *Node) startCluster(ctx context.Context, init *pb.Init, from *restore) (*member, error) {
	n.cfg.Logger.Info("asked to start a cluster", "again", init.GetRepeated())
	patience := n.cfg.Runtime.Remaining(ctx)
	if !init.GetRepeated() { // nothing is begun, and a silent address may be a mistyped one
		patience = min(foundersWait, patience/2)
	}
	hellos, err := n.greetSeeds(ctx, slices.Concat(init.GetAddresses(), []string{n.cfg.Address}, n.cfg.Join), patience)
	if err != nil {
		return nil, err
	}
	founders, begun, err := n.founders(ctx, hellos)
	if err != nil {
		return nil, err
	}
	if err := checkSize(init, len(founders)); err != nil {
		return nil, err
	}
	if name := discoveryName(slices.Concat(n.cfg.Join, init.GetAddresses()), founders); name != "" && len(founders) < 3 && begun == 0 && init.Nodes == nil && !init.GetSettings().GetSingleNode() {
		return nil, pb.Errorf(pb.Code_INVALID, "%s leads to only %s, and may leave out others that are off with a cluster on their disks, so nothing was changed; "+
			"if there are no others, add --nodes %d", name, text.Count(len(founders), "node"), len(founders))
	}
	if init.GetSettings().GetSingleNode() {
		if err := meta.CheckSingleNode(founders); err != nil {
			return nil, err
		}
	}
	metaRange, ranges := placement.Initial(founders, init.GetSplitKeys())
	cluster := from.clusterID(clusterID(founders, ranges))
	if begun != 0 && begun != cluster {
		return nil, pb.Errorf(pb.Code_CONFLICT, "an earlier `ebb init` began cluster %016x with other split keys or another backup; repeat it as it was, or empty every data folder", begun)
	}
	plan := &pb.Bootstrap{Cluster: cluster, Nodes: founders, Meta: metaRange, Ranges: ranges, Settings: meta.WithDefaults(init.GetSettings())}
	if plan.Settings.Version, err = foundingVersion(hellos); err != nil {
		return nil, err
	}
	if err := meta.DeclareFirstCounters(plan.Settings); err != nil {
		return nil, err
	}
	n.starting.Store(cluster)
	defer n.starting.Store(0)
	order := byToken(founders)
	if begun == 0 {
		if err := n.reserveAll(ctx, plan); err != nil {
			return nil, err
		}
		own := slices.IndexFunc(order, func(f *pb.Node) bool { return f.Token == n.token })
		order[0], order[own] = order[own], order[0]
	}
	if err := from.loadAll(ctx, n, plan); err != nil {
		return nil, err
	}
	if err := n.bootstrapAll(ctx, plan, order); err != nil {
		return nil, err
	}
	m, err := n.active()
	if err != nil {
		return nil, err
	}
	if err := from.inheritRecords(ctx, m.records); err != nil {
		return nil, err
	}
	if err := m.records.Seed(ctx, init.GetCall(), founders, plan.Settings, ranges[len(ranges)-1].Id+1); pb.Is(err, pb.Code_CONFLICT) {
		return nil, err
	} else if err != nil {
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the new cluster's records could not be written; run `ebb init` again: %v", err)
	}
	return m, nil
}

// startedBy returns the node's membership if an earlier try of this call started its cluster, and otherwise the refusal.
func (n *Node) startedBy(ctx context.Context, call uint64, refusal error) (*member, error) {
	m, err := n.active()
	if err != nil {
		return nil, refusal
	}
	switch ours, err := m.records.SeededBy(ctx, call); {
	case err != nil:
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "%v; its records cannot be read: %v", refusal, err)
	case !ours:
		return nil, refusal
	}
	return m, nil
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

// checkSize refuses to start a cluster on fewer nodes than the caller has. The others may be off, with a cluster on their disks.
func checkSize(init *pb.Init, found int) error {
	switch {
	case init.Nodes == nil || int(*init.Nodes) == found:
		return nil
	case *init.Nodes == 0:
		return pb.Errorf(pb.Code_INVALID, "found no cluster on %s, but others may be off with one on their disks, so nothing was changed; "+
			"for a new cluster, give the number of all its nodes as --nodes", text.Count(found, "node"))
	}
	return pb.Errorf(pb.Code_INVALID, "--nodes is %d, but --endpoints and --join lead to %s, so nothing was changed; start and list every node, or correct --nodes",
		*init.Nodes, text.Count(found, "node"))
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

// sharesOf returns each founder's part, by id, of a plan that lists every range.
func sharesOf(plan *pb.Bootstrap, step pb.Bootstrap_Step) map[uint32]*pb.Bootstrap {
	shares := map[uint32]*pb.Bootstrap{}
	for _, f := range plan.Nodes {
		shares[f.Id] = &pb.Bootstrap{Step: step, Cluster: plan.Cluster, Node: f.Id, Nodes: plan.Nodes, Meta: plan.Meta, Settings: plan.Settings, Restore: plan.Restore}
	}
	for _, r := range plan.Ranges {
		for _, member := range r.Members {
			shares[member.Node].Ranges = append(shares[member.Node].Ranges, r)
		}
	}
	return shares
}

// bootstrapAll has each founder enter the cluster. The first in order does so before the rest.
func (n *Node) bootstrapAll(ctx context.Context, plan *pb.Bootstrap, order []*pb.Node) error {
	shares := sharesOf(plan, pb.Bootstrap_ENTER)
	return inTwoSteps(n.cfg.Runtime, order, 1, func(f *pb.Node) error { return n.startFounder(ctx, f.Address, shares[f.Id]) })
}

func (n *Node) startFounder(ctx context.Context, address string, share *pb.Bootstrap) error {
	_, err := n.askFounder(ctx, address, share)
	return err
}

// askFounder gives a silent founder all the time that there is, for a half-started cluster is of no use to anyone.
func (n *Node) askFounder(ctx context.Context, address string, share *pb.Bootstrap) (*pb.Response, error) {
	for {
		resp, err := n.strangers.Address(ctx, address, &pb.Request{Op: &pb.Request_Bootstrap{Bootstrap: share}})
		if err == nil || pb.Is(err, pb.Code_CONFLICT) {
			return resp, err
		}
		code := pb.AsError(err).Code
		if code == pb.Code_UNREACHABLE || code == pb.Code_INTERRUPTED {
			code = pb.Code_UNAVAILABLE
		}
		if code != pb.Code_UNAVAILABLE || !sched.Sleep(ctx, n.cfg.Runtime, 5*foundingPause) {
			return nil, pb.Errorf(code, "starting the node at %s: %v; put that right and run `ebb init` again", address, err)
		}
	}
}

// bootstrap serves Bootstrap.
func (n *Node) bootstrap(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	b := req.GetBootstrap()
	switch b.GetStep() {
	case pb.Bootstrap_RESERVE:
		return &pb.Response{}, cameSecond(n.reserve(ctx, b))
	case pb.Bootstrap_INQUIRE:
		return &pb.Response{}, n.answerInquiry(ctx, b.Cluster)
	}
	if meta.FindNode(b.GetNodes(), b.GetNode()).GetToken() != n.token || b.Cluster == 0 || b.Meta == nil {
		return nil, pb.Errorf(pb.Code_CONFLICT, "%s has another disk than when the cluster was planned; start it on that one or, %s", n.cfg.Address, startAfresh)
	}
	ranges := b.Ranges
	if b.Meta.Member(b.Node) != nil {
		ranges = append([]*pb.Range{b.Meta}, ranges...)
	}
	makeStore := n.createStore(ranges)
	if b.Restore != nil || b.Step == pb.Bootstrap_LOAD {
		// A founder that has restarted since it loaded its replicas begins again here.
		progress, err := n.loadReplicas(ctx, b, ranges)
		if makeStore = n.useLoadedStore(b.Cluster); err != nil || b.Step == pb.Bootstrap_LOAD {
			return &pb.Response{Result: &pb.Response_RestoreProgress{RestoreProgress: progress}}, err
		}
	}
	known := &pb.Known{Policy: &pb.Policy{Settings: meta.WithDefaults(b.Settings)}, Nodes: b.Nodes, Meta: &pb.Route{Range: b.Meta}}
	if b.Restore != nil {
		known.Policy.Unrestored = []*pb.Unrestored{{After: b.Restore.At}}
	}
	err := n.enter(ctx, &pb.Identity{Token: n.token, Cluster: b.Cluster, Node: b.Node}, known, makeStore)
	return &pb.Response{}, cameSecond(err)
}

func cameSecond(err error) error {
	if pb.Is(err, pb.Code_CONFLICT) {
		return pb.Errorf(pb.Code_CONFLICT, "another `ebb init` came first: %v; if that one does not finish, run it again", err)
	}
	return err
}

// awaitLeaders returns when every founder has the policy, the timekeepers are chosen, and every range has a leader that the directory knows.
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
		if err == nil && status.Epoch.Open() && silent == 0 && leaders >= ranges && int(status.Ranges) >= ranges {
			return nil
		}
		if !sched.Sleep(ctx, m.rt, pause) {
			return pb.Errorf(pb.Code_UNAVAILABLE, "the cluster is initialized, but not every range has a leader yet; see `ebb status`")
		}
	}
}
