package repair

import (
	"strconv"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// draws are ways to take a counter's n-th number or block.
var draws = map[string]func(n int) op{
	"adds of one":    func(int) op { return op{key: "next/invoice", amount: 1} },
	"adds of blocks": func(int) op { return op{key: "next/invoice", amount: 100} },
	"puts of one":    func(n int) op { return put("next/invoice", strconv.Itoa(n)) },
	"puts of blocks": func(n int) op { return put("next/invoice", strconv.Itoa(100*n)) },
}

func (s *store) lowersCounters(p *Plan) bool {
	lowered, err := p.LoweredCounters(s.Context(), nil)
	s.must(err)
	return len(lowered) > 0
}

// Once the planner has a long chain, later rounds bring only its new writes. It has the counter's because it follows
// a busy balance in the same range.
func TestCounterWhoseFirstBadDrawIsInsideTheFence(t *testing.T) {
	for name, draw := range draws {
		for _, length := range []int{2, chain.Short + 1} {
			t.Run(name+"/"+strconv.Itoa(length), func(t *testing.T) {
				s := newStore(t)
				p := s.plan(s.now, pb.Rule_KEEP)
				for range length {
					s.commit("bad", op{key: "balance/ada", amount: -5})
				}
				s.round(p, 1)
				for n := range length {
					s.commit("good", draw(n+1))
				}
				if s.round(p, 1); s.lowersCounters(p) {
					t.Fatal("a counter with only good writes is said to be lowered")
				}
				s.commit("bad", draw(length+1), put("invoice/1", "due"))
				s.must(s.batch.Commit())
				s.must(p.Finish(t.Context(), []Reading{{p.Spans, s.now}}))
				if s.must(p.Solve(t.Context())); !s.lowersCounters(p) {
					t.Error("the counter would be lowered unasked")
				}
			})
		}
	}
}

func TestSingleBlockIsKnownByTheDrawBeforeIt(t *testing.T) {
	for name, draw := range draws {
		t.Run(name, func(t *testing.T) {
			s := newStore(t)
			s.commit("good", draw(1))
			s.commit("good", draw(2))
			p := s.plan(s.now, pb.Rule_KEEP)
			s.commit("bad", draw(3))
			if s.round(p, 1); !s.lowersCounters(p) {
				t.Error("the counter would be lowered unasked")
			}
		})
	}
}

func TestChargesAreNotTakenForDraws(t *testing.T) {
	s := newStore(t)
	s.commit("good", op{key: "owed/ada", amount: 30}, op{key: "owed/bob", amount: 30})
	p := s.plan(s.now, pb.Rule_KEEP)
	s.commit("bad", op{key: "owed/ada", amount: 3000})
	s.commit("bad", op{key: "owed/bob", amount: 30}, put("invoice/bob", "due"))
	for _, charges := range []int{chain.Short + 1, 1} {
		for i := range charges {
			s.commit("bad", op{key: "revenue", amount: int64(10 + i)}, put(numbered("invoice/", i), "due"))
		}
		if s.round(p, 1); len(p.trends.suspects()) > 0 {
			t.Errorf("%v would be read again", p.trends.suspects())
		}
	}
}
