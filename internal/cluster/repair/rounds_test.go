package repair

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// A plan reads in rounds, and these are about what one round leaves to the next.

// The planner adds a long chain's new writes to those that it has. One that it missed would be missing from the key's value.
func TestALongChainGetsEveryRound(t *testing.T) {
	s := newStore(t)
	to := s.now
	s.commit("good", op{key: "counter", amount: 1})
	since := s.now
	s.commit("good", op{key: "counter", amount: 2})
	s.must(s.batch.Commit())
	reader, err := s.engine.NewReader(s.views[0])
	s.must(err)
	defer reader.Close()
	q := &pb.ChainsQuery{To: to, Since: since, Rule: byTag("bad", pb.Rule_KEEP), Known: [][]byte{[]byte("counter")}}
	page, err := query.Run(reader, &pb.Page{Spans: everything, At: s.now, Query: &pb.Page_Chains{Chains: q}}, query.NodeLimits)
	s.must(err)
	var chains chain.Page
	if s.must(chains.Unpack(page.Chains, to)); len(chains.Writes) != 1 || chains.Writes[0].Number != 2 {
		t.Errorf("the round has %+v", chains)
	}
}

func TestALateDepositCoversAnOverdraft(t *testing.T) {
	s := newStore(t)
	s.commit("", put("balance", "10"))
	to := s.now
	s.commit("bad", op{key: "balance", amount: 100})
	s.commit("good", op{key: "balance", amount: -50})
	p := s.plan(to, pb.Rule_KEEP)
	if s.round(p, 1); p.Account().Negative != 1 {
		t.Fatalf("before the deposit, the account is %v", p.Account())
	}
	s.commit("good", op{key: "balance", amount: 1000})
	s.round(p, 1)
	if s.mark(p, 1); p.Account().Negative != 0 || s.get("balance") != "960" {
		t.Errorf("the balance is %s, and the account is %v", s.get("balance"), p.Account())
	}
}

func TestEveryWriteToALeftKeyIsCounted(t *testing.T) {
	const bad = 5
	s := newStore(t, "n")
	to := s.now
	for i := range bad {
		s.commit("bad", put(numbered("invoice/", i), "x"), op{key: "next", amount: 1})
	}
	for i := range 1000 { // so that the index is worth asking
		s.commit("good", put(numbered("other/", i), "x"))
	}
	s.view([]byte("next")).ChangeIndex.Seal(s.batch, s.now, chunkBytes)
	p := s.plan(to, pb.Rule_KEEP, keys.Prefix([]byte("n")), keys.Prefix([]byte("o")))
	if s.round(p, 1); p.Account().Undone != bad || p.Account().Outside != 0 {
		t.Errorf("the account is %v", p.Account())
	}
}
