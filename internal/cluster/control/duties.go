package control

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/placement"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// A leader moves the horizon only by time that it has counted. It ticks whenever its term has doubled, until that
	// takes tickEvery, so it counts half of even a short term. At the horizon's top speed, that keeps up.
	firstTick  = 50 * time.Millisecond
	tickEvery  = time.Second
	adoptEvery = 500 * time.Millisecond
	// The planner runs when routes change, but rests for planPause and for restFactor times as
	// long as it worked, so that a huge directory cannot take the leader's processor.
	planPause  = 50 * time.Millisecond
	restFactor = 8
	// emptyFor is how long a node that is being decommissioned must be in no range before it is
	// removed. An order to add it may have been on its way.
	emptyFor = 2 * time.Second
)

// run does the leader's duties until its term or its node ends.
func (l *leader) run() {
	tasks := sched.NewGroup(l.Runtime)
	defer tasks.Wait()
	defer l.end()
	began := l.Runtime.Mono()
	var records *meta.Snapshot
	for records == nil {
		l.step("reading the records", func(ctx context.Context) (err error) {
			records, err = l.refresh(ctx)
			return err
		})
		if records == nil && !l.leadsAfter(5*recheck) {
			return
		}
		l.widenPins()
	}
	started := l.watchdog.watch("starting", stalledAfter+time.Duration(len(records.Nodes))*route.ConnectShare)
	l.Logger.Info("leading the meta range", "term", l.term)
	tasks.Go(func() {
		l.nudge(l.ctx, records.Nodes, &pb.Control_Nudge{Wait: true})
		l.mu.Lock()
		l.warm = true
		l.mu.Unlock()
		started()
		l.keepPlanning(tasks)
	})
	tasks.Go(func() {
		for l.leadsAfter(adoptEvery) {
			l.step("adopting rewinds", l.adopt)
		}
	})
	tasks.Go(func() {
		for l.leadsAfter(tickEvery) {
			l.step("calling silent nodes", l.callSilent)
			l.widenPins()
		}
	})
	tasks.Go(func() {
		for l.leadsAfter(tickEvery) {
			done := l.watchdog.watch("finding abandoned keys", stalledAfterMany)
			l.noteAbandoned()
			done()
		}
	})
	// A leader that cannot read its records serves no report, though none of its steps may hang.
	read := l.watchdog.watch("reading the records", stalledAfter)
	defer func() { read() }()
	for last, pause := began, firstTick; l.leadsAfter(pause); pause = min(l.Runtime.Mono()-began, tickEvery) {
		now := l.Runtime.Mono()
		l.step("moving the horizon", func(ctx context.Context) error { return l.tick(ctx, now-last) })
		if _, err := l.recent(); err == nil {
			read()
			read = l.watchdog.watch("reading the records", stalledAfter)
		}
		last = now
	}
}

// leadsAfter sleeps, and reports whether the term goes on.
func (l *leader) leadsAfter(d time.Duration) bool {
	if !sched.Sleep(l.ctx, l.Runtime, d) {
		return false
	}
	if route, leading := l.MetaRoute(); !leading || route.Term != l.term {
		l.end()
	}
	return l.ctx.Err() == nil
}

// step runs a periodic duty. One that fails is simply done the next time.
func (l *leader) step(what string, f func(ctx context.Context) error) {
	defer l.watchdog.watch(what, stalledAfter)()
	ctx, cancel := l.Runtime.WithTimeout(l.ctx, roundTimeout)
	defer cancel()
	if err := f(ctx); err != nil {
		l.Logger.Debug("the meta leader will try again", "step", what, "error", err)
	}
}

func (l *leader) tick(ctx context.Context, elapsed time.Duration) error {
	if err := l.Meta.Advance(ctx, elapsed); err != nil {
		return err
	}
	records, err := l.refresh(ctx)
	if err != nil {
		return err
	}
	return errors.Join(l.Meta.ExpirePins(ctx, records), l.raiseVersion(ctx, records), l.noteMended(ctx, records), l.keyUsers(ctx, records), l.endRebuilds(ctx, records))
}

func (l *leader) keyUsers(ctx context.Context, records *meta.Snapshot) error {
	if keyed, err := l.Meta.KeyUsers(ctx, records); !keyed || err != nil {
		return err
	}
	return l.publish(ctx)
}

