package store

import (
	"maps"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// This file keeps the run record, from which a process that follows a crash gets its tokens: see consensus/recall.go.
// The record must never say more than is true, at any instant, since the process may be killed at any:
//
//   - A replica is listed only after the sync that follows its catching up. Otherwise an old disk could catch up in memory alone.
//   - The log's length is stored before anything in it is acknowledged. So a log that is as long has all that this life promised.
//   - A replica is struck off before its log is deleted. Older engine files would bring it back, with no log to show that they are old.
//   - A life voids the last one's record before it says anything. If two lives used one record, each could find its own voter to vouch.
//   - For the same reason a clean stop voids the record, before it leaves its own tokens on the disk.

type runState struct {
	record   runrecord.Record
	counters *runrecord.Counters
	// listed has each replica's entry, and the descriptor that it was made from. A removed replica's entry has no member and no descriptor.
	listed map[uint64]listing
	// unsaved says that listed has changed, and failing that the last save failed.
	unsaved, failing bool
}

type listing struct {
	desc  *pb.Range
	entry *pb.StoppedReplica
}

// openRunRecord returns what the last life left, or nil unless the log and the epoch are those that it left. It must come before the log is written to.
func (s *Store) openRunRecord() *pb.CleanStop {
	if s.running.record = s.cfg.RunRecord; s.running.record == nil {
		s.running.record = new(runrecord.Memory)
	}
	record, last := s.running.record, new(pb.CleanStop)
	s.running.counters = record.Counters()
	life := s.running.counters.Life.Load()
	if life == 0 || life != s.log.Life(s.cfg.Node) {
		return nil
	}
	for _, part := range []runrecord.Part{runrecord.Clocks, runrecord.Replicas} {
		if last.Life = 0; last.UnmarshalVT(record.Load(part)) != nil || last.Life != life {
			return nil
		}
	}
	counters := s.running.counters
	last.Turn, last.LogLength, last.Epoch = counters.Turn.Load(), counters.Synced.Load(), counters.Epoch.Load()
	if s.olderThan(last) {
		return nil
	}
	return last
}

// begin voids the record of any earlier life.
func (run *runState) begin(life uint64) {
	run.counters.Life.Store(life)
	run.listed, run.unsaved = map[uint64]listing{}, true
}

// takeRunTokens comes before the replicas are loaded.
func (s *Store) takeRunTokens(last *pb.CleanStop) {
	if last != nil {
		s.cfg.Logger.Info("the last process crashed, and its run record shows that the disk is as it left it", "replicas", len(last.Replicas))
		s.shared.Tokens, s.cfg.LastStop = replica.NewTokens(last), nil
		s.recallClocks(last, s.now()-s.leases.Uptime()-time.Duration(last.Monotonic))
	}
}

// listInRunRecord lists a replica that has caught up, or whose bounds or members have changed.
func (s *Store) listInRunRecord(r *replica.Replica) {
	run, desc, life := &s.running, r.Range(), s.boot
	if run.listed[desc.Id].desc == desc {
		return
	}
	if entry := r.AtCrash(); entry != nil {
		s.loop.afterSync(func() {
			if s.boot == life && s.loop.replicas.has(r) {
				run.listed[desc.Id], run.unsaved = listing{desc, entry}, true
			}
		})
	}
}

// strikeFromRunRecord denies a replica that is being removed any token. An entry stays in its place,
// since a range that is not listed at all could pass for the new half of one that is.
func (s *Store) strikeFromRunRecord(r *replica.Replica) {
	run, id := &s.running, r.Range().Id
	run.listed[id], run.unsaved = listing{entry: &pb.StoppedReplica{Range: id}}, true
	if s.saveRunRecord(); run.unsaved {
		run.counters.Life.Store(0)
	}
}

// saveRunRecord is called at least every second.
func (s *Store) saveRunRecord() {
	run := &s.running
	clocks := &pb.CleanStop{Monotonic: int64(s.now())}
	for _, p := range s.leases.Peers() {
		if clock := s.leases.PeerClock(p); clock != nil {
			clocks.Clocks = append(clocks.Clocks, clock)
		}
	}
	err := s.saveRunPart(runrecord.Clocks, clocks)
	if err == nil && run.unsaved {
		list := new(pb.CleanStop)
		for _, id := range slices.Sorted(maps.Keys(run.listed)) {
			list.Replicas = append(list.Replicas, run.listed[id].entry)
		}
		err = s.saveRunPart(runrecord.Replicas, list)
		run.unsaved = err != nil
	}
	if err != nil && !run.failing {
		s.cfg.Logger.Warn("cannot keep the run record, so after a crash the node's replicas will need to hear from all their fellows", "error", err)
	}
	run.failing = err != nil
}

func (s *Store) saveRunPart(part runrecord.Part, contents *pb.CleanStop) error {
	contents.Life = s.boot
	data, err := contents.MarshalVT()
	if err != nil {
		return err
	}
	return s.running.record.Save(part, data)
}
