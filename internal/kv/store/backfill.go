package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/backlog"
)

// Before a leader sends a voter a snapshot, it asks how far that voter has applied. If the backlog has every entry from
// there to the log, it sends those instead. They take the snapshot's place in the queue and its share of the rate, and each
// piece is answered only once it is applied. So a node that returns is sent no more than it can take, however many send.

// applyPoll is how often the receiver of a piece looks whether it has been applied.
const applyPoll = 2 * time.Millisecond

var errNeedsSnapshot = errors.New("the member needs a snapshot")

// bringUpToDate sends a member entries or else a snapshot, and returns the index that it has applied.
func (s *snapshotSender) bringUpToDate(t transfer) (index uint64, err error) {
	if index, err = s.backfill(t); errors.Is(err, errNeedsSnapshot) {
		return s.sendSnapshot(t)
	}
	return index, err
}

func (s *snapshotSender) backfill(t transfer) (applied uint64, err error) {
	work := s.budget.Begin(budget.Snapshot)
	for {
		var chunk *pb.SnapshotChunk
		var run *backlog.Run
		if stopped := s.loop.onLoop(func() { chunk, run, err = s.nextBackfill(t, applied) }); stopped != nil || chunk == nil {
			return applied, cmp.Or(stopped, err)
		}
		if m := chunk.Backfill; run != nil {
			work.Resume()
			if m.Entries, m.LogTerm, err = run.Read(m.Index); err != nil {
				s.cfg.Logger.Warn("cannot read the backlog, so a snapshot is sent instead", "range", m.Range, "error", err)
				return 0, errNeedsSnapshot
			}
			work.Step()
		}
		response, err := s.sendChunk(t, chunk)
		if err != nil {
			return chunk.Index, err // which it has, if the error is STALE
		}
		if applied = response.GetApplied(); applied == 0 {
			return 0, errNeedsSnapshot
		}
	}
}

// nextBackfill returns the piece for a member that has applied an index, and the run to fill it from. With an index
// of 0 the piece stays empty, and only asks. There is no piece once the log has all the rest, which Raft then sends.
func (s *snapshotSender) nextBackfill(t transfer, applied uint64) (*pb.SnapshotChunk, *backlog.Run, error) {
	r, kept := t.replica, s.backlog
	id, after := r.Range().Id, applied
	run, found := kept.Find(id, after)
	if acknowledged, _ := r.Group().Progress(t.to); !found && applied > 0 && acknowledged > applied {
		after = acknowledged // it left before it heard that those were committed, and they were not kept for it
		run, found = kept.Find(id, after)
	}
	chunk := &pb.SnapshotChunk{Range: r.Range(), Index: r.Index(), Backfill: r.Group().NewBackfill(t.to, after)}
	first, _ := r.Group().Log().FirstIndex()
	switch {
	case chunk.Backfill == nil && r.Group().Led() && !r.Group().Leading():
		return nil, nil, r.NotLeader() // the transfer was queued in an earlier term, and the new leader may have less to send
	case chunk.Backfill == nil && applied == 0:
		return nil, nil, errNeedsSnapshot
	case chunk.Backfill == nil:
		return nil, nil, r.NotLeader()
	case applied == 0:
		return chunk, nil, nil
	case applied+1 >= first:
		return nil, nil, nil
	case !found || kept.Last(id)+1 < first || kept.RangeBytes(id, after) > int64(r.Bytes()):
		return nil, nil, errNeedsSnapshot
	default:
		return chunk, &run, nil
	}
}

// receiveBackfill applies a piece, and returns how far the replica has applied, or 0 if it needs a snapshot.
func (s *snapshotReceiver) receiveBackfill(ctx context.Context, chunk *pb.SnapshotChunk) (applied uint64, err error) {
	m := chunk.Backfill
	var r *replica.Replica
	if stopped := s.loop.onLoop(func() {
		if len(m.Entries) == 0 {
			// This keeps the half of a missed split waiting until the split is applied here, after which it needs no snapshot.
			err = s.checkOffer(chunk)
		}
		if r = s.loop.replicas.byID[chunk.Range.Id]; err == nil && r != nil && !r.Group().Backfill(m) {
			err = pb.Errorf(pb.Code_CONFLICT, "node %d does not follow that leader of range %d", s.cfg.Node, chunk.Range.Id)
		} else if r != nil && m.Index > r.Index() {
			if term, _ := r.Group().Log().Term(m.Index); term != m.LogTerm {
				r = nil // its disk has gone back since it acknowledged that entry
			}
		}
	}); stopped != nil || err != nil || r == nil {
		return 0, cmp.Or(stopped, err)
	}
	for {
		var stopped bool
		if err := s.loop.onLoop(func() { applied, stopped = r.Index(), r.Stopped() }); err != nil {
			return 0, err
		}
		if applied >= m.Index+uint64(len(m.Entries)) {
			return applied, nil
		}
		if stopped || !sched.Sleep(ctx, s.rt, applyPoll) {
			return 0, pb.Errorf(pb.Code_OVERLOADED, "node %d has yet to apply the entries of range %d", s.cfg.Node, chunk.Range.Id)
		}
	}
}
