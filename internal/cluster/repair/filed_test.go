package repair

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// Each counter exists only through its adds, so the account must follow it.
func TestAnUndoOfVeryManyCountersCommits(t *testing.T) {
	t.Parallel()
	const n = 5000
	s := newStore(t, numbered("count/", n/2))
	to := s.now
	for i := range n {
		s.commit("bad", op{key: numbered("count/", i), amount: -1})
	}
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	undo := undoOf(s.now)
	s.forgetRewinds()
	p, _, _ := cramped(s, undo, 150_000)
	if s.round(p, 2); p.Account().Negative != n || string(p.Account().NegativeKeys[7]) != numbered("count/", 7) {
		t.Errorf("the account is %v", p.Account())
	}
	s.values[numbered("count/", 7)] = 0
	s.commit("good", op{key: numbered("count/", 7), amount: 5})
	s.round(p, 2)
	if s.mark(p, 2); p.Account().Negative != n-1 || s.get(numbered("count/", 7)) != "4" || s.get(numbered("count/", 8)) != "-1" {
		t.Errorf("the counters hold %s and %s, and the account is %v", s.get(numbered("count/", 7)), s.get(numbered("count/", 8)), p.Account())
	}
}

// The ledger of a long chain has a step for each put whose fate is open.
func TestAnUndoOfVeryManyPutsToBusyKeysCommits(t *testing.T) {
	t.Parallel()
	const n = 8000
	s := newStore(t)
	to := s.now
	for i := range n {
		s.commit("bad", put(numbered("doc/", i%4), numbered("text ", i)))
	}
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	p, _, _ := cramped(s, undoOf(s.now), 150_000)
	s.round(p, 2)
	s.commit("good", put(numbered("doc/", 0), "good"))
	s.round(p, 2)
	if s.mark(p, 2); p.Account().Kept != n/4 || s.get(numbered("doc/", 0)) != "good" || s.get(numbered("doc/", 3)) != numbered("text ", n-1) {
		t.Errorf("the documents hold %q and %q, and the account is %v", s.get(numbered("doc/", 0)), s.get(numbered("doc/", 3)), p.Account())
	}
}

// A key whose adds could fail to replay has its ledger in memory.
func TestAnUndoOfTooManyKeysWithTextAndAddsIsRefused(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	for i := range 2000 {
		s.commit("old", put(numbered("stock/", i), "unknown"))
	}
	to := s.now
	for i := range 2000 {
		s.commit("bad", put(numbered("stock/", i), "7"))
		s.commit("bad", op{key: numbered("stock/", i), amount: 1})
	}
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	p, _, _ := cramped(s, undoOf(s.now), 150_000)
	knownbug.Shows(t, "than fit", p.Advance(t.Context(), s.now))
}
