package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A rewind reaches a range in three steps.
//
//	stage     A selective rewind logs its exceptions, in pieces. They block nobody and change no answer.
//	fence     A lock on the range's part of the spans. The last pieces follow it.
//	resolve   The lock becomes a marker, which reads the pieces where they lie. They go when it has settled.
//
// The pieces of an attempt that is abandoned go with its abort or, if that never comes, once they have expired.

const (
	// A rewind waits while maxStacked unsettled markers meet its keys, since a read goes through each of those,
	// or while its range has maxMarkers, since a read passes by each.
	maxStacked = 16
	maxMarkers = 256
)

func (s *state) tooManyMarkers(spans []*pb.Span) bool {
	stacked := 0
	for _, m := range s.markers {
		if keys.Meet(m.Spans, spans) {
			stacked++
		}
	}
	return stacked >= maxStacked || len(s.markers) >= maxMarkers
}

// stage logs a piece of a rewind's exceptions.
func (r *Replica) stage(q *Request, s *pb.Stage) (answered bool) {
	if r.marks(s) { // a late copy
		return q.reply(&pb.Response{})
	}
	if slices.ContainsFunc(r.staged, func(other *pb.Stage) bool { return clash(s, other) }) ||
		slices.ContainsFunc(r.lead.inflight, func(p proposal) bool { return clash(s, p.command.Stage) }) {
		return q.fail(pb.Errorf(pb.Code_CONFLICT, "range %d has another piece of the rewind's plan under that number, so its coordinator has been reverted", r.desc.Id))
	}
	r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Stage: s}, q, &pb.Response{})
	return true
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
	marker := &pb.Marker{Spans: l.Spans, At: at, To: f.To, OnlyTag: f.OnlyTag, Job: f.Job, Rule: f.Rule}
	if f.Rule != nil {
		marker.Attempt, r.applied.Rewound = f.Attempt, max(r.applied.Rewound, at)
	}
	r.addMarker(r.env.Batch, marker.CloneVT())
	r.noteWrite(at)
	r.indexRewind(at)
	if r.lead != nil {
		r.lead.cacheEpoch = r.env.newEpoch()
	}
	if r.lead != nil && f.Rule != nil {
		r.env.rewinds.note(f.Job, at, l.Spans, r.env.Clock.Now())
	}
	r.checkMaintenance()
}

func owns(m *pb.Marker, s *pb.Stage) bool { return m.Job == s.Job && m.Attempt == s.Attempt }

func stagedBy(id *pb.LockID) func(*pb.Stage) bool {
	return func(s *pb.Stage) bool { return idOf(pb.FenceID(s.Job, s.Attempt)) == idOf(id) }
}

// marks reports whether a piece belongs to one of the markers.
func (s *state) marks(piece *pb.Stage) bool {
	return slices.ContainsFunc(s.markers, func(m *pb.Marker) bool { return owns(m, piece) })
}

// abandons reports whether a resolve leaves pieces here of no use: their attempt has aborted, or has spared the range.
func (s *state) abandons(res *pb.Resolve) bool {
	i := slices.IndexFunc(s.staged, stagedBy(res.Id))
	return i >= 0 && (res.Outcome.GetAt() == 0 || s.lock(res.Id) == nil && !s.marks(s.staged[i]))
}

// expireStaged drops the pieces that no fence can claim any more.
func (r *Replica) expireStaged() {
	r.dropStaged(r.env.Batch, func(s *pb.Stage) bool {
		return s.Expires < r.applied.Stamp && !r.marks(s) && r.lock(pb.FenceID(s.Job, s.Attempt)) == nil
	})
}

// divideRewinds gives each half of a split its part of the markers, with their pieces, and of the span deletes.
func (r *Replica) divideRewinds(right *state) {
	b, markers, staged := r.env.Batch, r.markers, r.staged
	for _, m := range markers {
		r.dropMarker(b, m)
	}
	r.dropStaged(b, func(*pb.Stage) bool { return true })
	for _, half := range []*state{&r.state, right} {
		for _, m := range markers {
			if spans := keys.Clip(m.Spans, half.desc.Span); len(spans) > 0 {
				half.addMarker(b, &pb.Marker{Spans: spans, At: m.At, To: m.To, OnlyTag: m.OnlyTag, Job: m.Job, Rule: m.Rule, Attempt: m.Attempt})
			}
		}
		for _, s := range staged {
			if keys.Meet(s.Spans, []*pb.Span{half.desc.Span}) {
				half.addStaged(b, s)
			}
		}
	}
	r.env.beginDivision(r.desc, right.desc)
}

func keyOfMarker(m *pb.Marker) string { return keyOf(markerKey, uint64(m.At), m.Job) }

func keyOfStaged(s *pb.Stage) string {
	return keyOf(keyOf(stagedKey, s.Job, s.Attempt), s.Exceptions.GetSequence(), 0)
}

func (s *state) addMarker(b *mvcc.Batch, m *pb.Marker) {
	s.markers = append(slices.Clip(s.markers), m)
	slices.SortFunc(s.markers, func(a, b *pb.Marker) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Job, b.Job)) })
	b.SetRecord(s.desc.Id, keyOfMarker(m), encode(m))
}

func (s *state) dropMarker(b *mvcc.Batch, m *pb.Marker) {
	s.markers = slices.DeleteFunc(slices.Clone(s.markers), func(other *pb.Marker) bool { return other == m })
	b.DeleteRecord(s.desc.Id, keyOfMarker(m))
	s.dropStaged(b, func(piece *pb.Stage) bool { return owns(m, piece) })
}

func (s *state) addStaged(b *mvcc.Batch, piece *pb.Stage) {
	key := keyOfStaged(piece)
	if !slices.ContainsFunc(s.staged, func(other *pb.Stage) bool { return keyOfStaged(other) == key }) {
		s.staged = append(slices.Clip(s.staged), piece)
		b.SetRecord(s.desc.Id, key, encode(piece))
	}
}

func (s *state) dropStaged(b *mvcc.Batch, doomed func(*pb.Stage) bool) {
	if !slices.ContainsFunc(s.staged, doomed) {
		return
	}
	s.staged = slices.DeleteFunc(slices.Clone(s.staged), func(piece *pb.Stage) bool {
		if !doomed(piece) {
			return false
		}
		b.DeleteRecord(s.desc.Id, keyOfStaged(piece))
		return true
	})
}
