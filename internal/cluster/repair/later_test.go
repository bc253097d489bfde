package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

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
type partlyDown struct {
	*store
	asked atomic.Int32
}

func (s *partlyDown) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if keys.Meet(req.GetPage().GetSpans(), []*pb.Span{{Start: []byte("m")}}) {
		s.asked.Add(1)
		<-ctx.Done()
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the range is down")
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
		jobs := []*pb.Job{job}
		if c.counterRewound {
			s.apply(2, Spec{Spans: counters, To: to, Rule: &pb.Rule{}})
			jobs = append(jobs, &pb.Job{Spans: counters, Rule: &pb.Rule{}, At: s.now})
		}
		a, asked, err := s.undoBesideADeadRange(undo, jobs)
		if err != nil || (asked > 0) != c.outside || a.Kept+a.Undone != 1 || (a.Kept == 1) != c.counterRewound {
			t.Errorf("with %+v, the account is %v after %d questions to the other range: %v", c, a, asked, err)
		}
	}
}

// undoBesideADeadRange plans an undo in two rounds, given the records of all rewinds.
func (s *store) undoBesideADeadRange(undo Spec, jobs []*pb.Job) (_ *pb.Account, asked int32, err error) {
	undo.Later = func(_ context.Context, after, upTo int64) ([]*pb.Job, error) {
		return slices.DeleteFunc(slices.Clone(jobs), func(job *pb.Job) bool { return job.At <= after || job.At > upTo }), nil
	}
	router := &partlyDown{store: s}
	p := New(&Env{Runtime: sched.Real, Router: router, Memory: 1 << 30, Limits: NodeLimits}, undo)
	defer p.Close()
	ctx, cancel := context.WithTimeout(s.Context(), 10*time.Second)
	defer cancel()
	for range 2 {
		s.now++
		if err = p.Advance(ctx, s.now); err == nil {
			err = p.Solve(ctx)
		}
		if err != nil {
			break
		}
	}
	return p.Account(), router.asked.Load(), err
}

func TestUndoOfAPlainRewindWaitsOnlyForRangesThatLaterOnesReached(t *testing.T) {
	for _, later := range []string{"", "counter/", "secret/"} {
		s := newStore(t, "m")
		to, invoices := s.now, []*pb.Span{keys.Prefix([]byte("invoice/"))}
		s.commit("bad", put("invoice/1", "9000"), put("counter/1", "1"), put("secret/1", "9000"))
		s.apply(1, Spec{Spans: invoices, To: to, Rule: &pb.Rule{}})
		jobs, undo := []*pb.Job{{Spans: invoices, Rule: &pb.Rule{}, At: s.now}}, undoOf(s.now)
		if undo.Spans = invoices; later != "" {
			spans := []*pb.Span{keys.Prefix([]byte(later))}
			s.apply(2, Spec{Spans: spans, To: to, Rule: &pb.Rule{}})
			jobs = append(jobs, &pb.Job{Spans: spans, Rule: &pb.Rule{}, At: s.now})
		}
		a, asked, err := s.undoBesideADeadRange(undo, jobs)
		if (err != nil) != (later == "secret/") || err == nil && (asked > 1 || (a.Kept == 1) != (later != "")) {
			t.Errorf("after a rewind of %q, the account is %v after %d questions to the other range: %v", later, a, asked, err)
		}
	}
}

func TestUndoFindsTheRestOfItsTransactionsBesideADeadRange(t *testing.T) {
	for _, rest := range []string{"counter/1", "invoice/2"} {
		s := newStore(t, "m")
		to, invoices, other := s.now, []*pb.Span{keys.Prefix([]byte("invoice/"))}, []*pb.Span{keys.Prefix([]byte("tenant/"))}
		s.commit("bad", put("invoice/1", "9000"), put(rest, "1"))
		s.commit("other", put("tenant/1", "1"))
		s.apply(1, Spec{Spans: []*pb.Span{keys.Point([]byte("invoice/2"))}, To: to, Rule: &pb.Rule{}})
		s.apply(2, Spec{Spans: invoices, To: to, Rule: &pb.Rule{}})
		jobs, undo := []*pb.Job{{Spans: invoices, Rule: &pb.Rule{}, At: s.now}}, undoOf(s.now)
		undo.Spans = invoices
		s.apply(3, Spec{Spans: other, To: to, Rule: &pb.Rule{}})
		if a, _, err := s.undoBesideADeadRange(undo, append(jobs, &pb.Job{Spans: other, Rule: &pb.Rule{}, At: s.now})); err != nil || a.Undone != 1 {
			t.Errorf("with the rest in %s, the account is %v: %v", rest, a, err)
		}
	}
}

