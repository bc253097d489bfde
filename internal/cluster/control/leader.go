package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/placement"
)

const (
	// recordsGoodFor is how long a reading of the records is handed out. A leader that cannot
	// get a newer one has lost its majority.
	recordsGoodFor = 3 * time.Second
	// roundTimeout bounds a round of reports, and each of the leader's periodic steps.
	roundTimeout = 2 * time.Second
	// roundWidth is how many nodes are nudged at once.
	roundWidth = 256
	// freshNodes is the most nodes that are asked to report just for a listing.
	freshNodes = 32
	// recheck is the pause of a request that waits for something rare and brief.
	recheck = 20 * time.Millisecond
)

// leader is one term of one node as meta leader.
type leader struct {
	Config
	term  uint64
	began time.Duration
	ctx   context.Context
	end   context.CancelFunc
	// replan wakes the planner.
	replan sched.Signal
	// counters is held to change a counter, which a thousand nodes would otherwise fight over.
	counters sched.Mutex
	// rereading lets all the reports that name a new epoch share one reading of the records.
	rereading sched.Mutex
	planner   *placement.Planner
	watchdog  *watchdog

	mu        sync.Mutex
	records   *meta.Snapshot
	readAt    time.Duration // when records was asked for
	readError error
	picture   *picture
	// warm is set once every node has had its chance to send a full report.
	warm    bool
	orders  map[uint32][]*pb.Order // waiting for each node's next report
	stuck   []*pb.Problem
	spread  spread
	repairs placement.Progress
	jobs    placement.Jobs
	// rebuildSeen is when this leader first saw each request to rebuild a node.
	rebuildSeen map[uint32]time.Duration
}

func newLeader(ctx context.Context, cfg Config, term uint64) *leader {
	l := &leader{
		Config: cfg, term: term, began: cfg.Runtime.Mono(), replan: cfg.Runtime.NewSignal(), counters: sched.NewMutex(cfg.Runtime),
		planner: placement.NewPlanner(), picture: newPicture(), orders: map[uint32][]*pb.Order{}, rebuildSeen: map[uint32]time.Duration{},
		readError: pb.Errorf(pb.Code_UNAVAILABLE, "the meta range's new leader has not read its records yet"), rereading: sched.NewMutex(cfg.Runtime),
	}
	l.ctx, l.end = cfg.Runtime.WithCancel(ctx)
	return l
}

// route returns the meta range's route, or nil if the range has left this node.
func (l *leader) route() *pb.Route {
	route, _ := l.MetaRoute()
	return route
}

// refresh reads the records again.
func (l *leader) refresh(ctx context.Context) (*meta.Snapshot, error) {
	asked := l.Runtime.Mono()
	records, err := l.Meta.Snapshot(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.readError = err
		return nil, err
	}
	if l.records == nil || records.Edition.At > l.records.Edition.At {
		if l.records != nil && records.Edition.Nodes != l.records.Edition.Nodes {
			l.replan.Notify()
		}
		if l.records != nil && records.Edition.Users != l.records.Edition.Users {
			l.spread = spread{} // adding a user and removing it brings the old fingerprint back
		}
		l.records, l.readAt = records, max(l.readAt, asked)
	}
	return l.records, nil
}

// recent returns the records, unless they are too old to act on.
func (l *leader) recent() (*meta.Snapshot, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.records == nil:
		return nil, l.readError
	case l.Runtime.Mono()-l.readAt > recordsGoodFor:
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the meta range's leader cannot read its records")
	case l.Heard != nil && l.Heard().GetErased() > l.records.Edition.At:
		// Another leader has replaced this one. A node with an old disk would take these erasures for all that there are.
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the meta range's leader has yet to read the latest erasure")
	}
	return l.records, nil
}

func (l *leader) awaitRecords(ctx context.Context) (records *meta.Snapshot, err error) {
	l.await(ctx, 10*recheck, func() bool {
		records, err = l.recent()
		return err == nil
	})
	return records, err
}