// callSilent tells the nodes that do not report where the meta range is. One on an old disk may know none of its nodes.
func (l *leader) callSilent(ctx context.Context) error {
	records, err := l.recent()
	if err != nil {
		return err
	}
	meet := &pb.Control_Meet{Meta: l.route(), Highest: math.MaxUint32}
	var silent []*pb.Node
	l.mu.Lock()
	for _, n := range records.Nodes {
		if meet.Meta.GetRange().Member(n.Id) != nil {
			meet.Nodes = append(meet.Nodes, n)
		}
		if !n.Gone() && !l.picture.live(l.Runtime.Mono(), n) {
			silent = append(silent, n)
		}
	}
	l.mu.Unlock()
	l.askAll(ctx, silent, &pb.Control{Op: &pb.Control_Meet_{Meet: meet}})
	return nil
}

func (l *leader) adopt(ctx context.Context) error {
	stuck, err := l.Adopt(ctx)
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.stuck = stuck
	}
	return err
}

func (l *leader) keepPlanning(tasks *sched.Group) {
	emptySince := map[uint32]time.Duration{}
	for {
		began := l.Runtime.Mono()
		var worked time.Duration
		if records, err := l.recent(); err == nil {
			planned := l.watchdog.watch("planning", stalledAfter)
			nodes, ranges, complete := l.layout(records)
			if told := l.queue(records, l.planner.Plan(began, nodes, ranges)); len(told) > 0 {
				tasks.Go(func() { l.nudge(l.ctx, told, &pb.Control_Nudge{}) })
			}
			worked = l.Runtime.Mono() - began
			if planned(); complete {
				l.removeEmpty(records, ranges, emptySince)
			}
		}
		if !l.leadsAfter(max(planPause, min(restFactor*worked, 5*tickEvery))) {
			return
		}
		l.replan.Wait(l.ctx, tickEvery/2)
	}
}

// layout returns the planner's input, and whether leaders have accounted for every key that is not abandoned.
// A replica that knows no leader may have a descriptor of any age.
func (l *leader) layout(records *meta.Snapshot) (nodes []placement.Node, ranges []*pb.RangeState, complete bool) {
	metaRoute := l.route()
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Runtime.Mono()
	absent := l.picture.absences(now, l.Clock.Now(), records.Nodes, records.Policy)
	for _, n := range records.Nodes {
		h := l.picture.heardFrom(now, n.Id)
		node := placement.Node{Node: n, Live: l.picture.live(now, n)}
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
	ranges, complete = make([]*pb.RangeState, 0, l.picture.byStart.Len()+1), metaRoute != nil
	if complete {
		ranges = append(ranges, &pb.RangeState{Route: metaRoute})
	}
	l.picture.walk(now, keys.All(), func(state *pb.RangeState, _ bool) bool {
		if isAbandoned(state.Route.Range, records.Policy, records.Nodes) {
			return true
		}
		if complete = complete && l.picture.vouched[state.Route.Range.Id]; state.Route.Range.Id != 0 {
			ranges = append(ranges, state)
		}
		return true
	})
	heedAddresses(nodes)
	return nodes, ranges, complete
}

// queue keeps orders for their nodes' next reports, and returns those nodes.
func (l *leader) queue(records *meta.Snapshot, orders map[uint32][]*pb.Order) (told []*pb.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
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

// countsReplicas reports whether a node is up and says that it has some.
func (l *leader) countsReplicas(n *pb.Node) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Runtime.Mono()
	return l.picture.live(now, n) && l.picture.heardFrom(now, n.Id).status.Store.GetReplicas() > 0
}

// removeEmpty removes the decommissioning nodes that have stayed out of every range.
func (l *leader) removeEmpty(records *meta.Snapshot, ranges []*pb.RangeState, emptySince map[uint32]time.Duration) {
	for _, n := range records.Nodes {
		holds := func(state *pb.RangeState) bool { return state.Route.Range.Member(n.Id) != nil }
		since, wasEmpty := emptySince[n.Id]
		switch now := l.Runtime.Mono(); {
		case n.State != pb.Node_DECOMMISSIONING || slices.ContainsFunc(ranges, holds) || l.countsReplicas(n) || records.Epoch.Needs(n.Id):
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
