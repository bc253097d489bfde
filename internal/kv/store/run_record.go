package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// This file keeps the run record, from which a process that follows a crash gets its tokens: see consensus/resync.go.
// The record must never say more than is true, at any instant, since the process may be killed at any:
//
//   - A replica is listed only after the sync that follows its catching up. Otherwise an old disk could catch up in memory alone.
//   - The log's length is stored before anything in it is acknowledged. So a log that is as long has all that this incarnation promised.
//   - A replica is struck off before its log is deleted. Older engine files would bring it back, with no log to show that they are old.
//   - An incarnation voids the last one's record before it says anything. If two incarnations used one record, each could find its own voter to vouch.
//   - For the same reason a clean stop narrows the record to its own tokens, before it leaves those on the disk. Each replica
//     then has one holder, whichever of the two an incarnation starts from.

type runState struct {
	record   runrecord.Record
	counters *runrecord.Counters
	// listed has each replica's entry, in order of range. A removed replica's entry has no member and no descriptor.
	listed []listing
	// unsaved says that listed has changed, and failing that the last save failed.
	unsaved, failing bool
}

// listing is an entry, and the descriptor that it was made from. It is kept encoded, since each removal saves thousands on the loop.
type listing struct {
	rangeID uint64
	desc    *pb.Range
	encoded []byte
}

func (run *runState) find(rangeID uint64) (i int, found bool) {
	return slices.BinarySearchFunc(run.listed, rangeID, func(l listing, id uint64) int { return cmp.Compare(l.rangeID, id) })
}

// list adds or replaces a range's entry.
func (run *runState) list(desc *pb.Range, entry *pb.StoppedReplica) {
	i, found := run.find(entry.Range)
	if !found {
		run.listed = slices.Insert(run.listed, i, listing{})
	}
	encoded, _ := (&pb.CleanStop{Replicas: []*pb.StoppedReplica{entry}}).MarshalVT() // generated marshalling has no failing path
	run.listed[i], run.unsaved = listing{entry.Range, desc, encoded}, true
}

// openRunRecord returns what the last incarnation left, or nil unless the log and the epoch are those that it left. It must come before the log is written to.
func (s *Store) openRunRecord() *pb.CleanStop {
	if s.running.record = s.cfg.RunRecord; s.running.record == nil {
		s.running.record = new(runrecord.Memory)
	}
	record, last := s.running.record, new(pb.CleanStop)
	s.running.counters = record.Counters()
	incarnation := s.running.counters.Incarnation.Load()
	if incarnation == 0 || incarnation != s.log.Incarnation(s.cfg.Node) {
		return nil
	}
	for _, part := range []runrecord.Part{runrecord.Clocks, runrecord.Replicas} {
		if last.Incarnation = 0; last.UnmarshalVT(record.Load(part)) != nil || last.Incarnation != incarnation {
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

// begin voids the record of any earlier incarnation.
func (run *runState) begin(incarnation uint64) {
	run.counters.Incarnation.Store(incarnation)
	run.listed, run.unsaved = nil, true
}

// RecordStop has write store what CleanStop returns, if anything. Until that has succeeded, the run record stands in for it.
func (s *Store) RecordStop(write func(*pb.CleanStop) error) error {
	run, stop := &s.running, s.CleanStop()
	if stop != nil {
		run.counters.Synced.Store(stop.LogLength)
		run.listed = nil
		for _, entry := range stop.Replicas {
			run.list(nil, entry)
		}
		if s.saveRunRecord(); run.unsaved {
			run.begin(0)
		}
		if err := write(stop); err != nil {
			return err
		}
	}
	run.begin(0)
	return nil
}

// takeRunRecordTokens comes before the replicas are loaded.
func (s *Store) takeRunRecordTokens(last *pb.CleanStop) {
	if last != nil {
		s.cfg.Logger.Info("the last process crashed, and its run record shows that the disk is as it left it", "replicas", len(last.Replicas))
		s.shared.RestartTokens, s.cfg.LastStop = replica.NewRestartTokens(last), nil
		s.resyncClocks(last, s.now()-s.leases.Uptime()-time.Duration(last.Monotonic))
	}
}

// listInRunRecord lists a replica that has caught up, or whose bounds or members have changed.
func (s *Store) listInRunRecord(r *replica.Replica) {
	run, desc, incarnation := &s.running, r.Range(), s.boot
	if i, found := run.find(desc.Id); found && run.listed[i].desc == desc {
		return
	}
	if entry := r.AtCrash(); entry != nil {
		s.loop.afterSync(func() {
			if s.boot == incarnation && s.loop.replicas.has(r) {
				run.list(desc, entry)
			}
		})
	}
}

// strikeFromRunRecord denies a replica that is being removed any token. An entry stays in its place,
// since a range that is not listed at all could pass for the new half of one that is.
func (s *Store) strikeFromRunRecord(r *replica.Replica) {
	run := &s.running
	run.list(nil, &pb.StoppedReplica{Range: r.Range().Id})
	if s.saveRunRecord(); run.unsaved {
		run.counters.Incarnation.Store(0)
	}
}

// saveRunRecord is called at least every second.
func (s *Store) saveRunRecord() {
	run := &s.running
	clocks := &pb.CleanStop{Monotonic: int64(s.now()), KeeperIncarnation: s.keeperIncarnation()}
	for _, p := range s.leases.Peers() {
		if clock := s.leases.PeerClock(p); clock != nil {
			clocks.Clocks = append(clocks.Clocks, clock)
		}
	}
	err := s.saveRunPart(runrecord.Clocks, clocks, nil)
	if err == nil && run.unsaved {
		err = s.saveRunPart(runrecord.Replicas, new(pb.CleanStop), run.listed)
		run.unsaved = err != nil
	}
	if err != nil && !run.failing {
		s.cfg.Logger.Warn("cannot keep the run record, so after a crash the node's replicas will need to hear from all their fellows", "error", err)
	}
	run.failing = err != nil
}

// saveRunPart appends the entries to the contents. Encoded messages that follow each other decode as one.
func (s *Store) saveRunPart(part runrecord.Part, contents *pb.CleanStop, entries []listing) error {
	contents.Incarnation = s.boot
	data, err := contents.MarshalVT()
	if err != nil {
		return err
	}
	size := 0
	for _, l := range entries {
		size += len(l.encoded)
	}
	data = slices.Grow(data, size)
	for _, l := range entries {
		data = append(data, l.encoded...)
	}
	return s.running.record.Save(part, data)
}
