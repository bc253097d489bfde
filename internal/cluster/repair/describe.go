package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// The methods here describe a plan that has been advanced once, and solved. The plan knows only transactions, so they
// ask the ranges what becomes of each key, and send the exceptions along with the question.

// described is what they work out once.
type described struct {
	// concerned has the stretches in which the rewind concerns some write, and excepted the exceptions that each part has.
	concerned, excepted *atlas[uint32]
	listing             *listing
	// summarized is set if Solve has made the summary.
	summarized *pb.Summary
}

func (d *described) freeDescribed() {
	if d.excepted.free(); d.listing != nil {
		d.listing.listed.Free()
		d.listing.exceptions.Free()
	}
}

func (p *Plan) atlases() (concerned, excepted *atlas[uint32]) {
	p.mu.Lock()
	concerned, excepted = p.concerned, p.excepted
	p.mu.Unlock()
	if concerned != nil {
		return concerned, excepted
	}
	all := make([]sifted[uint32], len(p.parts))
	for i, part := range p.parts {
		all[i].span = part.span
	}
	concerned, excepted = newAtlas(all), p.nodesOf(p.parts, allWrites, p.exceptions)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.concerned != nil { // another task was quicker
		excepted.free()
	} else {
		p.concerned, p.excepted = concerned, excepted
	}
	return p.concerned, p.excepted
}

// ask returns a query of the rewind, given the exceptions that it needs, and any whose keys are all that it is about.
func (p *Plan) ask(exceptions, only []uint32) *pb.PlanQuery {
	q, txns := &pb.PlanQuery{To: p.To, Rule: p.outward.narrow(p.Rule)}, make([]chain.Exception, len(exceptions))
	for i, n := range exceptions {
		txns[i] = p.node(n).exception()
	}
	for _, n := range only {
		q.Times = append(q.Times, p.node(n).at)
	}
	slices.Sort(q.Times)
	q.Times, q.Exceptions = slices.Compact(q.Times), []*pb.Exceptions{chain.Piece(chain.Sort(txns), nil)}
	return q
}

// askAll passes every page of some stretches to take, one at a time.
func (p *Plan) askAll(ctx context.Context, stretches [][]*pb.Span, ask func(i int, stretch *pb.Span) *pb.PlanQuery, take func(*pb.PageResult) error) error {
	var mu sync.Mutex
	// Each stretch of a wide plan has little in it, so its time is a round trip's.
	width := max(p.env.readers(), min(len(stretches)/leastReaders, p.env.stagers()))
	meter := meterOf(ctx)
	meter.begin(pb.Progress_SUMMING, len(stretches))
	return p.parallel(route.Evenly(ctx), len(stretches), width, func(ctx context.Context, i int) error {
		defer meter.add(pb.Progress_SUMMING, 1, 0)
		query := &pb.Page{Query: &pb.Page_Plan{Plan: ask(i, keys.Hull(stretches[i]))}}
		return pass{
			Plan: p, at: p.At(),
			query: func([]*pb.Span, *pb.PageResult) *pb.Page { return query },
			take: func(_ *pb.Span, page *pb.PageResult) error {
				mu.Lock()
				defer mu.Unlock()
				return take(page)
			},
		}.run(ctx, stretches[i], nil)
	})
}

// Summary totals the changes of a plan from NewPreview. The ranges did so as they were read, knowing only the exceptions
// that each key shows by itself. So only the other keys of the exceptions are read again.
func (p *Plan) Summary(ctx context.Context) (_ *pb.PageResult, err error) {
	summary := p.summarized
	if summary == nil {
		summary, err = summarize(ctx, p)
	}
	return &pb.PageResult{At: p.At(), Summary: summary, Format1Revivals: p.revived}, cmp.Or(err, tablesFailed(p))
}

