package store

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/storage/backlog"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// maxSending bounds the snapshots on their way out. Small ones arriving together share a flush.
	maxSending = 16
	// sendingPerLog bounds their total size, as a multiple of the log that is always kept.
	sendingPerLog = 8
	// chunkLimit bounds the delivery of one piece. The last waits for a flush and an ingestion.
	chunkLimit = 20 * time.Second
	// chunkTries is how often a piece is sent, so that a broken connection does not cost all those before it.
	chunkTries = 8
	// snapshotRetry is the pause after a failure, such as an offer made before a split had applied.
	snapshotRetry = 100 * time.Millisecond
	// floodPatience is the longest that a snapshot waits for a flush before it begins.
	floodPatience = 2 * time.Second
)

// snapshotSender brings members up to date that the log cannot, by snapshots or from the backlog. Its state is used only on the loop.
type snapshotSender struct {
	*resources
	loop    *loop
	space   *diskSpace
	backlog *backlog.Backlog
	// scrubbed returns the last erasure whose values are in none of the node's files.
	scrubbed func() uint64

	waiting []transfer
	// sending has the size of each snapshot that is under way.
	sending map[transfer]int64
	// taken has, for each snapshot that has been taken and has not ended, what scrubbed returned then.
	taken map[transfer]uint64
	// failing has the transfers that have failed since they last succeeded.
	failing []*failingTransfer
	// paidUntil is when the bytes sent so far will have been earned at the cluster's copy rate.
	paidUntil time.Duration
	chasers   []*chaser
}

type transfer struct {
	replica *replica.Replica
	to      uint64
}

func (s *snapshotSender) offerSnapshot(r *replica.Replica, to uint64) {
	t := transfer{r, to}
	if _, sending := s.sending[t]; !sending && !slices.Contains(s.waiting, t) {
		s.waiting = append(s.waiting, t)
		s.loop.soon(s.startSnapshots)
	}
}

// startSnapshots starts, in order, the snapshots that fit beside those under way. A receiver needs the log from
// the moment that its snapshot starts, and they share one rate. So their total size is bounded, and with
// it the time for which that must be kept.
//
// Small ones may overtake. They can take only a quarter of the room, and none counts for more than the rest, so each gets its turn.
func (s *snapshotSender) startSnapshots() {
	budget := sendingPerLog * s.sizes.logKeep
	room, queued, places := budget, false, s.sizes.largeSnapshots
	take := func(bytes int64) {
		if room -= bytes; s.isLarge(bytes) {
			places--
		}
	}
	for _, bytes := range s.sending {
		take(bytes)
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(t transfer) bool {
		bytes := min(int64(t.replica.Bytes()), budget-budget/4)
		queued = queued || bytes > room
		if small := bytes <= budget/(4*maxSending); queued && !small || len(s.sending) >= maxSending || s.ctx.Err() != nil {
			return false
		}
		if s.isLarge(bytes) && places <= 0 {
			return false
		}
		s.sending[t] = bytes
		take(bytes)
		s.tasks.Go(func() { s.runTransfer(t) })
		return true
	})
}

// isLarge reports whether a snapshot is of the kind that a node takes part in only a few of at once. Its
// sender keeps memtables and blocks alive throughout, and its receiver builds tables.
func (s *snapshotSender) isLarge(bytes int64) bool { return bytes > 2*int64(s.sizes.snapshotChunk) }

func (s *snapshotSender) runTransfer(t transfer) {
	index, err := s.bringUpToDate(t)
	if pb.Is(err, pb.Code_STALE) {
		err = nil // the member has all that the snapshot would bring
	} else if err != nil {
		s.cfg.Logger.Debug("sending a snapshot", "to", consensus.NodeOf(t.to), "error", err)
		sched.Sleep(s.ctx, s.rt, snapshotRetry)
	}
	s.loop.soon(func() {
		delete(s.sending, t)
		delete(s.taken, t)
		s.noteTransfer(t, err)
		t.replica.Group().SnapshotSent(t.to, index, err == nil)
		s.endCopy(t, err == nil)
		s.startSnapshots()
	})
}

// sendsValuesOf reports whether a snapshot on its way out may have values of the erasures up to an id.
func (s *snapshotSender) sendsValuesOf(id uint64) bool {
	for _, scrubbed := range s.taken {
		if scrubbed < id {
			return true
		}
	}
	return false
}

