package repair

import (
	"math"
	"strconv"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// busyBalance has 1,000 bad deposits of 7 on a balance of 100, each with an invoice, and a withdrawal of 150.
func busyBalance(t *testing.T) (*store, *Plan) {
	s := newStore(t, "invoice/")
	s.commit("", put("balance", "100"))
	p := s.plan(s.now, pb.Rule_KEEP)
	for i := range 1000 {
		s.commit("bad", op{key: "balance", amount: 7}, put(numbered("invoice/", i), "x"))
	}
	s.commit("good", op{key: "balance", amount: -150})
	return s, p
}

func TestFoldedAddsBecomeNoNodesUnlessTheyAreKept(t *testing.T) {
	t.Parallel()
	s, p := busyBalance(t)
	for round, negative := range []uint64{1, 0} {
		for i := range 5 {
			s.commit("good", put(numbered("invoice/", 5*round+i), "paid"))
		}
		if s.round(p, 1); p.Account().Negative != negative || p.nodes.Len() != 1+5*(round+1) {
			t.Errorf("round %d has %d nodes, and the account %v", round, p.nodes.Len(), p.Account())
		}
	}
	if s.mark(p, 1); s.get("balance") != "20" {
		t.Errorf("the balance is %s", s.get("balance"))
	}
}

func TestALatePutKeepsFoldedAdds(t *testing.T) {
	t.Parallel()
	s, p := busyBalance(t)
	s.round(p, 1)
	s.commit("good", put("balance", "5"))
	if s.round(p, 1); p.Account().Kept != 1000 || p.Account().Undone != 0 {
		t.Errorf("the account is %v", p.Account())
	}
}

func TestALateAddThatWouldOverflowKeepsFoldedAdds(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	p := s.plan(s.now, pb.Rule_KEEP)
	s.commit("good", op{key: "balance", amount: 100})
	for range 300 {
		s.commit("bad", op{key: "balance", amount: -1})
	}
	s.round(p, 1)
	s.commit("good", op{key: "balance", amount: math.MaxInt64})
	s.round(p, 1)
	if s.mark(p, 1); p.Account().Kept != 300 || s.get("balance") != strconv.Itoa(math.MaxInt64-200) {
		t.Errorf("the balance is %s, and the account %v", s.get("balance"), p.Account())
	}
}
