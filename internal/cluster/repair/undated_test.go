package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// settleAt stores what the markers of a store's only range make, as a replica does at a cluster version.
func (s *store) settleAt(version uint32) {
	for v := &s.views[0]; len(v.Markers) > 0; v.Markers = v.Markers[1:] {
		for from, first := []byte(nil), true; first || from != nil; first = false {
			reader, err := s.engine.NewReader(*v)
			if s.must(err); version >= pb.SpanDeletesRecorded {
				reader.StoreBackTo()
			}
			var edits *mvcc.Edits
			edits, from, err = reader.Settle(from, 1000)
			s.must(err)
			s.must(reader.Close())
			s.batch.Apply(edits)
			s.must(s.batch.Commit())
		}
	}
}

func laterOf(jobs []*pb.Job) func(context.Context, int64, int64) ([]*pb.Job, error) {
	return func(_ context.Context, after, upTo int64) ([]*pb.Job, error) {
		return slices.DeleteFunc(slices.Clone(jobs), func(job *pb.Job) bool { return job.At <= after || job.At > upTo }), nil
	}
}

// Each story is of plain rewinds, repairs and undos of one span delete that found no key.
func TestAnUndoTreatsASpanDeleteAlikeWhicheverBuildSwitchedIt(t *testing.T) {
	const rewinds = 9
	play := func(seed uint64, upgrade int) (kept []uint64) {
		s, random := newStore(t), rand.New(rand.NewPCG(seed, 0))
		before := s.now
		s.clear("erasure", keys.Prefix([]byte("cart/")))
		after := s.now
		var jobs []*pb.Job
		for i := range rewinds {
			spec := Spec{Spans: everything, To: before, Rule: &pb.Rule{}}
			switch n := random.IntN(8); {
			case i > 0 && n > 2:
				spec = undoOf(jobs[random.IntN(i)].At)
			case n == 0:
				spec.To = after
			case n == 1:
				spec.Rule = byTag("erasure", pb.Rule_KEEP)
			}
			spec.Later = laterOf(jobs)
			p := s.planOf(spec)
			p.env.Policy = func() *pb.Policy { return &pb.Policy{Settings: &pb.Settings{Version: pb.SpanDeletesRecorded}} }
			s.now += 10
			s.round(p, uint64(i+1))
			s.mark(p, uint64(i+1))
			jobs = append(jobs, &pb.Job{Id: uint64(i + 1), Spans: everything, At: s.now, To: spec.To, Rule: spec.Rule})
			if kept = append(kept, p.Account().Kept); i < upgrade {
				s.settleAt(2)
			} else {
				s.settleAt(pb.SpanDeletesRecorded)
			}
		}
		return kept
	}
	overruled := 0
	for seed := range uint64(60) {
		want := play(seed, 0)
		if slices.Max(want) > 0 {
			overruled++
		}
		for _, upgrade := range []int{1, 4, rewinds} {
			if got := play(seed, upgrade); !slices.Equal(got, want) {
				t.Errorf("in story %d, with an upgrade after %d rewinds, they keep %v, and without one %v", seed, upgrade, got, want)
			}
		}
	}
	if overruled < 5 {
		t.Errorf("only %d stories have an undo that is overruled", overruled)
	}
}

// The cluster version stays at that of release 0.2.0 for as long as a node is off.
func TestRepeatedUndoReversesNoLaterRewindBeforeTheVersionRises(t *testing.T) {
	s := newStore(t)
	repair := Spec{Spans: everything, To: s.now, Rule: byTag("wipe", pb.Rule_KEEP)}
	s.clear("wipe", keys.Prefix([]byte("cart/")))
	var jobs []*pb.Job
	apply := func(spec Spec) *Plan {
		spec.Later = laterOf(jobs)
		p, id := s.planOf(spec), uint64(len(jobs)+1)
		p.env.Policy = func() *pb.Policy { return &pb.Policy{Settings: &pb.Settings{Version: 2}} }
		s.round(p, id)
		s.mark(p, id)
		jobs = append(jobs, &pb.Job{Id: id, Spans: everything, At: s.now, To: spec.To, Rule: spec.Rule})
		return p
	}
	apply(repair)
	undo := undoOf(s.now)
	apply(undo)
	apply(repair)
	s.settleAt(2)
	if apply(undo).Account().Undone > 0 {
		t.Error("the second repair is reversed")
	}
}
