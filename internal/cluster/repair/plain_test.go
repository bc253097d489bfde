package repair

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// cutBy returns how many transactions the preview of a plain rewind says also wrote outside.
func (s *store) cutBy(spec Spec) uint64 {
	s.must(s.batch.Commit())
	spec.Rule = &pb.Rule{}
	p := s.planOf(spec)
	s.must(p.Advance(s.Context(), s.now))
	s.must(p.Solve(s.Context()))
	return p.Account().Outside
}

func TestAPlainPreviewSeesAllOfASpanDelete(t *testing.T) {
	s := newStore(t, "cart/3", "d")
	to := s.now
	s.erase(pb.SpanDeletesRecorded, under("cart/"))
	gapped := []*pb.Span{spanOf("a", "cart/5"), spanOf("cart/6", "z")}
	for _, c := range []struct {
		Spec
		cut uint64
	}{
		{Spec{Spans: under("erased/")}, 1},
		{Spec{Spans: under("cart/")}, 1},
		{Spec{Spans: gapped}, 1},
		{Spec{Spans: gapped, Leave: under("cart/5")}, 0},
		{Spec{Spans: under("cart/"), Leave: under("erased/")}, 0},
		{Spec{Spans: under("d"), Leave: under("cart/")}, 0},
		{Spec{Spans: everything}, 0},
	} {
		if c.To = to; s.cutBy(c.Spec) != c.cut {
			t.Errorf("%v less %v does not cut %d", c.Spans, c.Leave, c.cut)
		}
	}
	s.rewindPlainly(1, under("cart/"), to)
	if n := s.cutBy(Spec{Spans: under("cart/"), To: to}); n != 0 {
		t.Errorf("a span delete that is off already makes %d cuts", n)
	}
}

// They fill several pages, and are too many for this store to hold.
func TestAPlainPreviewCountsAnyNumberOfSpanDeletes(t *testing.T) {
	const trims = 200_000
	s := newSmallStore(t)
	to, queue := s.now, under("queue/")
	for range trims {
		s.erase(pb.SpanDeletesRecorded, queue)
	}
	if n := s.cutBy(Spec{Spans: queue, To: to}); n != trims {
		t.Errorf("a rewind of the queue cuts %d", n)
	}
	if n := s.cutBy(Spec{Spans: everything, To: to}); n != 0 {
		t.Errorf("a rewind of everything cuts %d", n)
	}
	p := s.plan(to, pb.Rule_KEEP)
	if s.round(p, 1); p.Account().Undone != trims {
		t.Errorf("a repair's account is %v", p.Account())
	}
}
