package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
	"github.com/ebbkv/ebb/internal/storage/stall"
)

const (
	// clockBoundSlack is how long the disk may stall before promises can no longer be renewed in full.
	// The clock bound is logged again each time half as long has passed.
	clockBoundSlack = time.Second
	// clockBoundLead is the furthest that the clock bound is ahead of physical time.
	clockBoundLead = lease.Longest + clockBoundSlack*3/2
	// buriedLogWait is how long a removed replica's log may wait for a flush that comes anyway.
	buriedLogWait = 10 * time.Second
)

// disk is the state of the clock bound, of shortening the log, and of the watch for calls that hang.
type disk struct {
	clockBound int64 // the highest logged, durable or not
	// durableClockBound is what ClockBound returns.
	durableClockBound atomic.Int64

	calls  stall.Watch
	opened atomic.Bool

	flushing bool
	// buried are the logs of removed replicas. Each must outlive its replica's data on disk.
	buried      []buriedLog
	buriedSince time.Duration
}

type buriedLog struct {
	rangeID uint64
	log     *raftlog.Group
}

// PrepareStep returns once a restart would start the clock at or past a time that it is about to be stepped to.
// Otherwise a crash could leave clients with timestamps that the cluster will not reach for as long as the step was.
func (s *Store) PrepareStep(ctx context.Context, to int64) error {
	synced := s.rt.NewSignal()
	if err := s.loop.onLoop(func() {
		s.raiseClockBound(to)
		s.loop.afterSync(synced.Notify)
	}); err != nil {
		return err
	}
	if !synced.Wait(ctx, sched.Forever) {
		return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "node %d could not store the new time; it may yet take it when it restarts", s.cfg.Node)
	}
	return nil
}

// raiseClockBound keeps a bound on disk that is ahead of every promise.
func (s *Store) raiseClockBound(physical int64) {
	needed := physical + (lease.Longest + clockBoundSlack).Microseconds()
	if s.disk.clockBound >= needed {
		return
	}
	clockBound := needed + (clockBoundSlack / 2).Microseconds()
	s.disk.clockBound = clockBound
	s.log.SetClockBound(clockBound)
	s.loop.afterSync(func() { s.clockBoundIsDurable(clockBound) })
}

func (s *Store) clockBoundIsDurable(clockBound int64) {
	s.leases.SetClockBound(clockBound)
	s.disk.durableClockBound.Store(clockBound)
}

// ClockBound returns a time that the node's clock will pass after any restart. It is 0 until the clock has passed
// the earlier incarnation's, and 0 again before a clean stop reads the clock to lower it.
func (s *Store) ClockBound() int64 { return s.disk.durableClockBound.Load() }

func (s *Store) dropLog(rangeID uint64) {
	if log := s.log.Find(rangeID); log != nil {
		if len(s.disk.buried) == 0 {
			s.disk.buriedSince = s.now()
		}
		s.disk.buried = append(s.disk.buried, buriedLog{rangeID, log})
	}
}

// checkLog shortens the log when it is due.
func (s *Store) checkLog() {
	d := &s.disk
	s.sender.holdForChasers()
	s.absences.trimBacklog()
	s.checkScrub()
	limit := s.sizes.logLimit
	if s.log.SetFrugal(s.logGivesWay() || s.scrub.cutsLog); s.logGivesWay() {
		// What has been flushed goes first, which may make room for a flush of the rest.
		if s.fail(s.log.Reclaim(s.logKeep())); s.space.room.free > 0 {
			limit = 2 * s.sizes.segment
		}
	}
	if !d.flushing && (s.log.Bytes() > limit || len(d.buried) > 0 && s.now()-d.buriedSince > buriedLogWait) {
		s.shortenLog()
	}
}

// logGivesWay reports whether the work that gets a disk its room back needs the log's share. Members that are behind then take snapshots.
// A fix that has failed may have filled the disk through the log, which no later write would then come to shorten.
func (s *Store) logGivesWay() bool {
	return s.state.Room == pb.Room_SPENT || s.space.room.starved || s.diskFull() && s.shared.DroppedFix.Load()
}

// logKeep returns how much of the log is kept for members that are behind.
func (s *Store) logKeep() int64 {
	keep := s.sizes.logKeep
	if s.logGivesWay() {
		keep = s.sizes.segment
	}
	if s.scrub.logCut > 0 {
		return min(keep, s.log.Appended()-s.scrub.logCut)
	}
	return keep
}

// shortenLog flushes the engine and then drops old entries. The log is the engine's only
// write-ahead log, so an entry may go only once its effects are in a table.
func (s *Store) shortenLog() {
	s.loop.commit()
	type mark struct {
		log   *raftlog.Group
		index uint64
	}
	var marks []mark
	for r := range s.loop.replicas.all() {
		marks = append(marks, mark{r.Group().Log(), r.Index()})
	}
	buried, missed := s.disk.buried, s.absences.planBacklogCopy(s.logKeep())
	s.disk.flushing, s.disk.buried = true, nil
	s.tasks.Go(func() {
		s.absences.writeBacklogCopy(missed)
		if err := s.engine.FlushSeldom(); err != nil {
			s.fail(err)
			return
		}
		_ = s.loop.onLoop(func() { // a store that has stopped needs no shorter log
			s.disk.flushing = false
			for _, m := range marks {
				m.log.Flushed(m.index)
			}
			for _, b := range buried {
				if s.loop.replicas.byID[b.rangeID] == nil && s.log.Find(b.rangeID) == b.log {
					s.log.Remove(b.rangeID, b.log.Member())
				}
			}
			s.sender.holdForChasers()
			s.fail(s.log.Reclaim(max(s.logKeep(), s.absences.endBacklogCopy(missed))))
		})
	})
}