// await returns when done does, or after limit, or in time for the caller still to answer.
func (l *leader) await(ctx context.Context, limit time.Duration, done func() bool) {
	deadline := l.Runtime.Mono() + min(limit, l.Runtime.Remaining(ctx)/2)
	for !done() && l.Runtime.Mono() < deadline {
		if !sched.Sleep(ctx, l.Runtime, recheck) {
			return
		}
	}
}

func (l *leader) report(ctx context.Context, records *meta.Snapshot, r *pb.Report) (*pb.ReportResult, error) {
	sender := r.GetStatus().GetNode()
	registered := meta.FindNode(records.Nodes, sender.GetId())
	if registered == nil || registered.Token != sender.Token {
		return nil, pb.Errorf(pb.Code_DENIED, "the registry does not know this folder as node %d", sender.GetId())
	}
	// A folder from before its node's last move may be a copy, whose report would replace that of the node that runs.
	if registered.Gone() || sender.Revision < registered.Revision {
		return &pb.ReportResult{Update: records.Since(r.Edition)}, nil
	}
	if sender.Revision > registered.Revision || len(r.Lost) > 0 {
		var err error
		if records, err = l.recordNews(ctx, r); err != nil {
			return nil, err
		}
	}
	records = l.withEpoch(ctx, records, r.Status.Keeper.GetOpen())
	result := &pb.ReportResult{Update: records.Since(r.Edition), Meta: l.route()}
	if l.Steward.Hear(sender.Id, r.Status.Keeper); r.Status.Keeper.GetOpen() < records.Epoch.GetNumber() {
		result.Epoch = records.Epoch
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Runtime.Mono()
	if result.Resend = !r.Full && (r.Term != l.term || l.picture.heardFrom(now, sender.Id).status == nil); result.Resend {
		return result, nil
	}
	if returned := !l.picture.live(now, registered); l.picture.take(now, r) || returned {
		l.replan.Notify()
	}
	// A list of changes cannot say that a leadership was lost to nobody, but the count shows it.
	result.Resend = int(r.Status.Store.GetLeaders()) < len(l.picture.led[sender.Id])
	result.Orders = l.orders[sender.Id]
	delete(l.orders, sender.Id)
	return result, nil
}

// recordNews writes to the registry what a node knows and it does not.
func (l *leader) recordNews(ctx context.Context, r *pb.Report) (*meta.Snapshot, error) {
	if err := l.Meta.Relocate(ctx, r.Status.Node); err != nil {
		return nil, err
	}
	for _, id := range r.Lost {
		// A node that has been removed, or never was, is as good as lost.
		err := l.Meta.SetNodeState(ctx, id, pb.Node_LOST)
		if err != nil && !pb.Is(err, pb.Code_CONFLICT) && !pb.Is(err, pb.Code_NOT_FOUND) {
			return nil, err
		}
	}
	return l.refresh(ctx)
}

func (l *leader) join(ctx context.Context, joiner *pb.Node) (*pb.JoinResult, error) {
	// Registering an address has the replicas of its last holder rebuilt, so the claim to it is checked first.
	hello, err := l.Greet(ctx, joiner.GetAddress())
	if err != nil {
		return nil, pb.Errorf(pb.Code_CONFLICT, "the cluster cannot reach the advertised address %q: %v", joiner.GetAddress(), err)
	}
	if hello.GetNode().GetToken() != joiner.GetToken() {
		return nil, pb.Errorf(pb.Code_CONFLICT, "another node answers at the advertised address %q", joiner.GetAddress())
	}
	if err := l.checkJoiner(hello); err != nil {
		return nil, err
	}
	id, err := sched.WithLock(ctx, l.counters, func() (uint32, error) { return l.Meta.Register(ctx, joiner) })
	if err != nil {
		return nil, err
	}
	records, err := l.refresh(ctx)
	if err != nil {
		return nil, err
	}
	// A restart that has not heard of the joiner counts a majority of the wall clocks without it.
	l.freshen(ctx, records, false)
	route := l.route()
	if route == nil { // the joiner could never report without one, and gets the same id when it asks again
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the meta range has left this node")
	}
	l.Logger.Info("a node has joined", "joined", id, "address", joiner.Address)
	return &pb.JoinResult{Node: id, Meta: route, Update: records.Since(nil)}, nil
}

func (l *leader) reserve(ctx context.Context, count uint64) (uint64, error) {
	return sched.WithLock(ctx, l.counters, func() (uint64, error) { return l.Meta.ReserveRanges(ctx, count) })
}

// publish returns when the live nodes have the current records, or have had their time to get them.
func (l *leader) publish(ctx context.Context) error {
	_, _, err := l.announce(ctx, false)
	return err
}

// announce is publish, and returns the records and the members that have not confirmed them.
// If durably is set, those include the ones that could not save the users.
func (l *leader) announce(ctx context.Context, durably bool) (records *meta.Snapshot, silent []*pb.Node, err error) {
	if records, err = l.refresh(ctx); err != nil {
		return nil, nil, err
	}
	nodes, confirmed := l.likelyLive(records), map[uint32]bool{}
	for i, answer := range l.nudge(ctx, nodes, &pb.Control_Nudge{Wait: true}) {
		confirmed[nodes[i].Id] = answer.GetError() == nil || !durably && answer.GetError().Code == pb.Code_DISK_FULL
	}
	return records, slices.DeleteFunc(slices.Clone(records.Nodes), func(n *pb.Node) bool { return n.Gone() || confirmed[n.Id] }), nil
}

func (l *leader) likelyLive(records *meta.Snapshot) []*pb.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Runtime.Mono()
	return slices.DeleteFunc(slices.Clone(records.Nodes), func(n *pb.Node) bool { return l.warm && !l.picture.live(now, n) })
}

