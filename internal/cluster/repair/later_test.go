package repair

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAnUndoBringsBackNoHalf(t *testing.T) {
	for _, dependents := range []pb.Rule_Dependents{pb.Rule_KEEP, pb.Rule_CUT} {
		s := newStore(t, "m")
		to, invoices := s.now, []*pb.Span{keys.Prefix([]byte("invoice/"))}
		s.commit("bad", put("invoice/1", "9000"), put("secret/1", "9000"))
		s.apply(1, Spec{Spans: invoices, To: to, Rule: &pb.Rule{}})
		undo := undoOf(s.now)
		undo.Spans, undo.Rule.Dependents = invoices, dependents
		s.apply(2, Spec{Spans: everything, To: to, Rule: byTag("bad", pb.Rule_KEEP)})
		a, cuts := s.apply(3, undo).Account(), dependents == pb.Rule_CUT
		// The account must not name the other prefix, which the user may have no right to see.
		if back := s.get("invoice/1") != ""; back != cuts || a.Kept+a.Cut != 1 || (a.Cut == 1) != cuts || len(a.Holding) > 0 {
			t.Errorf("with %v, whether the invoice is back is %t, and the account is %v", dependents, back, a)
		}
	}
}

func TestASpanDeleteHoldsNothingWhereItsDeletionIsOff(t *testing.T) {
	s := newStore(t)
	to := s.now
	repair := func(job uint64, tag string) *pb.Account {
		return s.apply(job, Spec{Spans: everything, To: to, Rule: byTag(tag, pb.Rule_KEEP)}).Account()
	}
	s.commit("bad", put("cart/1", "wrong"))
	s.clear("wipe", keys.Prefix([]byte("cart/")), "cart/1")
	repair(1, "wipe")
	undo := undoOf(s.now)
	undo.Rule.Dependents = pb.Rule_CUT
	s.commit("test", put("cart/1", "test"))
	if a := s.apply(2, undo).Account(); a.Cut != 1 || a.Kept != 0 {
		t.Errorf("the span returns without its deletion, and the account is %v", a)
	}
	repair(3, "test")
	if a := repair(4, "bad"); a.Undone != 1 || s.get("cart/1") != "" {
		t.Errorf("the key holds %q, and the account is %v", s.get("cart/1"), a)
	}
}
