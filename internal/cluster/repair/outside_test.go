package repair

import (
	"context"
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func under(prefix string) []*pb.Span { return []*pb.Span{keys.Prefix([]byte(prefix))} }

// erase commits a put of erased/1, and the deletion of some spans that have no key.
func (s *store) erase(version uint32, spans []*pb.Span) {
	s.now++
	by := mvcc.Stored{Tag: "bad", Client: 1, Sequence: uint64(s.now), Count: 1}
	if version >= pb.SpanDeletesRecorded {
		by.SpanSum = keys.Sum(spans)
	}
	for _, v := range s.views {
		for _, span := range keys.Clip(spans, v.Span) {
			s.batch.NoteSpanDelete(v.Range, span, s.now, by)
		}
	}
	by.Exists, by.Value = true, []byte("yes")
	s.write("erased/1", by)
}

// rewindPlainly commits a rewind without a filter, and returns its record.
func (s *store) rewindPlainly(id uint64, spans []*pb.Span, to int64) *pb.Job {
	s.apply(id, Spec{Spans: spans, To: to, Rule: &pb.Rule{}})
	return &pb.Job{Id: id, Spans: spans, To: to, Rule: &pb.Rule{}, At: s.now}
}

func undoOfJob(job *pb.Job) Spec {
	undo := undoOf(job.At)
	undo.Spans = job.Spans
	return undo
}

func TestARepairSeesAllOfASpanDelete(t *testing.T) {
	for _, c := range []struct {
		spans, leave []*pb.Span
		outside      string
	}{
		{spans: under("erased/"), outside: "cart/"},
		{spans: []*pb.Span{spanOf("a", "cart/5"), spanOf("cart/6", "z")}, outside: "cart/"},
		{spans: under("erased/"), leave: under("cart/")},
		{spans: []*pb.Span{spanOf("a", "cart/5"), spanOf("cart/6", "z")}, leave: under("cart/5")},
		{spans: everything},
	} {
		s := newStore(t, "cart/3", "d")
		to := s.now
		s.erase(pb.SpanDeletesRecorded, under("cart/"))
		p := s.planOf(Spec{Spans: c.spans, Leave: c.leave, To: to, Rule: byTag("bad", pb.Rule_KEEP)})
		s.round(p, 1)
		p.Locate(t.Context())
		var named string
		for _, prefix := range p.Account().OutsidePrefixes {
			named += string(prefix.Prefix)
		}
		if refused := p.Refusal(nil) != nil; refused != (c.outside != "") || named != c.outside {
			t.Errorf("in %v less %v, the refusal is %v and the account %v", c.spans, c.leave, p.Refusal(nil), p.Account())
		}
	}
}

// The range of tenant/ is down, so the undo goes by the records of the later rewinds.
func TestAnUndoFindsItsSpanDeleteBesideADeadRange(t *testing.T) {
	for _, c := range []struct {
		erased, later []*pb.Span
		kept          bool
	}{
		{under("cart/"), under("cart/"), true},
		{under("cart/"), under("cart/7"), true},
		{under("cart/"), under("basket/"), false},
		{under("cart/"), under("tenant/"), false},
		{[]*pb.Span{spanOf("cart/", "erased/1"), spanOf("erased/2", "f")}, under("tenant/"), false},
	} {
		s := newStore(t, "cart/3", "d", "m")
		to := s.now
		s.erase(pb.SpanDeletesRecorded, c.erased)
		earlier := s.rewindPlainly(1, under("erased/5"), to)
		s.now += 10
		first := s.rewindPlainly(2, under("erased/"), to)
		a, _, err := s.undoBesideADeadRange(undoOfJob(first), []*pb.Job{earlier, first, s.rewindPlainly(3, c.later, to)})
		if err != nil || a.Kept+a.Undone != 1 || (a.Kept == 1) != c.kept {
			t.Errorf("after a rewind of %v, the account is %v: %v", c.later, a, err)
		}
	}
}

func TestAnUndoOfASpanDeleteOutlastsAnotherTenantsRewind(t *testing.T) {
	for _, erased := range []string{"cart/", "tenant/"} {
		s := newStore(t, "m")
		to := s.now
		s.erase(pb.SpanDeletesRecorded, under(erased))
		undo := undoOfJob(s.rewindPlainly(1, under("erased/"), to))
		other := &pb.Job{Id: 2, Spans: under("tenant/"), Rule: &pb.Rule{}, To: to, At: s.now + 1}
		undo.Later = func(context.Context, int64, int64) ([]*pb.Job, error) { return []*pb.Job{other}, nil }
		s.now += 10
		s.views[1].Threshold = s.now
		p := s.planOf(undo)
		p.env.Policy = func() *pb.Policy {
			return &pb.Policy{Pins: []*pb.Pin{{Name: "held", Spans: []*pb.Span{s.views[0].Span}, At: to}}}
		}
		if err := p.Advance(t.Context(), s.now); (err != nil) != (erased == "tenant/") || err != nil && !pb.Is(err, pb.Code_REFUSED) {
			t.Errorf("with a deletion of %s: %v", erased, err)
		}
	}
}

func TestAnUndoNoticesALateRewindOfItsSpanDelete(t *testing.T) {
	s := newStore(t, "d")
	to := s.now
	s.erase(pb.SpanDeletesRecorded, under("cart/"))
	p := s.planOf(undoOfJob(s.rewindPlainly(1, under("erased/"), to)))
	s.round(p, 3)
	s.rewindPlainly(2, under("cart/"), to)
	if err := p.Confirm(t.Context(), nil, s.now+1); !errors.Is(err, ErrStale) {
		t.Errorf("it ends with %v", err)
	}
}

// A search outside the spans notes what one page has found while others arrive. A transaction that it lost could be cut unasked.
// The race detector sees that sooner than the count does.
func TestNoFindIsLostWhilePagesArrive(t *testing.T) {
	const transactions, ranges = 2000, 16
	var splits []string
	for i := range ranges {
		splits = append(splits, numbered("out/", i*transactions/ranges))
	}
	s := newStore(t, splits...)
	for i := range transactions {
		s.commit("bad", put(numbered("in/", i), "x"), put(numbered("out/", i), "x"))
	}
	p := s.planOf(Spec{Spans: under("in/"), To: began, Rule: byTag("bad", pb.Rule_KEEP)})
	s.round(p, 1)
	s.must(p.search(t.Context(), period{began + 1, s.now}))
	found := 0
	for e := range p.census.entries() {
		if e.flags&wasFound != 0 {
			found++
		}
	}
	if found != transactions || len(p.found) != transactions {
		t.Errorf("of %d transactions, %d are known to have written outside, and %d writes", transactions, found, len(p.found))
	}
}