// nudge makes nodes report now. One that misses it reports within a second anyway.
func (l *leader) nudge(ctx context.Context, nodes []*pb.Node, how *pb.Control_Nudge) []*pb.Response {
	how.Meta = l.route()
	return l.askAll(ctx, nodes, &pb.Control{Op: &pb.Control_Nudge_{Nudge: how}})
}

// freshen has a small cluster report for an operator who is looking. A large one is shown as its periodic reports have left it.
func (l *leader) freshen(ctx context.Context, records *meta.Snapshot, full bool) {
	if nodes := l.likelyLive(records); len(nodes) <= freshNodes {
		l.askForReports(ctx, nodes, full)
	}
}

// askForReports returns why some nodes have not made one.
func (l *leader) askForReports(ctx context.Context, nodes []*pb.Node, full bool) map[uint32]pb.Code {
	ctx, cancel := l.Runtime.WithTimeout(ctx, l.Runtime.Remaining(ctx)/3)
	defer cancel()
	failures := map[uint32]pb.Code{}
	for i, answer := range l.nudge(ctx, nodes, &pb.Control_Nudge{Wait: true, Full: full}) {
		if err := answer.GetError(); err != nil && err.Code != pb.Code_DISK_FULL {
			failures[nodes[i].Id] = err.Code
		}
	}
	return failures
}

// ranges lists part of the directory, waiting briefly for what is half reported.
func (l *leader) ranges(ctx context.Context, records *meta.Snapshot, span *pb.Span, limit uint32) (states []*pb.RangeState) {
	l.freshen(ctx, records, true)
	l.await(ctx, settleTime, func() (settled bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		states, settled = l.picture.ranges(l.Runtime.Mono(), span, limit)
		return settled && (l.warm || len(Routes(states)) == len(states))
	})
	return states
}

// routes is ranges for a lookup, which waits only if nothing is known of its first key.
func (l *leader) routes(ctx context.Context, span *pb.Span, limit uint32) []*pb.Route {
	l.await(ctx, settleTime, func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		first, settled := l.picture.ranges(l.Runtime.Mono(), span, 1)
		return len(Routes(first)) > 0 || settled && l.warm
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	states, _ := l.picture.ranges(l.Runtime.Mono(), span, limit)
	return Routes(states)
}
