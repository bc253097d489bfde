package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/backup"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A restore is the founding of a cluster with one more step. Once the founders are reserved, each fills its replicas from
// the backup (restore_load.go). None enters the cluster until all have finished, so a restore that fails leaves empty nodes.
//
// That can take hours, so it runs apart from the request that began it, and the client repeats the request to follow it.

const (
	// restorePoll is the longest that a request waits for the end, and the longest pause between two rounds of asking the founders.
	restorePoll = 500 * time.Millisecond
	// restorePatience is how long a restore goes on without progress. The founders keep what they have loaded, for the next.
	restorePatience = 2 * time.Minute
)

// restores is a node's part in restoring a cluster.
type restores struct {
	mu sync.Mutex
	// led is the latest restore that the node has led, and calls are the calls of clients that have followed it.
	led   *restore
	calls []uint64
	// load is under Node.entering.
	load *load
}

// restore is one try at restoring a cluster.
type restore struct {
	// asked is the request, without what differs between calls.
	asked    *pb.Restore
	plan     *backup.Plan
	patience backup.Patience
	progress atomic.Pointer[pb.RestoreProgress]
	// outcome is nil until it has ended.
	outcome atomic.Pointer[error]
}

func init() { serveOnAnyNode[pb.Request_Restore]((*Node).followRestore) }

// followRestore serves Restore.
func (n *Node) followRestore(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if err := cmp.Or(kinds.Check(req), checkInit(req.GetRestore().GetInit())); err != nil {
		return nil, err
	}
	r, err := n.findOrBeginRestore(req.GetRestore().CloneVT())
	if err != nil {
		return nil, err
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, restorePoll)
	defer cancel()
	for r.outcome.Load() == nil && sched.Sleep(ctx, n.cfg.Runtime, foundingPause) {
	}
	outcome, progress := r.outcome.Load(), r.progress.Load().CloneVT()
	if outcome != nil {
		progress.Done, err = true, *outcome
	} else {
		progress.Trouble = cmp.Or(progress.Trouble, r.patience.Trouble())
	}
	return &pb.Response{Result: &pb.Response_RestoreProgress{RestoreProgress: progress}}, err
}

func (n *Node) findOrBeginRestore(asked *pb.Restore) (*restore, error) {
	call, state := asked.Init.Call, &n.restores
	asked.Init.Call, asked.Url = 0, pb.BackupURL(asked.Url)
	state.mu.Lock()
	defer state.mu.Unlock()
	switch r := state.led; {
	case slices.Contains(state.calls, call) && proto.Equal(r.asked, asked):
		return r, nil
	case r == nil || r.outcome.Load() != nil:
		r = &restore{asked: asked}
		r.progress.Store(new(pb.RestoreProgress))
		state.led, state.calls = r, nil
		n.tasks.Go(func() { r.outcome.Store(new(n.leadRestore(r, call))) })
	case !proto.Equal(r.asked, asked):
		return nil, pb.Errorf(pb.Code_CONFLICT, "%s is already restoring %s as of %d, with other arguments; repeat those to follow it, or restart that node to end it",
			n.cfg.Address, r.asked.Url, cmp.Or(r.asked.At, r.progress.Load().At))
	}
	state.calls = append(state.calls, call)
	return state.led, nil
}

func (n *Node) leadRestore(r *restore, call uint64) error {
	rt := n.cfg.Runtime
	ctx, cancel := rt.WithCancel(n.ctx)
	defer cancel()
	n.tasks.Go(func() {
		defer cancel()
		for seen := r.progress.Load(); sched.Sleep(ctx, rt, restorePatience) && !proto.Equal(seen, r.progress.Load()); {
			seen = r.progress.Load()
		}
	})
	from, err := backup.Open(rt, n.cfg.Backups, r.asked.Url)
	if from = from.With(&r.patience); err == nil && r.asked.At == 0 {
		err = from.CheckLatest(ctx)
	}
	if err == nil {
		r.plan, err = from.Plan(ctx, r.asked.At, r.asked.ByDate)
	}
	if err != nil {
		return err
	}
	// A file may be damaged, or for that reason an earlier try may have begun the cluster from a later chain.
	for err = n.restoreByPlan(ctx, r, call); pb.Is(err, pb.Code_CONFLICT); err = n.restoreByPlan(ctx, r, call) {
		later, none := from.PlanAfter(ctx, r.plan.Source.Id.Full, r.plan.Source.At, false)
		if none != nil {
			break
		}
		n.cfg.Logger.Warn("trying a later chain of backups", "cause", err)
		r.plan = later
	}
	return err
}

