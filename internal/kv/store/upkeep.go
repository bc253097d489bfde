package store

import (
	"context"
	"maps"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// maxSplitting and maxRemovalChecks bound the tasks that upkeep has running.
	maxSplitting     = 4
	maxRemovalChecks = 4
	// sliceEvery is less than the time between heartbeats, so that a look goes on at each and wakes no idle node.
	sliceEvery = 50 * time.Millisecond
	// splitLimit allows for reading a whole range to find its middle.
	splitLimit = time.Minute
	// checkRemovedAfter is how long a replica goes without a leader before it asks the directory whether it still belongs.
	checkRemovedAfter = 3 * time.Second
)

type upkeep struct {
	splitting, removalChecks int
	dividing                 bool
	looks                    uint64
	// position is where the present look goes on, at nextSlice, or 0 between looks. sampled is the same for State.
	position, sampled int
	nextSlice         time.Duration
	// indexTails is the size of the changes that the replicas looked at have in memory. sealAll says that the last look found too many.
	indexTails int
	sealAll    bool
	// notes has an entry only for replicas that something is being done about.
	notes map[*replica.Replica]*note
	// reported is the state in which Led last returned each range.
	reported map[uint64]*pb.RangeState
}

type note struct {
	// splitAfter is when to consider a split again.
	splitAfter time.Duration
	// leaderless is when the replica was first seen without a leader, or last checked for removal; 0 if it has one.
	leaderless time.Duration
}

// lookOver does the chores of each second, and starts or continues a look at every replica.
func (l *loop) lookOver() {
	l.node.everySecond()
	if u := &l.upkeep; u.position == 0 {
		u.looks, u.sealAll, u.indexTails = u.looks+1, u.indexTails > l.sizes.indexTails, 0
		if u.notes == nil {
			u.notes = map[*replica.Replica]*note{}
		}
		maps.DeleteFunc(u.notes, func(r *replica.Replica, _ *note) bool { return !l.replicas.has(r) })
	}
	l.lookAtSlice()
}

// lookAtSlice visits the next replicas. Each takes over a microsecond, since it is in no cache, so thousands at once would hold up requests.
func (l *loop) lookAtSlice() {
	l.upkeep.nextSlice = l.now() + sliceEvery
	for r := range l.replicas.slice(&l.upkeep.position, l.sliceLength()) {
		l.lookAt(r)
	}
}

func (l *loop) sliceLength() int {
	if l.cfg.Simulated {
		return 8
	}
	return 512
}

func (l *loop) lookAt(r *replica.Replica) {
	u, now := &l.upkeep, l.now()
	if l.ingesting == 0 {
		u.indexTails += r.Changes.SealIfOld(u.sealAll)
	}
	plan, split := r.PlanSplit()
	r.RaiseThreshold()
	r.Eraser.LogErasures()
	r.EndFreezes()
	r.Counting.LogHeard()
	r.Mover.HandOverIfUnfit()
	l.node.checkReplica(r)
	l.keepDividing(r)
	if r.Maintenance.Due() { // it may have waited for room, or for a lock to go
		l.queueMaintenance(r)
	}
	if r.Census() != r.Counted { // its load, or by maintenance
		l.replicas.touch(r)
	}
	led, n := r.Group().Led(), u.notes[r]
	if n == nil && led && !split {
		return
	}
	if n == nil {
		n = &note{}
	}
	if split && now >= n.splitAfter && u.splitting < maxSplitting {
		l.startSplit(r, plan, n)
	}
	switch {
	case led:
		n.leaderless = 0
	case n.leaderless == 0:
		n.leaderless = now
	case now-n.leaderless >= checkRemovedAfter && u.removalChecks < maxRemovalChecks:
		n.leaderless = now
		l.checkRemoved(r)
	}
	if u.notes[r] = n; now >= n.splitAfter && led {
		delete(u.notes, r)
	}
}

// sealIndexes stores all the changes that are only in memory.
func (l *loop) sealIndexes() {
	if l.ingesting > 0 {
		return
	}
	for r := range l.replicas.all() {
		r.Changes.SealIfOld(true)
	}
}

