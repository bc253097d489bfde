package replica

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A rewind reaches a range in three steps.
//
//	stage     A selective rewind logs its exceptions, in pieces. They block nobody and change no answer.
//	fence     A lock on the range's part of the spans. The last pieces follow it. Release 0.4.0 may send them with the outcome.
//	resolve   The lock becomes a marker, which reads the pieces where they lie. They go when it has settled.
//
// The pieces of an attempt that is abandoned go with its abort or, if that never comes, once they have expired.

const (
	// A rewind waits while maxStacked unsettled markers meet its keys, since a read goes through each of those,
	// or while its range has maxMarkers, since a read passes by each.
	maxStacked = 16
	maxMarkers = 256
)

// stage logs a piece of a rewind's exceptions.
func (r *Replica) stage(q *Request, s *pb.Stage) (answered bool) {
	if s.Fix != nil {
		return fixing{r}.stagePiece(q, s)
	} else if s.Exceptions == nil {
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "the rewind's pieces were divided among other ranges than range %d", r.desc.Id))
	} else if r.markers.owns(s) { // a late copy
		return q.reply(&pb.Response{})
	}
	if slices.ContainsFunc(r.staged, func(other mvcc.HeldPiece) bool { return sameNumber(s, other.Stage) && clash(s, other.Whole()) }) ||
		slices.ContainsFunc(r.lead.inflight, func(p proposal) bool { return clash(s, p.command.Stage) }) {
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d has another piece of the rewind's plan under that number, so its coordinator has been reverted", r.desc.Id))
	}
	r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Stage: s}, q, &pb.Response{})
	return true
}

// stageLast logs the pieces that came with a rewind's outcome, which must follow at once. The log keeps that order, and
// a leader that loses the outcome leaves the fence standing, so the marker never lacks them.
func (r *Replica) stageLast(res *pb.Resolve) {
	if len(res.Pieces) == 0 || r.lockTable().Find(res.Id) == nil && !r.lead.logging(res.Id) {
		return
	}
	for _, piece := range res.Pieces {
		if keys.Meet(piece.Spans, []*pb.Span{r.desc.Span}) {
			r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Stage: piece}, nil, nil)
		}
	}
}

// clash reports whether a piece would be dropped as a copy of another, and is none. Listed keys are numbered by their position, so either will do.
func clash(a, b *pb.Stage) bool {
	x, y := a.Exceptions, b.GetExceptions()
	return y != nil && a.Job == b.Job && a.Attempt == b.Attempt && x.Sequence == y.Sequence && len(x.Keys) == 0 && !bytes.Equal(encode(x), encode(y))
}

// checkFence refuses a fence whose history or exceptions may be gone by its stamp.
func (r *Replica) checkFence(l *pb.Lock) error {
	f := l.Fence
	if f.Expires != 0 && l.Stamp > f.Expires {
		return pb.Errorf(pb.Code_CONFLICT, "the rewind took too long to reach its fence")
	}
	return r.checkThreshold(f.To, r.proposedThresholds(), l.Spans)
}

// commitFence turns a fence into a marker.
func (r *Replica) commitFence(l *lock, at int64) {
	f := l.Fence
	defer r.Maintenance.check()
	if r.noteCommit(f, at); f.Plan != 0 {
		fixing{r}.commitFix(f, at)
		return
	}
	marker := &pb.Marker{Spans: l.Spans, At: at, To: f.To, OnlyTag: f.OnlyTag, Job: f.Job, Rule: f.Rule}
	if f.Rule != nil {
		marker.Attempt, r.applied.Rewound = f.Attempt, max(r.applied.Rewound, at)
	}
	marker = marker.CloneVT()
	r.markers.add(r.records(), marker)
	r.Changes.noteUnlisted(at)
	r.Changes.indexRewind(marker)
	if r.lead != nil && f.Rule != nil {
		r.env.rewinds.note(f.Job, at, l.Spans, r.env.Clock.Now())
	}
}

func owns(m *pb.Marker, s *pb.Stage) bool { return m.Job == s.Job && m.Attempt == s.Attempt }

func stagedBy(id *pb.LockID) func(*pb.Stage) bool {
	return func(s *pb.Stage) bool { return concurrency.IDOf(pb.FenceID(s.Job, s.Attempt)) == concurrency.IDOf(id) }
}

// abandons reports whether a resolve leaves pieces here of no use: their attempt has aborted, or has spared the range.
func (s *state) abandons(res *pb.Resolve) bool {
	i := s.staged.index(stagedBy(res.Id))
	return i >= 0 && (res.Outcome.GetAt() == 0 || s.lockTable().Find(res.Id) == nil && !s.markers.owns(s.staged[i].Stage))
}

// expireStaged drops the pieces that no fence can claim any more.
func (r *Replica) expireStaged() {
	r.staged.drop(r.records(), func(s *pb.Stage) bool {
		return s.Expires < r.applied.Stamp && !r.markers.owns(s) && r.lockTable().Find(pb.FenceID(s.Job, s.Attempt)) == nil
	})
	fixing{r}.dropFixes(func(f *pb.StagedFix) bool { return f.Expires < r.applied.Stamp })
}

// dropMarker removes a marker that has settled, and its pieces.
func (s *state) dropMarker(b *mvcc.Batch, m *pb.Marker) {
	s.markers.drop(s.writer(b), m)
	s.staged.drop(s.writer(b), func(piece *pb.Stage) bool { return owns(m, piece) })
}
