package repair

import (
	"context"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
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

// partlyDown is a store whose keys from "m" on cannot be read.
type partlyDown struct{ *store }

func (s partlyDown) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if keys.Meet(req.GetPage().GetSpans(), []*pb.Span{{Start: []byte("m")}}) {
		return nil, pb.Errorf(pb.Code_INTERNAL, "the range is down")
	}
	return s.store.Do(ctx, req)
}

func TestAnUndoAsksOnlyWhereItsRepairsTransactionsWrote(t *testing.T) {
	for _, c := range []struct{ outside, counterRewound bool }{{}, {counterRewound: true}, {outside: true}} {
		s := newStore(t, "m")
		to, invoices, counters := s.now, []*pb.Span{keys.Prefix([]byte("invoice/"))}, []*pb.Span{keys.Prefix([]byte("counter/"))}
		writes, rule := []op{put("invoice/1", "9000"), put("counter/1", "1")}, byTag("bad", pb.Rule_KEEP)
		if c.outside {
			writes, rule = append(writes, put("secret/1", "9000")), byTag("bad", pb.Rule_CUT)
		}
		s.commit("bad", writes...)
		account := s.apply(1, Spec{Spans: invoices, Leave: counters, To: to, Rule: rule}).Account()
		job, undo := &pb.Job{Spans: invoices, Leave: counters, Rule: rule, At: s.now, Account: account}, undoOf(s.now)
		undo.Spans, undo.Leave = invoices, counters
		undo.Later = func(context.Context, int64, int64) ([]*pb.Job, error) { return []*pb.Job{job}, nil }
		if c.counterRewound {
			s.apply(2, Spec{Spans: counters, To: to, Rule: &pb.Rule{}})
		}
		s.now++
		p := New(&Env{Runtime: sched.Real, Router: partlyDown{s}, Memory: 1 << 30, Limits: NodeLimits}, undo)
		if err := p.Advance(t.Context(), s.now); (err != nil) != c.outside {
			t.Fatalf("with %+v, the repair has %v, and the reading ends with %v", c, account, err)
		} else if err == nil {
			s.must(p.Solve(t.Context()))
			if a := p.Account(); a.Kept+a.Undone != 1 || (a.Kept == 1) != c.counterRewound {
				t.Errorf("with %+v, the account is %v", c, a)
			}
		}
		p.Close()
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
