package repair

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Rows that were each written twice cost the plan nothing until they are written again, in whichever round.
func TestWritesThatOnlyTheirKeyDecidesNeedNoNodes(t *testing.T) {
	t.Parallel()
	const n = 3000
	for _, undoes := range []bool{true, false} {
		s := newStore(t, numbered("inv/", n/2))
		s.alone = true
		spec := Spec{Spans: everything, To: s.now, Rule: byTag("bad", pb.Rule_KEEP)}
		for _, value := range []string{"first", "second", "third"} {
			for i := range n {
				s.commit("bad", put(numbered("inv/", i), value))
			}
		}
		want := ""
		if undoes {
			s.apply(1, Spec{Spans: everything, To: spec.To, Rule: &pb.Rule{}})
			spec, want = undoOf(s.now), "third"
		}
		p := s.planOf(spec)
		if s.round(p, 2); p.nodes.Len() != 1 {
			t.Errorf("the plan has %d nodes", p.nodes.Len())
		}
		s.commit("good", put(numbered("inv/", 7), "good"))
		s.round(p, 2)
		s.mark(p, 2)
		if a := p.Account(); a.Kept != 3 || a.Undone != 3*n-3 || s.get(numbered("inv/", 7)) != "good" || s.get(numbered("inv/", 8)) != want {
			t.Errorf("the account is %v, and the rows hold %q and %q", a, s.get(numbered("inv/", 7)), s.get(numbered("inv/", 8)))
		}
	}
}
