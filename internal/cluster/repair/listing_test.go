package repair

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// apply plans a rewind and commits it.
func (s *store) apply(job uint64, spec Spec) *Plan {
	p := s.planOf(spec)
	s.round(p, job)
	s.mark(p, job)
	return p
}

func (s *store) planOf(spec Spec) *Plan { return New(s.plan(0, pb.Rule_KEEP).env, spec) }

// listed shows the one transaction that a rewind would list.
func (s *store) listed(spec Spec) (shown string) {
	p := s.planOf(spec)
	s.round(p, 99)
	page, _, err := p.Transactions(s.Context(), nil)
	if s.must(err); len(page) != 1 {
		s.Fatalf("the list is %v", page)
	}
	for _, w := range page[0].Writes {
		shown += fmt.Sprintf("[%s..%s %s]", w.Key, w.End, w.Cause.GetTag())
	}
	return shown
}

var everything = []*pb.Span{keys.All()}

func byTag(tag string, dependents pb.Rule_Dependents) *pb.Rule {
	return &pb.Rule{Filter: &pb.Filter{Tags: []string{tag}}, Dependents: dependents}
}

func undoOf(at int64) Spec { return Spec{Spans: everything, To: at - 1, Rule: &pb.Rule{Undoes: at}} }

func TestARepeatedPlainRewindDiscardsNothingTwice(t *testing.T) {
	s := newStore(t)
	to := s.now
	s.commit("paid", op{key: "cash", amount: 30})
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	s.commit("paid", op{key: "cash", amount: 7})
	s.must(s.batch.Commit())
	resp, err := s.Do(t.Context(), pageRequest(everything, s.now, &pb.Page{Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: to, Discarded: true}}}))
	s.must(err)
	if discarded := resp.GetPage().Changes[0].Discarded; len(discarded) != 1 || discarded[0].Amount != 7 {
		t.Errorf("it discards %v", discarded)
	}
}

func TestAnUndoNamesTheRewindThatHasOverruledIt(t *testing.T) {
	s := newStore(t)
	to := s.now
	s.commit("bad", put("a", "1"))
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	undo := undoOf(s.now)
	s.apply(2, undo)
	s.apply(3, Spec{Spans: everything, To: to, Rule: byTag("bad", pb.Rule_KEEP)})
	if got := s.listed(undo); got != "[a.. rewind:3]" {
		t.Errorf("it lists %s", got)
	}
}

func TestAListDoesNotDependOnSplits(t *testing.T) {
	for _, splits := range [][]string{nil, {"b"}} {
		// An earlier rewind has taken part of the transaction that an undo keeps.
		s := newStore(t, splits...)
		to := s.now
		s.commit("bad", put("account", "900"), put("invoice", "900"))
		s.apply(1, Spec{Spans: []*pb.Span{keys.Prefix([]byte("invoice"))}, To: to, Rule: &pb.Rule{}})
		s.commit("bad", put("invoice", "30"))
		s.apply(2, Spec{Spans: everything, To: to, Rule: byTag("bad", pb.Rule_KEEP)})
		undo := undoOf(s.now)
		s.commit("good", put("account", "5"))
		if got := s.listed(undo); got != "[account.. good][invoice.. ]" {
			t.Errorf("split at %q, the undo lists %s", splits, got)
		}

		// And part of a span delete that is discarded.
		s = newStore(t, splits...)
		s.commit("first", put("a", "x"))
		s.commit("second", put("c", "x"))
		s.now++
		by := mvcc.Stored{Tag: "erasure", Count: 1}
		for _, v := range s.views {
			s.batch.NoteSpanDelete(v.Range, keys.Intersect(v.Span, &pb.Span{Start: []byte("a"), End: []byte("z")}), s.now, by)
		}
		s.write("c", by)
		s.apply(1, Spec{Spans: []*pb.Span{{End: []byte("b")}}, To: s.now - 1, Rule: &pb.Rule{}})
		if got := s.listed(Spec{Spans: everything, To: to, Rule: byTag("second", pb.Rule_UNDO)}); got != "[a..z ][c.. second]" {
			t.Errorf("split at %q, the rewind lists %s", splits, got)
		}
	}
}

func TestAPageOfChangesIsFilledFromManyRanges(t *testing.T) {
	const ranges = 40
	var splits []string
	for i := 1; i < ranges; i++ {
		splits = append(splits, numbered("k", 2*i))
	}
	s := newStore(t, splits...)
	to := s.now
	for i := range 2 * ranges {
		s.commit("bad", put(numbered("k", i), "wrong"))
	}
	p := s.plan(to, pb.Rule_KEEP)
	s.round(p, 1)
	for limit, wantPages := range map[uint64]int{0: 1, 7: 12} {
		listed, pages := 0, 0
		for rest := everything; len(rest) > 0; pages++ {
			page, err := p.Changes(t.Context(), &pb.Page{Spans: rest, Limit: limit})
			s.must(err)
			for _, change := range page.Changes {
				if string(change.Key) != numbered("k", listed) {
					t.Fatalf("change %d is of %s", listed, change.Key)
				}
				listed++
			}
			rest = remainder(rest, page)
		}
		if listed != 2*ranges || pages != wantPages {
			t.Errorf("with a limit of %d, %d changes take %d pages", limit, listed, pages)
		}
	}
}