// checkRemoved removes a replica that missed its own removal and whose fellow members have all moved on.
func (l *loop) checkRemoved(r *replica.Replica) {
	desc, router := r.Range(), l.cfg.Router
	l.upkeep.removalChecks++
	l.errand("checking a replica against the directory", func() { l.upkeep.removalChecks-- }, func(ctx context.Context) error {
		// A cached route does not say since when each node has been a member, and so would seem to exclude this replica.
		lookup := &pb.Lookup{Span: desc.Span, Limit: mostHeirs, Fresh: true, Exact: true}
		response, err := router.Any(ctx, &pb.Request{Op: &pb.Request_Lookup{Lookup: lookup}})
		if err != nil {
			return err
		}
		return l.onLoop(func() {
			for _, route := range append([]*pb.Route{response.GetLookup().GetMeta()}, response.GetLookup().GetRoutes()...) {
				if by := route.GetRange(); by.GetId() == desc.Id && !r.Stopped() && consensus.Excludes(by, r.Group().ID()) {
					r.HearRemoved(by)
				}
			}
			if !r.Stopped() && replaced(r.Range(), response.GetLookup().GetRoutes()) {
				r.Drop()
			}
		})
	})
}

func (l *loop) startSplit(r *replica.Replica, plan replica.SplitPlan, n *note) {
	l.upkeep.splitting++
	n.splitAfter = sched.Forever
	l.spawn(splitLimit, func(ctx context.Context) {
		began := l.rt.Mono()
		key, share, err := l.chooseSplit(r, plan)
		// A range that cannot split, such as one key's long history, is measured again only rarely.
		rest := 100 * (l.rt.Mono() - began)
		if err == nil && key != nil {
			err, rest = l.split(ctx, key, share), 0
		}
		if err != nil {
			l.cfg.Logger.Debug("splitting", "error", err)
		}
		l.soon(func() {
			l.upkeep.splitting--
			if n.splitAfter = l.now() + rest; err == nil && key != nil {
				l.timers.upkeep = min(l.timers.upkeep, l.now()+tickEvery) // the halves may be too large as well
			}
		})
	})
}

// chooseSplit returns the key to split at, or nil, and the share of the bytes below it.
func (l *loop) chooseSplit(r *replica.Replica, plan replica.SplitPlan) (key []byte, share float32, err error) {
	if plan.Limit == 0 {
		return plan.Key, 0.5, nil
	}
	var reader *mvcc.Reader
	var estimate uint64
	if err := l.tryOnLoop(func() (err error) {
		estimate = r.Bytes()
		reader, err = r.Reader()
		return err
	}); err != nil {
		return nil, 0, err
	}
	// A range that is left full keeps a little room for later versions.
	key, left, total, err := reader.SplitKey(plan.Limit - plan.Limit/16)
	_ = reader.Close() // it fails only with the error that SplitKey has returned
	if err != nil {
		return nil, 0, err
	}
	var still bool
	err = l.onLoop(func() {
		r.Measured(estimate, total)
		again, _ := r.PlanSplit()
		still = again.Limit != 0
	})
	if err != nil || !still || key == nil {
		return nil, 0, err
	}
	return key, float32(left) / float32(total), nil
}

// split makes key the first of a range, if this node leads the range that holds it.
func (l *loop) split(ctx context.Context, key []byte, leftShare float32) error {
	id, err := l.cfg.NewRangeID(ctx)
	if err != nil {
		return err
	}
	timeout := uint32(max(1, min(l.rt.Remaining(ctx), time.Hour).Milliseconds()))
	req := &pb.Request{Clock: l.cfg.Clock.Now(), TimeoutMs: timeout, Op: &pb.Request_Split{Split: &pb.Split{Key: key}}}
	response, answered := sched.Await(ctx, l.rt, func(done func(*pb.Response)) {
		l.likelyStripe(req).enqueue(replica.NewRequest(req, 0, done).WithHalf(id, leftShare))
	})
	if !answered {
		return pb.Errorf(pb.Code_INTERRUPTED, "node %d did not finish the request in time", l.cfg.Node)
	} else if response.Error != nil {
		return response.Error
	}
	return nil
}