// summarize needs only the exceptions and their whereabouts.
func summarize(ctx context.Context, p *Plan) (*pb.Summary, error) {
	var summary *pb.Summary
	var samples []*pb.Change
	err := p.parallel(ctx, 2, 2, func(ctx context.Context, i int) (err error) {
		if i == 0 {
			summary, err = p.correctedSummary(ctx)
		} else {
			samples, err = p.samples(ctx)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	summary.Samples = samples
	return summary, nil
}

func (p *Plan) correctedSummary(ctx context.Context) (*pb.Summary, error) {
	var mu sync.Mutex
	var sum rows.Sum
	sum.AddSummary(p.summary.Summary())
	_, excepted := p.atlases()
	unforeseen := p.nodesOf(p.parts, unheldWrites, p.exceptions)
	defer unforeseen.free()
	stretches := unforeseen.stretches(p.Spans, math.MaxInt)
	if len(stretches) == 0 {
		return sum.Summary(), nil
	}
	meterOf(ctx).begin(pb.Progress_SUMMING, 0)
	correct := pass{
		Plan: p, at: p.At(), meter: meterOf(ctx), step: pb.Progress_SUMMING,
		query: func(rest []*pb.Span, _ *pb.PageResult) *pb.Page {
			q := p.ask(excepted.withinAll(rest), unforeseen.withinAll(rest))
			q.Summary, q.Correction = true, true
			return &pb.Page{Query: &pb.Page_Plan{Plan: q}}
		},
		take: func(_ *pb.Span, page *pb.PageResult) error {
			mu.Lock()
			defer mu.Unlock()
			sum.AddSummary(page.Summary)
			return nil
		},
	}
	var err error
	if excepted.size() <= p.env.batchLength() {
		err = correct.all(route.Evenly(ctx), keys.Normalize(slices.Concat(stretches...)))
	} else { // each question carries the exceptions of all its keys
		err = p.parallel(route.Evenly(ctx), len(stretches), p.env.heavyWidth(), func(ctx context.Context, i int) error { return correct.all(ctx, stretches[i]) })
	}
	return sum.Summary(), err
}

// samples returns the first few changes that alter a key.
func (p *Plan) samples(ctx context.Context) (samples []*pb.Change, _ error) {
	altered := &pb.Page_Plan{Plan: &pb.PlanQuery{SkipUnchanged: true}}
	for rest := p.Spans; len(rest) > 0 && len(samples) < rows.MaxSamples; {
		page, err := p.Changes(ctx, &pb.Page{Spans: rest, Limit: uint64(rows.MaxSamples - len(samples)), Query: altered})
		if err != nil {
			return nil, err
		}
		for _, change := range page.Changes {
			samples = append(samples, rows.Sample(change))
		}
		rest = remainder(rest, page)
	}
	return samples, nil
}

// errEnough ends a pass that has what it wants.
var errEnough = errors.New("enough")

// Changes returns the first page of the rewind's changes in the spans of a query. It fills the page from as many
// ranges as that takes, since each question about a plan carries all of its spans.
func (p *Plan) Changes(ctx context.Context, query *pb.Page) (*pb.PageResult, error) {
	where, excepted := p.atlases()
	together := 1
	if query.GetPlan().GetConflictsOnly() {
		if where = excepted; query.Limit == 0 {
			together = conflictStretches
		}
	}
	result, size := &pb.PageResult{At: p.At()}, 0
	full := func() bool { return size >= p.env.ListingBytes/4 || query.Limit > 0 && result.Count >= query.Limit }
	stretches := where.stretches(keys.Common(query.Spans, p.Spans), math.MaxInt)
	for len(stretches) > 0 && !full() {
		pages := make([]*pb.PageResult, min(together, len(stretches)))
		rest := &pb.Page{Limit: query.Limit - min(query.Limit, result.Count), Query: query.Query}
		err := p.parallel(route.Evenly(ctx), len(pages), together, func(ctx context.Context, i int) (err error) {
			pages[i], err = p.firstChanges(ctx, stretches[i], rest, excepted.within(keys.Hull(stretches[i])))
			return err
		})
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(pages) && !full(); i++ {
			page := pages[i]
			result.Changes, result.Count, size = append(result.Changes, page.Changes...), result.Count+page.Count, size+page.SizeVT()
			if stretches[0] = remainder(stretches[0], page); len(stretches[0]) > 0 {
				break
			}
			stretches = stretches[1:]
		}
	}
	if result.More = len(stretches) > 0; result.More {
		result.Resume = stretches[0][0].Start
	}
	return result, tablesFailed(p)
}

// conflictStretches is how many stretches are asked for their conflicts at once. Each has few as a rule, and a seek for each.
const conflictStretches = 16

// firstChanges returns the first page of a stretch.
func (p *Plan) firstChanges(ctx context.Context, stretch []*pb.Span, query *pb.Page, exceptions []uint32) (result *pb.PageResult, err error) {
	options, q := query.GetPlan(), p.ask(exceptions, nil)
	if options.GetConflictsOnly() {
		q = p.ask(exceptions, exceptions)
	}
	q.ConflictsOnly, q.DoubtfulOnly, q.Discarded = options.GetConflictsOnly(), options.GetDoubtfulOnly(), options.GetDiscarded()
	q.SkipUnchanged = options.GetSkipUnchanged()
	err = p.env.Router.Each(ctx, stretch, 1, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) (err error) {
		if result, err = p.page(ctx, spans, p.At(), &pb.Page{Limit: query.Limit, Query: &pb.Page_Plan{Plan: q}}); err != nil {
			return err
		}
		if end := spans[len(spans)-1].End; !result.More && len(end) > 0 {
			result.More, result.Resume = true, end
		}
		return errEnough
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return result, err
}
