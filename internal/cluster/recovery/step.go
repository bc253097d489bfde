package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/backup"
	"github.com/ebbkv/ebb/internal/cluster/check"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/rewind"
	"github.com/ebbkv/ebb/internal/kv/store"
)

// Step does this node's part of one step.
func (s *Service) Step(ctx context.Context, step *pb.RecoveryStep) (*pb.RecoveryStepResult, error) {
	if step.Known {
		return &pb.RecoveryStepResult{Known: s.Node.Known()}, nil
	} else if step.Ticket == 0 && !step.Claim {
		return s.describe()
	}
	step = step.CloneVT() // replicas keep parts of it
	return sched.WithLock(ctx, s.stepping, func() (*pb.RecoveryStepResult, error) {
		switch {
		case step.Claim && !pb.GateRecovery.OpenAt(step.Build):
			return nil, pb.Errorf(pb.Code_CONFLICT, "%s, starting with the one that runs it", upgradeAdvice)
		case step.Claim:
			s.Node.Hear(step.Meet)
			s.Rewinds.ForgetPlans()
			s.Transactions.StopRenewals()
			return s.nextTicket(), s.Node.Save()
		case step.Ticket != s.ticket:
			return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the node has restarted, or another recovery has begun")
		case step.RebuildMeta != nil:
			return s.nextTicket(), s.rebuildMeta(ctx, step.RebuildMeta)
		case step.Rebuild != nil:
			return s.nextTicket(), s.rebuild(ctx, step.Rebuild)
		case len(step.Drop) > 0:
			return s.nextTicket(), s.Store.DropReplicas(step.Drop)
		}
		return s.describe()
	})
}

// nextTicket voids the last. Each change uses one up, so a second copy of its request does nothing.
func (s *Service) nextTicket() *pb.RecoveryStepResult {
	s.ticket = max(1, s.Runtime.Uint64())
	return &pb.RecoveryStepResult{Ticket: s.ticket}
}

func (s *Service) describe() (*pb.RecoveryStepResult, error) {
	all, err := s.Store.Describe()
	if err != nil {
		return nil, err
	}
	told := map[uint64]bool{} // a rewind is remembered by thousands of ranges
	for _, r := range all.Replicas {
		if r.Range.Id == pb.MetaRange { // the node may have rebuilt it, and crashed before it saved the route
			s.Router.Directory().SetMeta(&pb.Route{Range: r.Range})
		}
		r.Commits = slices.DeleteFunc(slices.Clone(r.Commits), func(c *pb.RewindCommit) bool { return told[c.Job] })
		for _, c := range r.Commits {
			told[c.Job] = true
		}
	}
	known := s.Node.Known()
	all.Build = pb.BuildVersions().Newest
	all.Meet, all.KnownAt, all.Epoch = &pb.Control_Meet{Nodes: known.Nodes, Meta: s.Router.Directory().Meta()}, known.Edition.GetAt(), s.Node.Epoch()
	all.RulesAt = cmp.Or(known.RulesAt, all.KnownAt)
	return all, nil
}

// rebuildMeta reads the backup's records itself, since they need not fit in a request.
func (s *Service) rebuildMeta(ctx context.Context, from *pb.RebuildMeta) error {
	readings, backedUp := meta.KnownReadings(from.Known), meta.Inheritance{}
	if from.Backup != "" {
		plan, err := s.latestBackup(ctx, from.Backup)
		if err != nil {
			return err
		}
		readings, backedUp = append(readings, plan.Readings()...), plan.Inheritance
	}
	s.Logger.Warn("rebuilding the meta range", "from", from.Recovery.Meta.Source.String(), "nodes", from.Range.Voters())
	s.Clock.Forward(from.Recovery.At)
	reads := append(slices.Concat(meta.RebuildingReads(), rewind.RebuildingReads()), freeze.BackedUp, check.BackedUp)
	return s.Store.RebuildMeta(from.Range, from.Term, reads, func(records []*pb.MetaRecord) ([]*pb.Write, error) {
		b := meta.Rebuild(records, from.SurvivorAt, readings)
		b.Wall = s.Runtime.Wall()
		if err := cmp.Or(rewind.Rebuild(b, from), freeze.Rebuild(b, from.Freezes)); err != nil {
			return nil, err
		}
		backup.Rebuild(b, from.Backup)
		check.Rebuild(b, from.Recovery)
		return b.Finish(from, backedUp)
	})
}

// rebuild is given parts that all have the same kind of source.
func (s *Service) rebuild(ctx context.Context, r *pb.Rebuild) error {
	if len(r.Parts) == 0 {
		return nil
	}
	from := r.Parts[0].From
	s.Logger.Warn("rebuilding ranges that have lost their majority", "ranges", len(r.Parts), "from", from.Source.String())
	switch s.Clock.Forward(from.Gap.Until); from.Source {
	case pb.RecoveredRange_SURVIVOR:
		return s.Store.RebuildFromSurvivors(r)
	case pb.RecoveredRange_BACKUP:
		return errors.Join(s.loadBackup(ctx, r), s.Scratch.FS.RemoveAll(s.Scratch.Dir))
	default:
		return s.Store.RebuildEmpty(r)
	}
}

// loadBackup restores the ranges beside the node's store, and only then copies them in. So a damaged backup destroys no survivor.
func (s *Service) loadBackup(ctx context.Context, r *pb.Rebuild) error {
	from, err := backup.Open(s.Runtime, s.Backups, r.Backup.Url)
	if err = cmp.Or(err, s.Scratch.FS.MkdirAll(s.Scratch.Dir, 0o700)); err != nil {
		return err
	}
	var ranges []*pb.Range
	for _, p := range r.Parts {
		ranges, r.Backup.Gaps = append(ranges, p.Range), append(r.Backup.Gaps, p.From.Gap)
	}
	r.Backup.Freezes, r.Backup.Counters = r.Freezes, r.Counters
	// A copy of a backup, or one that the cluster has forgotten, has not heard of every erasure.
	r.Backup.Erased = keys.Union(r.Backup.Erased, keys.OfErasures(s.Node.Known().Erased.GetEntries()))
	if err := (&backup.Loader{From: from, Source: r.Backup}).Load(ctx, s.Scratch, ranges); err != nil {
		return err
	}
	loaded, err := store.OpenToRestore(s.Scratch)
	if err != nil {
		return err
	}
	for i := 0; i < len(ranges) && err == nil; i++ {
		err = s.Store.Adopt(ctx, loaded, ranges[i])
	}
	return errors.Join(err, loaded.Close())
}
