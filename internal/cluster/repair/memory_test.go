package repair

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// paused runs a function once, when a plan has had some pages.
type paused struct {
	*store
	pages   atomic.Int64
	between func()
}

func (p *paused) Each(ctx context.Context, spans []*pb.Span, _ int, f func(context.Context, *pb.Range, []*pb.Span) error) error {
	return p.store.Each(ctx, spans, 1, f)
}

func (p *paused) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if p.pages.Add(-1) == 0 {
		p.between()
	}
	return p.store.Do(ctx, req)
}

// tenRanges has bad writes in each.
func tenRanges(t *testing.T) (s *store, spec Spec) {
	s = newStore(t, strings.Fields("1 2 3 4 5 6 7 8 9")...)
	spec = Spec{Spans: everything, To: s.now, Rule: byTag("bad", pb.Rule_KEEP)}
	for i := range 20_000 {
		s.commit("bad", put(fmt.Sprint(i%10, "/", i), "x"))
	}
	s.must(s.batch.Commit())
	return s, spec
}

// A second plan begins when the first is half read, and there is room for only one.
func TestAPlanIsNotLostToALaterOne(t *testing.T) {
	s, spec := tenRanges(t)
	alone := s.planOf(spec)
	s.round(alone, 1)
	router := &paused{store: s}
	env := &Env{Runtime: sched.Real, Router: router, Memory: alone.held * 5 / 4, Limits: NodeLimits}
	var later sync.WaitGroup
	defer later.Wait()
	router.pages.Store(7)
	router.between = func() {
		before := env.used.Load()
		later.Go(func() {
			p := New(env, Spec{Spans: []*pb.Span{{End: []byte("5")}}, To: spec.To, Rule: spec.Rule})
			if p.Advance(t.Context(), s.now) != nil {
				p.Close()
			}
		})
		for env.used.Load() == before {
			sched.Sleep(t.Context(), sched.Real, roomPoll)
		}
		sched.Sleep(t.Context(), sched.Real, 20*roomPoll) // it would have taken the room by then
	}
	first := New(env, spec)
	defer first.Close()
	s.must(first.Advance(t.Context(), s.now))
}

// divided has many ranges for any spans.
type divided struct {
	*store
	ranges int
}

func (d divided) Divide(context.Context, []*pb.Span) (*route.Division, error) {
	return &route.Division{Ranges: d.ranges}, nil
}

func (divided) Ask(context.Context, *route.Division, route.Question) error {
	return pb.Errorf(pb.Code_INTERNAL, "the test reads nothing")
}

func TestALongFilterIsRefusedOverManyRanges(t *testing.T) {
	s, filter := newStore(t), new(pb.Filter)
	for i := range keys.MaxFilterNames {
		filter.Tags = append(filter.Tags, fmt.Sprintf("%064d", i))
	}
	for ranges, refused := range map[int]bool{1000: false, 2000: true} {
		p := New(&Env{Runtime: sched.Real, Router: divided{s, ranges}, Memory: 1 << 20}, Spec{Spans: everything, Rule: &pb.Rule{Filter: filter}})
		for range 2000 {
			p.parts = append(p.parts, &part{span: keys.All()})
		}
		if err := p.Solve(t.Context()); pb.Is(err, pb.Code_REFUSED) != refused || !refused && err != nil {
			t.Errorf("over %d ranges: %v", ranges, err)
		}
	}
}
