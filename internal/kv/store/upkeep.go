package store

import (
	"context"
	"maps"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// maxSplitting and maxDoubting bound the tasks that upkeep has running.
	maxSplitting = 4
	maxDoubting  = 4
	// sliceEvery is less than the time between heartbeats, so that a look goes on at each and wakes no idle node.
	sliceEvery = 50 * time.Millisecond
	// splitLimit allows for reading a whole range to find its middle.
	splitLimit = time.Minute
	// checkRemovedAfter is how long a replica goes without a leader before it asks the directory whether it still belongs.
	checkRemovedAfter = 3 * time.Second
)

type upkeep struct {
	splitting, doubting int
	dividing            bool
	looks               uint64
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
	// leaderless is when the replica was first seen without a leader, or last doubted; 0 if it has one.
	leaderless time.Duration
}

// lookOver does the chores of each second, and starts or continues a look at every replica.
func (s *Store) lookOver() {
	s.checkHealth()
	s.checkLog()
	s.saveRunRecord()
	s.expireSnapshots()
	s.forgetStrays()
	if u := &s.upkeep; u.position == 0 {
		u.looks, u.sealAll, u.indexTails = u.looks+1, u.indexTails > s.sizes.indexTails, 0
		if u.notes == nil {
			u.notes = map[*replica.Replica]*note{}
		}
		maps.DeleteFunc(u.notes, func(r *replica.Replica, _ *note) bool { return !s.replicas.has(r) })
	}
	s.lookAtSlice()
}

// lookAtSlice visits the next replicas. Each takes over a microsecond, since it is in no cache, so thousands at once would hold up requests.
func (s *Store) lookAtSlice() {
	s.upkeep.nextSlice = s.now() + sliceEvery
	for r := range s.replicas.slice(&s.upkeep.position, s.sliceLength()) {
		s.lookAt(r)
	}
}

func (s *Store) sliceLength() int {
	if s.cfg.Simulated {
		return 8
	}
	return 512
}

func (s *Store) lookAt(r *replica.Replica) {
	u, now := &s.upkeep, s.now()
	if s.snapshots.ingesting == 0 {
		u.indexTails += r.SealIfOld(u.sealAll)
	}
	plan, split := r.PlanSplit()
	r.RaiseThreshold()
	r.HandOverIfUnfit()
	s.offerSmaller(r)
	s.listInRunRecord(r)
	s.keepDividing(r)
	if r.NeedsMaintenance() { // it may have waited for room, or for a lock to go
		host{s}.QueueMaintenance(r)
	}
	if r.Census() != r.Counted { // its load, or by maintenance
		s.replicas.touch(r)
	}
	led, n := r.Group().Led(), u.notes[r]
	if n == nil && led && !split {
		return
	}
	if n == nil {
		n = &note{}
	}
	if split && now >= n.splitAfter && u.splitting < maxSplitting {
		s.startSplit(r, plan, n)
	}
	switch {
	case led:
		n.leaderless = 0
	case n.leaderless == 0:
		n.leaderless = now
	case now-n.leaderless >= checkRemovedAfter && u.doubting < maxDoubting:
		n.leaderless = now
		s.checkRemoved(r)
	}
	if u.notes[r] = n; now >= n.splitAfter && led {
		delete(u.notes, r)
	}
}

// sealIndexes stores all the changes that are only in memory.
func (s *Store) sealIndexes() {
	if s.snapshots.ingesting > 0 {
		return
	}
	for r := range s.replicas.all() {
		r.SealIfOld(true)
	}
}

// checkRemoved removes a replica that missed its own removal and whose fellow members have all moved on.
func (s *Store) checkRemoved(r *replica.Replica) {
	desc, router := r.Range(), s.cfg.Router
	s.upkeep.doubting++
	s.errand("checking a replica against the directory", func() { s.upkeep.doubting-- }, func(ctx context.Context) error {
		lookup := &pb.Lookup{Span: keys.Point(desc.Span.GetStart()), Limit: 1, Fresh: true}
		response, err := router.Any(ctx, &pb.Request{Op: &pb.Request_Lookup{Lookup: lookup}})
		if err != nil {
			return err
		}
		return s.onLoop(func() {
			for _, route := range append([]*pb.Route{response.GetLookup().GetMeta()}, response.GetLookup().GetRoutes()...) {
				if by := route.GetRange(); by.GetId() == desc.Id && !r.Stopped() && consensus.Excludes(by, r.Group().ID()) {
					r.Remove(by)
				}
			}
		})
	})
}

func (s *Store) startSplit(r *replica.Replica, plan replica.SplitPlan, n *note) {
	s.upkeep.splitting++
	n.splitAfter = sched.Forever
	s.spawn(splitLimit, func(ctx context.Context) {
		began := s.rt.Mono()
		key, share, err := s.chooseSplit(r, plan)
		// A range that cannot split, such as one key's long history, is measured again only rarely.
		rest := 100 * (s.rt.Mono() - began)
		if err == nil && key != nil {
			err, rest = s.split(ctx, key, share), 0
		}
		if err != nil {
			s.cfg.Logger.Debug("splitting", "error", err)
		}
		s.soon(func() {
			s.upkeep.splitting--
			if n.splitAfter = s.now() + rest; err == nil && key != nil {
				s.timers.upkeep = min(s.timers.upkeep, s.now()+tickEvery) // the halves may be too large as well
			}
		})
	})
}

// chooseSplit returns the key to split at, or nil, and the share of the bytes below it.
func (s *Store) chooseSplit(r *replica.Replica, plan replica.SplitPlan) (key []byte, share float32, err error) {
	if plan.Limit == 0 {
		return plan.Key, 0.5, nil
	}
	var reader *mvcc.Reader
	var estimate uint64
	if stopped := s.onLoop(func() {
		estimate = r.Bytes()
		reader, err = r.Reader()
	}); stopped != nil {
		return nil, 0, stopped
	}
	if err != nil {
		return nil, 0, err
	}
	// A range that is left full keeps a little room for later versions.
	key, left, total, err := reader.SplitKey(plan.Limit - plan.Limit/16)
	_ = reader.Close() // it fails only with the error that SplitKey has returned
	if err != nil {
		return nil, 0, err
	}
	var still bool
	err = s.onLoop(func() {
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
func (s *Store) split(ctx context.Context, key []byte, leftShare float32) error {
	id, err := s.cfg.NewRangeID(ctx)
	if err != nil {
		return err
	}
	req := &pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: key}}}
	_, err = s.await(ctx, &replica.Request{Request: req, RightID: id, LeftShare: leftShare})
	return err
}
