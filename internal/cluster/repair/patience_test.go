package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// faulty fails one page, and has the plan's caller give up at that moment. It keeps what the ranges are told.
type faulty struct {
	*store
	failing int64
	giveUp  context.CancelFunc
	pages   atomic.Int64

	mu   sync.Mutex
	told map[string]bool
}

func (f *faulty) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if s := req.GetStage(); s != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		for id := range slices.Chunk(s.Exceptions.Transactions, 8) {
			f.told[fmt.Sprintf("%d %x", f.view(s.Spans[0].Start).Range, id)] = true
		}
		return &pb.Response{}, nil
	} else if f.pages.Add(1) == f.failing {
		f.giveUp()
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the range did not answer")
	} else if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return f.store.Do(ctx, req)
}

// outcome takes a plan through a round and a fence. After an error it goes on as a coordinator does, with another round.
func (f *faulty) outcome(spec Spec, first, fence int64) string {
	p := New(&Env{Runtime: sched.Real, Router: f, Memory: 1 << 30, Limits: NodeLimits.Thinned()}, spec)
	defer p.Close()
	p.Job, p.env.SliceWrites, f.told = 9, 32, map[string]bool{}
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	f.giveUp = cancel
	fenced := []Reading{{spec.Spans, fence}}
	for _, step := range []func() error{
		func() error { return p.Advance(ctx, first) },
		func() error { return p.Solve(ctx) },
		func() error { return p.Stage(f.Context(), &pb.Stage{Job: 9}) },
		func() error { return p.Confirm(ctx, fenced, fence+1) },
		func() error { return p.Finish(ctx, fenced) },
		func() error { return p.Solve(ctx) },
	} {
		if err := step(); p.Spoiled() {
			f.Fatalf("the failure of page %d has spoiled the plan: %v", f.failing, err)
		} else if err != nil {
			if err := p.Resume(f.Context()); p.Spoiled() {
				f.Fatalf("the failure of page %d has spoiled the plan: %v", f.failing, err)
			}
			f.must(p.Advance(f.Context(), fence))
			f.must(p.Solve(f.Context()))
			break
		}
	}
	f.must(p.Stage(f.Context(), &pb.Stage{Job: 9}))
	a := p.Account()
	return fmt.Sprint(a.Undone, a.Kept, a.Cut, a.Discarded, a.Outside, a.Negative, slices.Sorted(maps.Keys(f.told)))
}

func TestAPlanOutlivesTheFailureOfAnyPage(t *testing.T) {
	t.Parallel()
	for _, undoes := range []bool{false, true} {
		for _, dependents := range []pb.Rule_Dependents{pb.Rule_KEEP, pb.Rule_CUT, pb.Rule_UNDO} {
			if undoes && dependents == pb.Rule_UNDO {
				continue
			}
			s, to := invoices(t, 40)
			spec := Spec{Spans: keys.Subtract(everything, []*pb.Span{counters}), Leave: []*pb.Span{counters}, To: to, Rule: byTag("bad", dependents)}
			if undoes {
				s.apply(1, Spec{Spans: spec.Spans, To: to, Rule: &pb.Rule{}})
				spec.To, spec.Rule = s.now-1, &pb.Rule{Undoes: s.now, Dependents: dependents}
			}
			s.commit("good", put(numbered("inv/", 3), "good"))
			first := s.now
			s.commit("good", put(numbered("idx/", 30), "good"), put(numbered("bal/", 17), "5"))
			s.commit("bad", put(numbered("inv/", 50), "bad"), put(numbered("idx/", 50), "bad"))
			s.must(s.batch.Commit())

			sound := &faulty{store: s}
			want, pages := sound.outcome(spec, first, s.now), sound.pages.Load()
			if len(sound.told) == 0 {
				t.Fatalf("%v has no exceptions", spec.Rule)
			}
			for i := range pages {
				f := &faulty{store: s, failing: i + 1}
				if got := f.outcome(spec, first, s.now); got != want {
					t.Errorf("%v: after the failure of page %d of %d the plan is\n%s\nand not\n%s", spec.Rule, f.failing, pages, got, want)
				} else if asked := f.pages.Load(); asked > pages+3*int64(len(s.views)) { // for the other round
					t.Errorf("%v: the failure of page %d of %d has cost %d more", spec.Rule, f.failing, pages, asked-pages)
				}
			}
			t.Logf("%v has %d pages", spec.Rule, pages)
		}
	}
}
