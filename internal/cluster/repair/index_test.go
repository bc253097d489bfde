package repair

import (
	"context"
	"math"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// A plan reads the keys that the index names. These are the keys that it needs besides, and the work that it must not do.

func TestASpanDeleteDoesNotReturnOverAKeyRevivedSince(t *testing.T) {
	s := newStore(t)
	s.commit("", put("cart/found", "x"), put("cart/revived", "x"))
	to := s.now
	s.now++
	s.write("cart/revived", mvcc.Stored{Tag: "other", Client: 1, Sequence: 1, Count: 1})
	s.clear("bad", keys.Prefix([]byte("cart/")), "cart/found")

	first := s.plan(to, pb.Rule_KEEP)
	s.round(first, 1)
	s.mark(first, 1)
	repaired := s.now
	second := New(first.env, Spec{Spans: first.Spans, To: to, Rule: &pb.Rule{Filter: &pb.Filter{Tags: []string{"other"}}}})
	s.round(second, 2)
	s.mark(second, 2)

	undo := New(first.env, Spec{Spans: first.Spans, To: repaired - 1, Rule: &pb.Rule{Undoes: repaired}})
	if s.round(undo, 3); undo.Account().Kept != 1 || s.get("cart/revived") != "x" {
		t.Errorf("the undo's account is %v", undo.Account())
	}
}

// One replica may have sent the start of a chain that another's index would pass over.
func TestAChainThatWasBegunIsFinished(t *testing.T) {
	s := newStore(t)
	to := s.now
	for range 5 {
		s.commit("good", op{key: "counter", amount: 1})
	}
	s.must(s.batch.Commit())
	reader, err := s.engine.NewReader(s.views[0])
	s.must(err)
	defer reader.Close()
	q := &pb.ChainsQuery{To: to, Rule: s.plan(to, pb.Rule_KEEP).Rule, Skip: 3}
	page, err := query.Run(reader, &pb.Page{Spans: []*pb.Span{{Start: []byte("counter")}}, At: s.now, Query: &pb.Page_Chains{Chains: q}}, query.Limits{Bytes: 3, Work: 100, LongChain: 2})
	s.must(err)
	var chains chain.Page
	if s.must(chains.Unpack(page.Chains, to)); len(chains.Writes) != 2 {
		t.Errorf("the rest of the chain is %+v", chains)
	}
}

// counted counts requests.
type counted struct {
	*store
	requests atomic.Int64
}

func (c *counted) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	c.requests.Add(1)
	return c.store.Do(ctx, req)
}

// A scan of the good writes would take several pages of each range.
func TestAPlanFollowsTheDamage(t *testing.T) {
	t.Run("chains from the index", func(t *testing.T) { followTheDamage(t, 0) })
	t.Run("chains from the versions", func(t *testing.T) { followTheDamage(t, math.MaxInt64) })
}

// followTheDamage has indexes that have forgotten the rewinds up to a timestamp.
func followTheDamage(t *testing.T, forgotten int64) {
	t.Parallel()
	const good, bad, ranges = 300_000, 300, 3
	s := newStore(t, numbered("", good/3), numbered("", 2*good/3))
	for i := range s.views {
		s.views[i].ChangeIndex.LastRewound(forgotten)
	}
	to := s.now
	for i := range bad {
		s.commit("bad", put(numbered("", 2*i), "x"), put(numbered("", 2*i+1), "x"))
	}
	for i := range good {
		s.commit("good", put(numbered("", 2*bad-1+i), "x"))
	}
	p, router := s.plan(to, pb.Rule_KEEP), &counted{store: s}
	p.env.Router = router
	costs := func(step string, most int64, f func()) {
		before := router.requests.Load()
		if f(); router.requests.Load()-before > most {
			t.Errorf("%s took %d requests, want at most %d", step, router.requests.Load()-before, most)
		}
	}
	costs("the plan", ranges+1, func() { s.round(p, 1) })
	costs("the summary", 2, func() {
		page, err := p.Summary(t.Context())
		if s.must(err); page.Summary.Tags[0].Deleted != 2*bad-2 || p.Account().Kept != 1 {
			t.Errorf("the summary has %v, and the account is %v", page.Summary.Tags, p.Account())
		}
	})
	costs("the listing", 1, func() {
		page, _, err := p.Transactions(t.Context(), nil)
		if s.must(err); len(page) != 1 || len(page[0].Writes) != 2 {
			t.Errorf("it lists %v", page)
		}
	})
	s.mark(p, 1)
	undo := New(p.env, Spec{Spans: p.Spans, To: s.now - 1, Rule: &pb.Rule{Undoes: s.now}})
	if costs("the undo", ranges, func() { s.round(undo, 2) }); undo.Account().Undone != bad-1 {
		t.Errorf("the undo's account is %v", undo.Account())
	}
}

// A reader takes a long chain with no logged value to be untouched. So the planner must agree on which are long, whenever they become so.
func TestAChainIsRepairedOnEitherSideOfLong(t *testing.T) {
	for writes := chain.Short - 1; writes <= chain.Short+2; writes++ {
		for _, late := range []int{0, 3} {
			s := newStore(t)
			s.commit("", put("balance", "1000"))
			p := s.plan(s.now, pb.Rule_KEEP)
			s.commit("bad", op{key: "balance", amount: 500})
			for _, adds := range []int{writes - 1 - late, late} {
				for range adds {
					s.commit("good", op{key: "balance", amount: 1})
				}
				s.round(p, 1)
			}
			if s.mark(p, 1); s.get("balance") != strconv.Itoa(1000+writes-1) {
				t.Errorf("after %d writes, %d of them late, the balance is %s", writes, late, s.get("balance"))
			}
		}
	}
}
