package repair

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// The rule is checked against a model with slices of a few writes, in package query. These are about what slices cost.

var counters = keys.Prefix([]byte("count/"))

// invoices commits some bad transactions over four ranges, and has a good put build on every hundredth.
func invoices(t *testing.T, n int) (s *store, to int64) {
	s = newStore(t, "count/", "idx/", "inv/")
	to = s.now
	for i := range n {
		s.commit("bad", put(numbered("inv/", i), "bad"), put(numbered("idx/", i), "bad"), op{key: numbered("bal/", i), amount: 1}, op{key: numbered("count/", i%7), amount: 1})
		if i%100 == 0 {
			s.commit("good", put(numbered("inv/", i), "good"))
		}
	}
	s.must(s.batch.Commit())
	return s, to
}

// sliced returns a plan that cuts a few thousand transactions into many slices.
func (s *store) sliced(to int64, leave ...*pb.Span) *Plan {
	p := s.plan(to, pb.Rule_KEEP, keys.Normalize(append(leave, keys.Prefix([]byte("bal/"))))...)
	p.env.SliceWrites, p.env.CensusWrites, p.env.Memory = 1000, 10, 16<<20
	return p
}

func TestOnlyTheExceptionsGrowInAPlan(t *testing.T) {
	t.Parallel()
	const n = 50_000
	s, to := invoices(t, n)
	p := s.sliced(to, counters)
	s.round(p, 1)
	if a := p.Account(); a.Kept != n/100 || a.Undone != n-n/100 || a.Outside != 0 {
		t.Fatalf("the account is %v", a)
	}
	if each := p.held / (n / 100); each > 250 {
		t.Errorf("the plan holds %d bytes for each exception", each)
	}
	s.mark(p, 1)
	if kept, undone := s.get(numbered("idx/", 4200)), s.get(numbered("idx/", 4201)); kept != "bad" || undone != "" {
		t.Errorf("the index entry of a kept transaction holds %q, and that of another %q", kept, undone)
	}
}

// Someone who forgets to leave a prefix must get the refusal, with its count and its advice, however large the damage is.
func TestTransactionsThatWroteOutsideAreCountedWithoutEntries(t *testing.T) {
	t.Parallel()
	const n = 20_000
	s, to := invoices(t, n)
	p := s.sliced(to)
	p.Spans = keys.Subtract(p.Spans, []*pb.Span{counters})
	p.read[0].Spans = p.Spans
	s.round(p, 1)
	s.commit("good", put(numbered("inv/", 1), "good"))
	s.round(p, 1)
	if a := p.Account(); a.Outside != n-n/100-1 || p.held > 300*n/100 {
		t.Fatalf("the plan holds %d bytes, and its account is %v", p.held, a)
	}
	if p.Locate(t.Context()); len(p.Account().OutsidePrefixes) != 1 || string(p.Account().OutsidePrefixes[0].Prefix) != "count/" {
		t.Errorf("the advice is %v", p.Account().OutsidePrefixes)
	}
}

// It is what happens inside the fence.
func TestALateExceptionIsFoundByItsTimestamp(t *testing.T) {
	t.Parallel()
	s, to := invoices(t, 20_000)
	p := s.sliced(to, counters)
	p.Job = 1
	s.round(p, 1)
	s.commit("good", put(numbered("inv/", 7), "good"), put(numbered("inv/", 19_007), "good"))
	s.must(s.batch.Commit())
	s.pageBytes.Store(0)
	s.must(p.Finish(t.Context(), []Reading{{p.Spans, s.now}}))
	s.must(p.Solve(t.Context()))
	s.must(p.Stage(t.Context(), &pb.Stage{Job: 1}))
	if read := s.pageBytes.Load(); read > 1000 || p.Refusal(nil) != nil {
		t.Errorf("the last round read %d bytes, and ends in %v", read, p.Refusal(nil))
	}
	s.mark(p, 1)
	if got := s.get(numbered("idx/", 7)) + s.get(numbered("idx/", 8)) + s.get(numbered("idx/", 19_007)); got != "badbad" {
		t.Errorf("the index entries hold %q", got)
	}
}

// The rewind does not read the left keys again for it.
func TestALateCutIsNotTakenToHaveWrittenOutside(t *testing.T) {
	t.Parallel()
	s, to := invoices(t, 2000)
	kept := s.sliced(to, counters)
	kept.Rule.Dependents = pb.Rule_CUT
	p := New(kept.env, kept.Spec)
	p.Job = 1
	s.round(p, 1)
	s.commit("good", put(numbered("inv/", 7), "good"))
	if s.round(p, 1); p.Account().Cut != 21 || p.Account().Outside != 0 {
		t.Errorf("the account is %v", p.Account())
	}
}

