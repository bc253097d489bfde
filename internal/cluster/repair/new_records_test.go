package repair

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// The model's worlds have too few keys for many to be new. An audited page fails unless the versions alone give the same bytes.
func TestNewRecordsCountAsTheirVersionsDo(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	write := func(transactions int, tags ...string) {
		for range transactions {
			other := put(numbered("other/", s.random.IntN(300)), []string{"text", "5", "-5"}[s.random.IntN(3)])
			if s.random.IntN(4) == 0 {
				other = op{key: numbered("sum/", s.random.IntN(100)), amount: 3}
			}
			s.commit(tags[s.random.IntN(len(tags))], put(numbered("invoice/", s.random.IntN(2000)), "due"), other)
		}
		s.must(s.batch.Commit())
	}
	write(100, "good")
	to := s.now
	write(200, "bad", "bad", "worse", "good")
	middle := s.now
	write(200, "bad", "bad", "worse", "good")

	audit := func(to int64) {
		for _, filter := range []*pb.Filter{{Tags: []string{"bad"}}, {Tags: []string{"bad", "worse"}}, {Tags: []string{"bad"}, Until: (middle + s.now) / 2}} {
			for _, dependents := range []pb.Rule_Dependents{pb.Rule_KEEP, pb.Rule_CUT, pb.Rule_UNDO} {
				rule := &pb.Rule{Filter: filter, Dependents: dependents}
				if s.auditChains(Spec{Spans: everything, To: to, Rule: rule}).Census.GetEntered() == 0 {
					t.Fatalf("%v counts no writes after %d", rule, to)
				}
			}
		}
	}
	audit(to)
	audit(middle)

	p := s.plan(to, pb.Rule_KEEP)
	s.round(p, 1)
	s.mark(p, 1)
	write(100, "bad", "good")
	audit(to)
	audit(middle)
}

func TestANewRecordUnderADoubtfulSpanDeleteIsRefused(t *testing.T) {
	s, before := mislay(t, spanOf("c", "p"))
	s.mark(s.planOf(Spec{Spans: everything, To: before, Rule: byTag("other", pb.Rule_KEEP)}), 1)
	s.mend()
	s.commit("under", put("o", "due"))
	s.commit("beside", put("q", "due"))
	s.must(s.batch.Commit())
	for tag, refused := range map[string]bool{"under": true, "beside": false} {
		err := s.planOf(Spec{Spans: everything, To: before, Rule: byTag(tag, pb.Rule_KEEP)}).Advance(t.Context(), s.now)
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), "lost track") {
			t.Errorf("the repair of a record %s it gives %v", tag, err)
		}
	}
}

func TestAnErasedNewRecordIsInNoSummary(t *testing.T) {
	s := newStore(t)
	s.commit("bad", put("erased", "due"), put("shown", "due"))
	s.must(s.batch.Commit())
	reader, err := s.engine.NewReader(s.views[0])
	s.must(err)
	defer reader.Close()
	q, limits := &pb.ChainsQuery{To: began, Rule: byTag("bad", pb.Rule_KEEP), Summary: true}, query.NodeLimits
	limits.Erased = under("erased")
	page, err := query.Run(reader, &pb.Page{Spans: everything, At: s.now, Query: &pb.Page_Chains{Chains: q}}, limits)
	if s.must(err); page.Summary.Tags[0].Deleted != 1 || page.Census.Entered != 2 {
		t.Errorf("the page is %v", page)
	}
}