// sendSnapshot copies the replica as it is now, and returns the index that it has applied.
func (s *snapshotSender) sendSnapshot(t transfer) (index uint64, err error) {
	// The copy keeps in memory whatever awaits a flush as it begins, until it ends.
	for end := s.rt.Mono() + floodPatience; s.engine.Flooded() && s.rt.Mono() < end && s.ctx.Err() == nil; {
		sched.Sleep(s.ctx, s.rt, time.Millisecond)
	}
	var out *mvcc.Outgoing
	var offer *pb.SnapshotChunk
	err = s.loop.tryOnLoop(func() (err error) {
		r := t.replica
		if desc := r.Range(); r.Stopped() || consensus.Excludes(desc, t.to) {
			err = r.NotLeader()
		} else if s.loop.shared.Dividing(desc.Id) {
			err = mvcc.Dividing(desc.Id)
		} else {
			s.loop.commit()
			offer = &pb.SnapshotChunk{Stream: s.rt.Uint64(), Range: desc, Index: r.Index(), Bytes: r.Bytes(), Large: s.isLarge(int64(r.Bytes()))}
			if s.taken[t] = s.scrubbed(); s.loop.shared.Window.Policy.Allows(pb.GateScrubbedSnapshots) {
				offer.Scrubbed = s.taken[t]
			}
			s.chasers = append(s.chasers, &chaser{transfer: t, copying: true, match: offer.Index})
			out, err = s.engine.NewOutgoing(desc.Id, replica.Space(desc.Id), desc.Span)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	defer out.Close()
	return offer.Index, s.sendChunks(t, offer, out)
}

func (s *snapshotSender) sendChunks(t transfer, offer *pb.SnapshotChunk, out *mvcc.Outgoing) error {
	work := s.budget.Begin(budget.Snapshot)
	// The offer carries no data, so that a refusal costs nothing.
	for chunk := offer; ; {
		var next *pb.SnapshotChunk
		var readErr error
		read := func() { next, readErr = s.readChunk(chunk, out, work) }
		// The next piece is read while the receiver is at work on this one.
		reading := sched.NewGroup(s.rt)
		if chunk != offer && !chunk.Last {
			reading.Go(read)
		}
		_, err := s.sendChunk(t, chunk)
		reading.Wait()
		// The last piece may have been installed, and its answer lost. The offer is stale if so.
		if chunk.Last && pb.Is(err, pb.Code_NOT_FOUND) {
			if _, again := s.sendChunk(t, offer); pb.Is(again, pb.Code_STALE) {
				return nil
			}
		}
		if err != nil || chunk.Last {
			return err
		}
		if chunk == offer {
			read()
		}
		if chunk = next; readErr != nil {
			return readErr
		}
	}
}

func (s *snapshotSender) readChunk(previous *pb.SnapshotChunk, out *mvcc.Outgoing, work *budget.Work) (chunk *pb.SnapshotChunk, err error) {
	work.Resume()
	chunk = &pb.SnapshotChunk{Stream: previous.Stream, Sequence: previous.Sequence + 1}
	if chunk.Data, chunk.Last, err = out.Next(s.sizes.snapshotChunk); err != nil {
		s.fail(err)
		return nil, err
	}
	if data := chunk.Data; len(data) <= mostUncompressed {
		compressChunk(chunk)
		out.Reuse(data)
	}
	work.Step()
	return chunk, nil
}

func (s *snapshotSender) sendChunk(t transfer, chunk *pb.SnapshotChunk) (*pb.Response, error) {
	var wait time.Duration
	if err := s.loop.onLoop(func() {
		wait = max(0, s.paidUntil-s.loop.now())
		bytes, rate := uint64(len(chunk.Data)+chunk.Backfill.SizeVT()), s.loop.shared.Window.Policy.GetSettings().CopyRateOrDefault()
		s.paidUntil = s.loop.now() + wait + time.Duration(bytes*uint64(time.Second)/rate)
		t.replica.Mover.Prolong()
	}); err != nil {
		return nil, err
	}
	if wait > time.Millisecond {
		sched.Sleep(s.ctx, s.rt, wait)
	}
	ctx, cancel := s.rt.WithTimeout(s.ctx, chunkLimit)
	defer cancel()
	return s.deliverChunk(ctx, consensus.NodeOf(t.to), chunk)
}

func (s *snapshotSender) deliverChunk(ctx context.Context, node uint32, chunk *pb.SnapshotChunk) (*pb.Response, error) {
	req := &pb.Request{Op: &pb.Request_SnapshotChunk{SnapshotChunk: chunk}}
	if chunk.Last || len(chunk.Backfill.GetEntries()) > 0 {
		req.TimeoutMs = uint32(chunkLimit.Milliseconds())
	}
	for try := 1; ; try++ {
		response, err := s.cfg.Router.Node(ctx, node, req)
		unanswered := pb.Is(err, pb.Code_INTERRUPTED) || pb.Is(err, pb.Code_UNREACHABLE)
		if !unanswered || chunk.Sequence == 0 || try == chunkTries || !sched.Sleep(ctx, s.rt, snapshotRetry) {
			return response, err
		}
	}
}