// An attempt that fails inside its fence leaves the plan with some ranges read further than others.
func TestARoundAfterAFenceCountsEachTransactionOnce(t *testing.T) {
	t.Parallel()
	s, to := invoices(t, 2000)
	p := s.sliced(to, counters)
	s.round(p, 1)
	issue := func(from int) {
		for i := from; i < from+2000; i++ {
			s.commit("bad", put(numbered("inv/", i), "bad"), put(numbered("idx/", i), "bad"))
		}
		s.must(s.batch.Commit())
	}
	issue(2000)
	s.must(p.Finish(t.Context(), []Reading{{[]*pb.Span{{Start: []byte("inv/")}}, s.now}}))
	issue(4000)
	if s.round(p, 1); p.Account().Undone != 6000-20 || p.Account().Outside != 0 {
		t.Errorf("the account is %v", p.Account())
	}
}

// helped is a router to nodes that behave as their names say.
type helped struct {
	*store
	env   *Env
	nodes []string
	// asked counts the slices that helpers have been asked for.
	asked atomic.Int64
}

func (h *helped) Node(ctx context.Context, id uint32, req *pb.Request) (*pb.Response, error) {
	h.asked.Add(1)
	switch h.nodes[id] {
	case "dead":
		return nil, pb.Errorf(pb.Code_UNREACHABLE, "the node is down")
	case "hung":
		<-ctx.Done()
		return nil, ctx.Err()
	case "late":
		<-ctx.Done() // its answer is on its way as the slice is counted again
		ctx = context.WithoutCancel(ctx)
	}
	count, err := h.env.CountSlice(ctx, req.GetCountSlice().CloneVT())
	return &pb.Response{Result: &pb.Response_SliceCount{SliceCount: count}}, err
}

func TestEachSliceIsCountedOnceWhateverBecomesOfItsHelper(t *testing.T) {
	t.Parallel()
	for _, nodes := range []string{"sound sound", "dead sound", "dead", "hung sound", "late late"} {
		h := &helped{store: newStore(t), nodes: strings.Fields(nodes)}
		h.env = &Env{Runtime: sched.Real, Router: h, Limits: NodeLimits}
		const n = 40
		var taken [n]atomic.Int64
		var started atomic.Int64
		request := func(i int) *pb.CountSlice {
			for started.Add(1); started.Load() < int64(slicesPerNode*(len(h.nodes)+1)); { // every task has a slice
				sched.Real.Yield()
			}
			return &pb.CountSlice{After: int64(i), UpTo: int64(i + 1), At: n}
		}
		err := h.env.countAll(t.Context(), n, []uint32{0, 1}[:len(h.nodes)], request, func(i int, _ *pb.SliceCount) error {
			taken[i].Add(1)
			return nil
		})
		if err != nil || h.asked.Load() == 0 {
			t.Errorf("with %s, helpers were asked %d times: %v", nodes, h.asked.Load(), err)
		}
		for i := range taken {
			if times := taken[i].Load(); times != 1 {
				t.Errorf("with %s, slice %d was taken %d times", nodes, i, times)
			}
		}
	}
}

// A deploy that wrote once, an hour before its burst, must not put the whole burst in one slice.
func TestSlicesTileTimeAndFollowBursts(t *testing.T) {
	t.Parallel()
	const hour = 3600e6
	burst := &part{gathering: gathering{census: new(pb.Census), when: period{1, hour + 1000}}}
	for i := range int64(1000) {
		burst.census.Samples = append(burst.census.Samples, hour+i)
	}
	instant := &part{gathering: gathering{census: new(pb.Census), when: period{hour, hour}}}
	for in, want := range map[*part]int{burst: 10, instant: 2} {
		r := &round{at: 2 * hour}
		cut := r.cut([]*part{in}, 1e6, 10)
		for i, s := range cut {
			if i == 0 && s.after != 0 || i > 0 && s.after != cut[i-1].upTo || s.upTo <= s.after || i < len(cut)-1 && s.upTo < hour {
				t.Errorf("slice %d is (%d, %d]", i, s.after, s.upTo)
			}
		}
		if len(cut) != want || cut[len(cut)-1].upTo != r.at {
			t.Errorf("%d slices end at %d", len(cut), cut[len(cut)-1].upTo)
		}
	}
}
