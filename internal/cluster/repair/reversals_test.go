package repair

import (
	"strconv"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// charge commits a transaction that adds to the balance and puts a document, and returns its id.
func (s *store) charge(tag, document string, amount int64) uint64 {
	s.commit(tag, op{key: "balance", amount: amount}, put(document, "due"))
	return chain.TxnOf(s.now, 1, uint64(s.now))
}

// reverse commits a fix's add to the balance, as one link and some other entries.
func (s *store) reverse(unit uint64, amount int64, ending []byte) {
	s.now++
	s.values["balance"] += amount
	s.write("balance", mvcc.Stored{
		Exists: true, Value: strconv.AppendInt(nil, s.values["balance"], 10), Added: true, Amount: amount, Tag: pb.FixTag(1), Client: pb.FixClient, Count: 1,
		Links: append(chain.AppendLink(nil, chain.Link{Unit: unit, Count: 1, Amount: amount}), ending...),
	})
}

// The fix puts no document here, as if those had been purged. Its link is named after the first of three transactions.
func TestRewindLeavesTheAddsThatAFixHasReversed(t *testing.T) {
	for name, c := range map[string]struct {
		amount int64
		ending func(first, second uint64) []byte
		kept   uint64
		want   string
	}{
		"a revert of two": {-11, func(first, second uint64) []byte {
			return chain.EndLinks(chain.AppendReversed(nil, first, second), true)
		}, 2, "5000"},
		"a draft": {-1, func(_, _ uint64) []byte { return chain.EndLinks(nil, false) }, 0, "4999"},
		// Release 0.6.0 wrote only the links.
		"an old revert of one": {-1, func(_, _ uint64) []byte { return nil }, 1, "5000"},
		"an old revert of two": {-11, func(_, _ uint64) []byte { return nil }, 3, "5100"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStore(t)
			s.commit("", op{key: "balance", amount: 5000})
			to := s.now
			first, second, _ := s.charge("bad", "a", 1), s.charge("bad", "b", 10), s.charge("bad", "c", 100)
			s.commit("bad", op{key: "balance", amount: 1000}) // no revert takes a lone add
			s.reverse(first, c.amount, c.ending(first, second))
			p := s.plan(to, pb.Rule_KEEP)
			s.round(p, 1)
			if s.mark(p, 1); p.Account().Kept != c.kept || s.get("balance") != c.want {
				t.Errorf("the balance is %s, and the account is %v", s.get("balance"), p.Account())
			}
		})
	}
}

func TestOldRevertOfEarlierDamageHoldsNoOtherAdd(t *testing.T) {
	s := newStore(t)
	earlier := s.charge("earlier", "a", 1)
	to := s.now
	s.charge("bad", "b", 10)
	s.reverse(earlier, -1, nil)
	p := s.plan(to, pb.Rule_KEEP)
	s.round(p, 1)
	if s.mark(p, 1); p.Account().Kept != 0 || s.get("balance") != "0" {
		t.Errorf("the balance is %s, and the account is %v", s.get("balance"), p.Account())
	}
}

func TestPlanOfALongChainEndsWhenAFixReversesOneOfItsAdds(t *testing.T) {
	s := newStore(t)
	to := s.now
	bad := s.charge("bad", "a", 1)
	for range 2 * chain.Short {
		s.commit("bad", op{key: "balance", amount: 1})
	}
	p := s.plan(to, pb.Rule_KEEP)
	s.round(p, 1)
	s.reverse(bad, -1, chain.EndLinks(nil, true))
	s.must(s.batch.Commit())
	if err := p.Advance(t.Context(), s.now); err != ErrStale { //nolint:errorlint // it is bare
		t.Errorf("got %v", err)
	}
}
