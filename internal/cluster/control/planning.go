package control

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/placement"
	"github.com/ebbkv/ebb/internal/cluster/timekeep"
)

const (
	// The planner runs when routes change, but rests for planPause and for restFactor times as
	// long as it worked, so that a huge directory cannot take the leader's processor.
	planPause  = 50 * time.Millisecond
	restFactor = 8
	// emptyFor is how long a node that is being decommissioned must be in no range before it is
	// removed. An order to add it may have been on its way.
	emptyFor = 2 * time.Second
	// A plan goes through every range. Once no node or route has changed for calmAfter, and no order has been given, only
	// sizes and loads can call for a move, and those are looked at every calmPlanEvery. calmAfter outlasts the planner's own waits.
	calmAfter, calmPlanEvery = 15 * time.Second, 5 * time.Second
)

func (l *leader) keepPlanning(tasks *sched.Group) {
	emptySince := map[uint32]time.Duration{}
	var nodes []placement.Node
	var stirred, due time.Duration
	for woken := true; ; woken = l.replan.Wait(l.ctx, tickEvery/2) {
		began := l.Runtime.Mono()
		var worked time.Duration
		records, err := l.recent()
		if before := nodes; err == nil {
			if nodes = l.nodesToPlanFor(records); woken || !slices.EqualFunc(before, nodes, placement.Node.Equal) {
				stirred = began
			}
		}
		if err == nil && (began-stirred < calmAfter || began >= due) {
			planned := l.watchdog.watch("planning", stalledAfter)
			ranges, complete := l.rangesToPlanFor(records)
			l.planner.CopyRate = records.Policy.GetSettings().CopyRateOrDefault()
			if told := l.queue(records, l.planner.Plan(began, nodes, ranges)); len(told) > 0 {
				stirred = began
				tasks.Go(func() { l.nudge(l.ctx, told, &pb.Control_Nudge{}) })
			}
			worked, due = l.Runtime.Mono()-began, began+calmPlanEvery
			if planned(); complete {
				l.removeEmpty(records, ranges, emptySince)
			}
		}
		if !l.leadsAfter(max(planPause, min(restFactor*worked, 5*tickEvery))) {
			return
		}
	}
}

func (l *leader) nodesToPlanFor(records *meta.Snapshot) (nodes []placement.Node) {
	onDuty := timekeep.OnDuty(records.Nodes, records.Epoch)
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Runtime.Mono()
	absent := l.picture.absences(now, l.Clock.Now(), records.Nodes, records.Policy)
	for _, n := range records.Nodes {
		h := l.picture.heardFrom(now, n.Id)
		node := placement.Node{Node: n, Live: l.picture.live(now, n), OnDuty: onDuty[n.Id]}
		node.Dead = !node.Live && (n.Gone() || absent.graceLeft(n) == 0)
		node.Barred = !records.Epoch.Admits(n.Id)
		node.Short = h.status.GetStore().GetShortOfRoom() || node.Barred
		node.Full, node.Ailing = h.status.GetStore().Has(pb.Problem_DISK_FULL), h.status.GetStore().Has(pb.Problem_NODE_SLOW)
		// A node that is shutting down says so in its reports, and not in the registry.
		if n.State == pb.Node_ACTIVE && h.status.GetStopping() {
			node.Node = n.CloneVT()
			node.State = pb.Node_DRAINING
		}
		nodes = append(nodes, node)
	}
	heedAddresses(nodes)
	return nodes
}

// rangesToPlanFor also reports whether leaders have accounted for every key that is not abandoned.
// A replica that knows no leader may have a descriptor of any age.
func (l *leader) rangesToPlanFor(records *meta.Snapshot) (ranges []*pb.RangeState, complete bool) {
	metaRoute := l.route()
	l.mu.Lock()
	defer l.mu.Unlock()
	ranges, complete = make([]*pb.RangeState, 0, l.picture.byStart.Len()+1), metaRoute != nil
	if complete {
		ranges = append(ranges, &pb.RangeState{Route: metaRoute})
	}
	l.picture.walk(l.Runtime.Mono(), keys.All(), func(state *pb.RangeState, _ bool) bool {
		if isAbandoned(state.Route.Range, records.Policy, records.Nodes) {
			return true
		}
		if complete = complete && l.picture.vouched[state.Route.Range.Id]; state.Route.Range.Id != 0 {
			ranges = append(ranges, state)
		}
		return true
	})
	return ranges, complete
}

// queue keeps orders for their nodes' next reports, and returns those nodes.
func (l *leader) queue(records *meta.Snapshot, orders map[uint32][]*pb.Order) (told []*pb.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.repairs = l.planner.Progress()
	for _, n := range records.Nodes {
		for _, order := range orders[n.Id] {
			waiting := slices.DeleteFunc(l.orders[n.Id], func(old *pb.Order) bool { return old.Range == order.Range })
			l.orders[n.Id] = append(waiting, order)
		}
		if len(orders[n.Id]) > 0 {
			told = append(told, n)
		}
	}
	return told
}

// mayHaveReplicas reports whether a node that is in no sound range may still have some. One that is up says so itself.
// One that is down may have the last copy of abandoned keys, even if no descriptor names it any more.
func (l *leader) mayHaveReplicas(n *pb.Node, policy *pb.Policy) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := l.Runtime.Mono(); l.picture.live(now, n) {
		return l.picture.heardFrom(now, n.Id).status.Store.GetReplicas() > 0
	}
	return len(policy.GetAbandoned()) > 0
}

// removeEmpty removes the decommissioning nodes that have stayed out of every range.
func (l *leader) removeEmpty(records *meta.Snapshot, ranges []*pb.RangeState, emptySince map[uint32]time.Duration) {
	for _, n := range records.Nodes {
		holds := func(state *pb.RangeState) bool { return state.Route.Range.Member(n.Id) != nil }
		since, wasEmpty := emptySince[n.Id]
		switch now := l.Runtime.Mono(); {
		case n.State != pb.Node_DECOMMISSIONING || slices.ContainsFunc(ranges, holds) || l.mayHaveReplicas(n, records.Policy) || records.Epoch.Needs(n.Id):
			delete(emptySince, n.Id)
		case !wasEmpty:
			emptySince[n.Id] = now
		case now-since >= emptyFor:
			l.step("removing a node", func(ctx context.Context) error {
				if err := l.Meta.SetNodeState(ctx, n.Id, pb.Node_REMOVED); err != nil {
					return err
				}
				l.Logger.Info("a node has left every range", "removed", n.Id, "address", n.Address)
				return l.publish(ctx)
			})
		}
	}
}