func TestUndoPastTheWindowReadsTheRecordsOnlyAtFirst(t *testing.T) {
	s := newStore(t, "m")
	to, invoices := s.now, []*pb.Span{keys.Prefix([]byte("invoice/"))}
	s.commit("bad", put("invoice/1", "9000"), put("secret/1", "1"))
	s.apply(1, Spec{Spans: invoices, To: to, Rule: &pb.Rule{}})
	undo, reads := undoOf(s.now), 0
	undo.Spans, undo.Later = invoices, func(context.Context, int64, int64) ([]*pb.Job, error) { reads++; return nil, nil }
	s.now += 10
	s.views[1].Threshold = s.now
	p := s.planOf(undo)
	s.round(p, 2)
	first := reads
	s.now += 10
	if s.must(p.Confirm(t.Context(), nil, s.now)); reads != first {
		t.Error("it reads the records inside its fence")
	}
}

func TestAnUndoOverlooksOnlyTheRewindsThatCannotReachItsTransactions(t *testing.T) {
	for _, c := range []struct {
		name string
		// The later rewind goes back to so long after the transaction. An earlier one may have come 5 after it.
		back             int64
		earlier, refused bool
	}{
		{"it goes back to before the transaction", -1, false, true},
		{"it goes back to the transaction", 0, false, false},
		{"it reverses an earlier one", 4, true, true},
		{"it goes back to an earlier one", 5, true, false},
	} {
		s := newStore(t, "m")
		to, invoices, others := s.now, []*pb.Span{keys.Prefix([]byte("invoice/"))}, []*pb.Span{s.views[1].Span}
		s.commit("bad", put("invoice/1", "9000"), put("secret/1", "9000"))
		written := s.now
		s.now += 10
		s.apply(2, Spec{Spans: invoices, To: to, Rule: &pb.Rule{}})
		jobs := []*pb.Job{{Id: 3, Spans: others, Rule: &pb.Rule{}, To: written + c.back, At: s.now + 1}}
		if c.earlier {
			jobs = append(jobs, &pb.Job{Id: 1, Spans: others, Rule: &pb.Rule{}, To: to, At: written + 5})
		}
		undo := undoOf(s.now)
		undo.Spans, undo.Later = invoices, func(_ context.Context, after, _ int64) ([]*pb.Job, error) {
			return slices.DeleteFunc(slices.Clone(jobs), func(job *pb.Job) bool { return job.At <= after }), nil
		}
		s.now += 10
		s.views[1].Threshold = s.now
		if err := s.planOf(undo).Advance(t.Context(), s.now); (err != nil) != c.refused || err != nil && !pb.Is(err, pb.Code_REFUSED) {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

// hiccup is a store that fails the first search for where transactions wrote.
type hiccup struct {
	*store
	over atomic.Bool
}

func (s *hiccup) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if q := req.GetPage(); q.GetChains().GetLocate() && keys.Has(q.Spans, []byte("pinned/1")) && !s.over.Swap(true) {
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the range has no leader")
	}
	return s.store.Do(ctx, req)
}

func TestAnUndoDoesNotTakeAFailedSearchForLostHistory(t *testing.T) {
	s := newStore(t, "m", "t")
	to, invoices := s.now, []*pb.Span{keys.Prefix([]byte("invoice/"))}
	s.commit("bad", put("invoice/1", "9000"), put("pinned/1", "1"))
	s.apply(1, Spec{Spans: invoices, To: to, Rule: &pb.Rule{}})
	undo, other := undoOf(s.now), &pb.Job{Id: 2, Spans: []*pb.Span{s.views[2].Span}, Rule: &pb.Rule{}, To: to, At: s.now + 1}
	undo.Spans, undo.Later = invoices, func(context.Context, int64, int64) ([]*pb.Job, error) { return []*pb.Job{other}, nil }
	s.now += 10
	s.views[2].Threshold = s.now
	policy := &pb.Policy{Pins: []*pb.Pin{{Name: "held", Spans: []*pb.Span{{End: []byte("t")}}, At: to}}}
	env := &Env{Runtime: sched.Real, Router: &hiccup{store: s}, Policy: func() *pb.Policy { return policy }, Memory: 1 << 30, Limits: NodeLimits}
	if err := New(env, undo).Advance(t.Context(), s.now); !pb.Is(err, pb.Code_UNAVAILABLE) {
		t.Errorf("the first plan ends with %v", err)
	}
	s.must(New(env, undo).Advance(t.Context(), s.now))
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

func TestARepeatedUndoLeavesASpanDeleteThatFoundNoKey(t *testing.T) {
	s := newStore(t)
	to := s.now
	s.clear("wipe", keys.Prefix([]byte("cart/")))
	repair := Spec{Spans: everything, To: to, Rule: byTag("wipe", pb.Rule_KEEP)}
	s.apply(1, repair)
	first := undoOf(s.now)
	s.apply(2, first)
	s.apply(3, undoOf(s.now))
	if a := s.apply(4, first).Account(); a.Undone != 1 {
		t.Errorf("after a redo, the account is %v", a)
	}
	s.apply(5, repair)
	if a := s.apply(6, first).Account(); a.Undone != 0 || a.Kept != 1 || len(a.Holding) > 0 {
		t.Errorf("after another repair, the account is %v", a)
	}
}

func TestADiscardedDeletionFromBeforeTheWindowIsListed(t *testing.T) {
	s := newStore(t)
	s.commit("good", put("a", "1"))
	to := s.now
	s.clear("bad", keys.Point([]byte("a")), "a")
	deleted := s.now
	s.apply(1, Spec{Spans: everything, To: to, Rule: byTag("bad", pb.Rule_KEEP)})
	repaired := s.now
	s.apply(2, undoOf(repaired))
	s.views[0].Threshold = repaired
	query := &pb.Page_Plan{Plan: &pb.PlanQuery{To: repaired, Rule: &pb.Rule{}, Discarded: true}}
	resp, err := s.Do(t.Context(), pageRequest(everything, s.now, &pb.Page{Query: query}))
	s.must(err)
	if got := resp.GetPage().Changes[0].Discarded; len(got) != 1 || got[0].At != deleted || got[0].Tag != "bad" {
		t.Errorf("it discards %v", got)
	}
}

func TestAnUndoThatCutsRevivesNoKeyBeneathASpanDeleteThatStays(t *testing.T) {
	s := newStore(t)
	job := uint64(0)
	rewind := func(start, end string, to int64) {
		job, s.now = job+1, s.now+10 // none is an undo of the last
		s.apply(job, Spec{Spans: []*pb.Span{{Start: []byte(start), End: []byte(end)}}, To: to, Rule: &pb.Rule{}})
	}
	empty := s.now
	s.commit("good", put("a", "1"))
	written := s.now
	rewind("a", "b", empty)
	s.clear("wipe", &pb.Span{Start: []byte("a"), End: []byte("c")})
	wiped := s.now
	rewind("a", "c", written)
	rewind("a", "c", wiped)
	undo := undoOf(s.now)
	undo.Rule.Dependents = pb.Rule_CUT

	// These leave the span delete on by their own doing, in part of its span. So the undo leaves all of it on.
	rewind("b", "c", written)
	rewind("b", "c", wiped)
	if a := s.apply(job+1, undo).Account(); s.get("a") != "" || a.Kept != 2 {
		t.Errorf("the key holds %q, and the account is %v", s.get("a"), a)
	}
}

func TestASpanDeleteThatStaysWithoutItsDeletionHoldsNothingThere(t *testing.T) {
	s := newStore(t)
	job := uint64(0)
	rewind := func(start, end string, to int64) {
		job, s.now = job+1, s.now+10 // none is an undo of the last
		s.apply(job, Spec{Spans: []*pb.Span{spanOf(start, end)}, To: to, Rule: &pb.Rule{}})
	}
	empty := s.now
	s.commit("good", put("a", "1"))
	s.clear("wipe", spanOf("a", "c"), "a")
	wiped := s.now
	rewind("a", "c", empty)
	rewind("a", "c", wiped)
	undo := undoOf(s.now)
	undo.Rule.Dependents = pb.Rule_CUT

	// These make the undo leave the span delete on. Its deletion of a still goes, and so must the put beneath that.
	rewind("b", "c", empty)
	rewind("b", "c", wiped)
	if a := s.apply(job+1, undo).Account(); s.get("a") != "" || a.Undone != 1 || a.Cut != 1 {
		t.Errorf("the key holds %q, and the account is %v", s.get("a"), a)
	}
}

func TestAnUndoNeedsOnlyTheHistoryThatLaterRewindsCouldHaveChanged(t *testing.T) {
	for _, pinnedOne := range []bool{false, true} {
		s := newStore(t, "m", "t")
		to, invoices := s.now, []*pb.Span{keys.Prefix([]byte("invoice/"))}
		s.commit("bad", put("invoice/1", "9000"), put("secret/1", "9000"))
		s.apply(1, Spec{Spans: invoices, To: to, Rule: &pb.Rule{}})
		// One rewind has been running for the whole window. Another committed before it, in keys that keep their history.
		undo := undoOf(s.now)
		later := []*pb.Job{{Id: 2, Spans: everything, Rule: &pb.Rule{}, Requested: s.now + 1, FencingSince: s.now + 95}}
		if pinnedOne {
			later = append(later, &pb.Job{Id: 3, Spans: []*pb.Span{s.views[2].Span}, Rule: &pb.Rule{}, At: s.now + 2})
		}
		undo.Spans, undo.Later = invoices, func(context.Context, int64, int64) ([]*pb.Job, error) { return slices.Clone(later), nil }
		s.now += 100
		s.views[1].Threshold = s.now - 10
		if a := s.apply(4, undo).Account(); a.Undone != 1 || s.get("invoice/1") != "9000" {
			t.Errorf("the account is %v", a)
		}
	}
}
