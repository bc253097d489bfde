package repair

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// pass reads a query's pages to the end, from several ranges at once.
type pass struct {
	*Plan
	at int64
	// byNode has even a few ranges asked through their leaders, since each has little to do.
	byNode bool
	// meter, if set, counts the ranges as they are read, towards a step.
	meter *Meter
	step  pb.Progress_Step
	// query returns the query for some spans. last is the page that ended where they start, or nil.
	query func(rest []*pb.Span, last *pb.PageResult) *pb.Page
	// take is given each page once, with the stretch that it covers, from many tasks at once. It may be spared the empty ones.
	take func(*pb.Span, *pb.PageResult) error
}

// all asks very many ranges through their leaders, so that those with nothing to say cost nothing, and goes on with those that have more.
func (s pass) all(ctx context.Context, spans []*pb.Span) error {
	router, ok := s.env.Router.(wideRouter)
	if !ok {
		return s.run(ctx, spans, nil)
	}
	watched, alive, stop := s.env.watch(ctx)
	defer stop()
	division, err := router.Divide(watched, spans)
	if err != nil {
		return err
	}
	if s.meter.add(s.step, 0, division.Ranges); division.Ranges <= s.env.FewRanges && !s.byNode {
		stop()
		return s.run(ctx, spans, nil)
	}
	type unfinished struct {
		rest []*pb.Span
		last *pb.PageResult
	}
	var mu sync.Mutex
	var more []unfinished
	err = router.Ask(watched, division, route.Question{
		Width:   s.env.wideReaders(),
		Request: func(spans []*pb.Span) *pb.Request { return pageRequest(spans, s.at, s.query(spans, nil)) },
		Take: func(a route.Answer) error {
			if repeats(watched, a.Err) {
				mu.Lock()
				defer mu.Unlock()
				more = append(more, unfinished{rest: a.Spans})
				return nil
			}
			page := a.Response.GetPage()
			if alive(); !page.GetMore() {
				s.meter.add(s.step, a.Ranges, 0)
			}
			if page == nil {
				return a.Err
			}
			if page.More {
				mu.Lock()
				more = append(more, unfinished{remainder(a.Spans, page), &pb.PageResult{Count: page.Count, Cuts: page.Cuts, FirstWrite: page.FirstWrite}})
				mu.Unlock()
			}
			return s.take(covered(a.Spans, page), page)
		},
	})
	if stop(); err != nil {
		return err
	}
	return s.parallel(ctx, len(more), s.env.readers(), func(ctx context.Context, i int) error { return s.run(ctx, more[i].rest, more[i].last) })
}

// run asks each range by itself.
func (s pass) run(ctx context.Context, spans []*pb.Span, last *pb.PageResult) error {
	return s.env.Router.Each(ctx, spans, s.env.readers(), func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
		last := last
		if !bytes.Equal(part[0].Start, spans[0].Start) {
			last = nil
		}
		for rest, begun := part, false; len(rest) > 0; begun = true {
			if len(last.GetCuts()) > 0 {
				return s.share(ctx, rest, last.Cuts)
			}
			page, err := s.page(ctx, rest, s.at, s.query(rest, last))
			if begun && pb.Is(err, pb.Code_WRONG_RANGE) {
				return s.run(ctx, rest, last) // Each would start the part again
			}
			if err != nil {
				return err
			}
			if err := s.take(covered(rest, page), page); err != nil {
				return err
			}
			rest, last = remainder(rest, page), page
		}
		s.meter.add(s.step, 1, 0)
		return nil
	})
}

// share reads the parts of a large range at the same time, so that several cores and replicas do the work.
func (s pass) share(ctx context.Context, spans []*pb.Span, cuts [][]byte) error {
	bounds := slices.Concat([][]byte{nil}, cuts, [][]byte{nil})
	s.meter.add(s.step, 0, len(cuts))
	return s.parallel(ctx, len(cuts)+1, s.env.readers(), func(ctx context.Context, i int) error {
		return s.run(ctx, keys.Clip(spans, &pb.Span{Start: bounds[i], End: bounds[i+1]}), new(pb.PageResult))
	})
}

// covered returns the stretch of spans that a page answers for, or nil for the sum of several ranges' pages.
func covered(spans []*pb.Span, page *pb.PageResult) *pb.Span {
	switch {
	case len(spans) == 0:
		return nil
	case page.More:
		return &pb.Span{Start: spans[0].Start, End: page.Resume}
	}
	return &pb.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
}

// remainder returns what a page of spans leaves unanswered.
func remainder(spans []*pb.Span, page *pb.PageResult) []*pb.Span {
	if !page.More {
		return nil
	}
	return keys.Clip(spans, &pb.Span{Start: page.Resume})
}

// pageRequest says that its history is pinned, since whoever wants the plan holds it.
func pageRequest(spans []*pb.Span, at int64, query *pb.Page) *pb.Request {
	return &pb.Request{Pinned: true, Op: &pb.Request_Page{Page: &pb.Page{Spans: spans, At: at, Limit: query.Limit, Query: query.Query}}}
}

// page reads one page of spans that should be in one range.
func (p *Plan) page(ctx context.Context, spans []*pb.Span, at int64, query *pb.Page) (*pb.PageResult, error) {
	resp, err := p.env.do(ctx, pageRequest(spans, at, query))
	if err == nil && resp.GetPage() == nil {
		err = pb.Errorf(pb.Code_INTERNAL, "a range answered without a page")
	}
	return resp.GetPage(), err
}

func (e *Env) do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	return persist(ctx, e.Runtime, func(ctx context.Context) (*pb.Response, error) { return e.Router.Do(ctx, req) })
}