func (n *Node) restoreByPlan(ctx context.Context, r *restore, call uint64) error {
	if err := r.plan.CheckExact(new(pb.Span)); err != nil {
		return err
	}
	r.report(nil)
	n.cfg.Logger.Info("restoring a cluster", "from", r.asked.Url, "at", r.plan.Source.At)
	init := r.asked.Init.CloneVT()
	init.Call, init.SplitKeys, init.Settings = call, append(init.SplitKeys, r.plan.SplitKeys...), meta.InheritSettings(init.Settings, r.plan.Settings)
	err := n.foundCluster(ctx, init, r)
	// Someone whose command was interrupted, and who repeats it after the end, must learn that the restore succeeded.
	if m, _ := n.active(); m != nil && pb.Is(err, pb.Code_CONFLICT) {
		if earlier, _ := m.records.Restore(ctx); earlier != nil { // otherwise the refusal stands as it is
			earlier.Earlier, err = true, nil
			r.progress.Store(earlier)
		}
	}
	return err
}

// report adds up what the founders have said.
func (r *restore) report(founders []*pb.RestoreProgress) {
	h := r.plan.Inheritance
	sum := &pb.RestoreProgress{At: r.plan.Source.At, From: max(h.From, h.Began), UsersAt: r.plan.UsersAt}
	for _, p := range founders {
		sum.Replicas, sum.ReplicasDone, sum.Bytes = sum.Replicas+p.GetReplicas(), sum.ReplicasDone+p.GetReplicasDone(), sum.Bytes+p.GetBytes()
		sum.Trouble = cmp.Or(sum.Trouble, p.GetTrouble())
	}
	r.progress.Store(sum)
}

// The rest are the places where founding differs for a restore. On a nil restore they leave it as it is.

// clusterID makes the id depend on the data too. Founders that were loaded for one moment then never join those of another.
func (r *restore) clusterID(id uint64) uint64 {
	if r == nil {
		return id
	}
	s := r.plan.Source
	return max(1, xxhash.Sum64String(fmt.Sprint(id, s.Id.Full, s.Id.At, s.At, len(r.plan.Inheritance.Erasures))))
}

func (r *restore) inheritRecords(ctx context.Context, records *meta.DB) error {
	if r == nil {
		return nil
	}
	r.plan.Inheritance.Restore = r.progress.Load()
	return records.Inherit(ctx, r.plan.Inheritance)
}

// loadAll completes a plan, and returns once every founder has filled its replicas.
func (r *restore) loadAll(ctx context.Context, n *Node, plan *pb.Bootstrap) error {
	if r == nil {
		return nil
	}
	if old := r.plan.Settings.Version; plan.Settings.Version < old {
		return pb.Errorf(pb.Code_INVALID, "the backup is of cluster version %d, and some of these nodes run a build that lacks it", old)
	}
	if meta.HoldCounters(plan.Settings, []*pb.Span{keys.All()}, r.plan.Source.At) && !pb.GateCounterRules.OpenAt(plan.Settings.Version) {
		return pb.Errorf(pb.Code_INVALID, "the backup has counters, and some of these nodes run a build that would issue their lost numbers again")
	}
	plan.Restore = r.plan.Source
	shares, said := sharesOf(plan, pb.Bootstrap_LOAD), make([]*pb.RestoreProgress, len(plan.Nodes))
	for pause := foundingPause; ; pause = min(pause*5/4, restorePoll) {
		err := inTwoSteps(n.cfg.Runtime, plan.Nodes, 0, func(f *pb.Node) error {
			if said[f.Id-1].GetDone() {
				return nil
			}
			resp, err := n.askFounder(ctx, f.Address, shares[f.Id])
			said[f.Id-1] = resp.GetRestoreProgress().CloneVT()
			return err
		})
		if r.report(said); err != nil || !slices.ContainsFunc(said, func(p *pb.RestoreProgress) bool { return !p.GetDone() }) {
			return err
		}
		if !sched.Sleep(ctx, n.cfg.Runtime, pause) {
			return pb.Errorf(pb.Code_UNAVAILABLE, "the restore makes no progress (%s); the nodes keep trying, and the same command goes on from there",
				cmp.Or(r.progress.Load().Trouble, "see the nodes' logs"))
		}
	}
}
