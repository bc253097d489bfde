package mvcc

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestCollectionFollowsTheIndexOnlyWhereThatIsWhole(t *testing.T) {
	const since, upTo = 1000, 1300
	collect := func(choose func(*fixture, *ChangeIndex)) (steps, left int) {
		f, x := indexed(t, 2000)
		choose(f, x)
		f.view.ChangeIndex, f.view.Threshold = *x, upTo
		return f.collect(since, upTo, 200, func() {}), f.stored()
	}
	scanning, want := collect(func(_ *fixture, x *ChangeIndex) { *x = ChangeIndex{} })
	if steps, left := collect(func(*fixture, *ChangeIndex) {}); left != want || steps > scanning/4 {
		t.Errorf("%d steps left %d versions, and %d without the index left %d", steps, left, scanning, want)
	}
	// An earlier pass has dropped the chunks, and a pin had kept it from the garbage.
	_, left := collect(func(f *fixture, x *ChangeIndex) {
		f.view.ChangeIndex = *x
		f.read(func(r *Reader) {
			edits := &Edits{}
			f.must(r.CollectChangeIndex(edits, 1500))
			f.commit(func(b *Batch) { b.Apply(edits) })
			x.Dropped(1500)
		})
	})
	if left != want {
		t.Errorf("without the chunks, %d versions are left in place of %d", left, want)
	}
}

func TestSettlingLoadsTheIndexOnceAndSurvivesOtherPasses(t *testing.T) {
	settle := func(useIndex bool, between func(*fixture)) (steps, stored int) {
		f, x := indexed(t, 2000)
		m := &pb.Marker{Spans: everything, At: 2001, To: 1000, Rule: &pb.Rule{}}
		f.commit(func(b *Batch) { x.advance(b, 1); x.SkipRewind(b, m.At, 8<<10) })
		if f.view.Markers = []*pb.Marker{m}; useIndex {
			f.view.ChangeIndex = *x
		}
		// A step of this budget could not afford to load a thousand changes.
		return f.pass(func(r *Reader, from []byte) (*Edits, []byte, error) { return r.Settle(from, 30) }, func() { between(f) }), f.stored()
	}
	scanning, want := settle(false, func(*fixture) {})
	merges := map[*changedKeys]int{}
	steps, stored := settle(true, func(f *fixture) {
		for _, p := range f.engine.pausedPasses.all {
			merges[p.keys] = p.keys.merged
		}
	})
	for _, merged := range merges {
		if merged != 1000 {
			t.Errorf("one of %d merges took %d of the changes", len(merges), merged)
		}
	}
	if stored != want || steps > scanning/2 || len(merges) != 1 {
		t.Errorf("%d steps and %d merges left %d versions, and %d steps without the index left %d", steps, len(merges), stored, scanning, want)
	}
	_, stored = settle(true, func(f *fixture) {
		f.read(func(r *Reader) {
			_, _, err := r.Settle([]byte("k04"), 30) // and its edits are voided
			f.must(err)
		})
	})
	if stored != want {
		t.Errorf("with other steps in between, %d versions are stored in place of %d", stored, want)
	}
}
