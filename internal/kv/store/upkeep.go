package store

import (
	"context"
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
	// splitLimit allows for reading a whole range to find its middle.
	splitLimit = time.Minute
	// checkRemovedAfter is how long a replica goes without a leader before it asks the directory whether it still belongs.
	checkRemovedAfter = 3 * time.Second
)

type upkeep struct {
	splitting, doubting int
	looks               uint64
	// indexTails is the size of the changes that the replicas had in memory at the last look.
	indexTails int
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

// lookOver visits every replica. It does nothing for most, at some nanoseconds each.
func (s *Store) lookOver() {
	s.checkHealth()
	s.checkLog()
	s.expireSnapshots()
	s.forgetStrays()
	s.sealIndexes(s.upkeep.indexTails > s.sizes.indexTails)
	u, now, old := &s.upkeep, s.now(), s.upkeep.notes
	u.notes, u.looks = map[*replica.Replica]*note{}, u.looks+1
	for r := range s.replicas.all() {
		plan, split := r.PlanSplit()
		r.RaiseThreshold()
		r.HandOverIfUnfit()
		s.offerSmaller(r)
		if r.NeedsMaintenance() { // it may have waited for room, or for a lock to go
			host{s}.QueueMaintenance(r)
		}
		led := r.Group().Led()
		if old[r] == nil && led && !split {
			continue
		}
		n := old[r]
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
		if now < n.splitAfter || !led {
			u.notes[r] = n
		}
	}
}

// sealIndexes stores the changes that have been in memory for long, or all of them.
func (s *Store) sealIndexes(all bool) {
	if s.snapshots.ingesting > 0 {
		return
	}
	s.upkeep.indexTails = 0
	for r := range s.replicas.all() {
		s.upkeep.indexTails += r.SealIfOld(all)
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
					host{s}.Remove(r, by)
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
