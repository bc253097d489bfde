package replica

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// markerSet is a range's unsettled rewinds, oldest first. Readers off the loop share the slice, so each change makes a new one.
type markerSet []*pb.Marker

func keyOfMarker(m *pb.Marker) string { return keyOf(markerKey, uint64(m.At), m.Job) }

// full reports whether another rewind of some keys must wait for settling.
func (s *markerSet) full(spans []*pb.Span) bool {
	stacked := 0
	for _, m := range *s {
		if keys.Meet(m.Spans, spans) {
			stacked++
		}
	}
	return stacked >= maxStacked || len(*s) >= maxMarkers
}

// owns reports whether a piece belongs to one of the markers.
func (s *markerSet) owns(piece *pb.Stage) bool {
	return slices.ContainsFunc(*s, func(m *pb.Marker) bool { return owns(m, piece) })
}

func (s *markerSet) add(w recordWriter, m *pb.Marker) {
	*s = append(slices.Clip(*s), m)
	slices.SortFunc(*s, func(a, b *pb.Marker) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Job, b.Job)) })
	w.set(keyOfMarker(m), m)
}

func (s *markerSet) drop(w recordWriter, m *pb.Marker) {
	*s = slices.DeleteFunc(slices.Clone(*s), func(other *pb.Marker) bool { return other == m })
	w.delete(keyOfMarker(m))
}

func (s *markerSet) load(value []byte) error {
	m := &pb.Marker{}
	*s = append(*s, m)
	return pb.DecodeStored(m, value)
}

func (s *markerSet) split(right *markerSet, toLeft, toRight recordWriter) {
	for _, m := range *s {
		s.drop(toLeft, m)
		s.addPart(toLeft, m)
		right.addPart(toRight, m)
	}
}

// addPart adds the part of a marker that lies within the writer's range, if any.
func (s *markerSet) addPart(w recordWriter, m *pb.Marker) {
	if spans := keys.Clip(m.Spans, w.desc.Span); len(spans) > 0 {
		s.add(w, &pb.Marker{Spans: spans, At: m.At, To: m.To, OnlyTag: m.OnlyTag, Job: m.Job, Rule: m.Rule, Attempt: m.Attempt})
	}
}

// stagedSet is the pieces of rewinds' exceptions. Readers share it as they do the markers.
type stagedSet []mvcc.HeldPiece

func keyOfStaged(s *pb.Stage) string {
	return keyOf(keyOf(stagedKey, s.Job, s.Attempt), s.Exceptions.GetSequence(), 0)
}

// add ignores a piece that the set already has.
func (s *stagedSet) add(w recordWriter, piece *pb.Stage) {
	if s.index(func(other *pb.Stage) bool { return sameNumber(piece, other) }) < 0 {
		w.set(keyOfStaged(piece), piece)
		*s = append(slices.Clip(*s), w.batch.Hold(piece))
	}
}

func sameNumber(a, b *pb.Stage) bool {
	return a.Job == b.GetJob() && a.Attempt == b.GetAttempt() && a.Exceptions.GetSequence() == b.GetExceptions().GetSequence()
}

// index returns that of the first piece that is chosen, or -1. chosen may not be shown its exceptions.
func (s *stagedSet) index(chosen func(*pb.Stage) bool) int {
	return slices.IndexFunc(*s, func(piece mvcc.HeldPiece) bool { return chosen(piece.Stage) })
}

// hold follows loading, and lets go of the pieces that the node has no memory for.
func (s *stagedSet) hold(b *mvcc.Batch) {
	for i, piece := range *s {
		(*s)[i] = b.Hold(piece.Stage)
	}
}

func (s *stagedSet) drop(w recordWriter, chosen func(*pb.Stage) bool) {
	if s.index(chosen) < 0 {
		return
	}
	*s = slices.DeleteFunc(slices.Clone(*s), func(piece mvcc.HeldPiece) bool {
		if !chosen(piece.Stage) {
			return false
		}
		w.delete(keyOfStaged(piece.Stage))
		return true
	})
}

func (s *stagedSet) load(value []byte) error {
	piece := &pb.Stage{}
	*s = append(*s, mvcc.HeldPiece{Stage: piece})
	return pb.DecodeStored(piece, value)
}

// split gives a whole copy of each piece to every half that has some of its keys.
func (s *stagedSet) split(right *stagedSet, toLeft, toRight recordWriter) {
	pieces := *s
	s.drop(toLeft, func(*pb.Stage) bool { return true })
	for _, held := range pieces {
		piece := held.Whole()
		if keys.Meet(piece.Spans, []*pb.Span{toLeft.desc.Span}) {
			s.add(toLeft, piece)
		}
		if keys.Meet(piece.Spans, []*pb.Span{toRight.desc.Span}) {
			right.add(toRight, piece)
		}
	}
}
