package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// freezeSet is a range's freezes. It keeps released ones too, until they expire.
type freezeSet []*pb.Freeze

func keyOfFreeze(f *pb.Freeze) string { return keyOf(freezeKey, uint64(f.Added), 0) + f.Name }

// kept returns what a range keeps of a freeze. A released one is there only to win over late copies, whatever their keys.
func kept(f *pb.Freeze) *pb.Freeze {
	if !f.Released {
		return f
	}
	return &pb.Freeze{Name: f.Name, Added: f.Added, Expires: f.Expires, Released: true, Spans: []*pb.Span{keys.All()}}
}

// find returns the range's copy of a freeze, or nil.
func (s *freezeSet) find(like *pb.Freeze) *pb.Freeze {
	for _, f := range *s {
		if sameFreeze(f, like) {
			return f
		}
	}
	return nil
}

// apply merges a logged copy of a freeze into the range's own, and drops those that have expired by the entry's stamp.
func (s *freezeSet) apply(w recordWriter, logged *pb.Freeze, stamp int64) {
	f := logged.CloneVT() // logged points into its entry
	if old := s.find(f); old != nil {
		f.Spans = keys.Normalize(slices.Concat(f.Spans, old.Spans))
		f.Released = f.Released || old.Released
		f.Prolong(old)
		s.drop(w, old)
	}
	if s.dropExpired(w, stamp); !f.Ended {
		s.add(w, f)
	}
}

func (s *freezeSet) add(w recordWriter, f *pb.Freeze) {
	f = kept(f)
	*s = append(*s, f)
	w.set(keyOfFreeze(f), f)
}

func (s *freezeSet) drop(w recordWriter, f *pb.Freeze) {
	*s = slices.DeleteFunc(*s, func(other *pb.Freeze) bool { return other == f })
	w.delete(keyOfFreeze(f))
}

func (s *freezeSet) dropExpired(w recordWriter, stamp int64) {
	for _, f := range slices.Clone(*s) {
		if f.Expires <= stamp && f.Skipped == nil { // the others wait for EndFreezes
			s.drop(w, f)
		}
	}
}

func (s *freezeSet) load(value []byte) error {
	f := &pb.Freeze{}
	err := pb.DecodeStored(f, value)
	*s = append(*s, kept(f))
	return err
}

func (s *freezeSet) split(right *freezeSet, toLeft, toRight recordWriter) {
	for _, f := range slices.Clone(*s) {
		s.drop(toLeft, f)
		s.addPart(toLeft, f)
		right.addPart(toRight, f)
	}
}

// addPart adds the part of a freeze that lies within the writer's range, if any.
func (s *freezeSet) addPart(w recordWriter, f *pb.Freeze) {
	part := f.CloneVT()
	if part.Spans = keys.Clip(part.Spans, w.desc.Span); len(part.Spans) > 0 {
		s.add(w, part)
	}
}
