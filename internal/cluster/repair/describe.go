package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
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

// stretches returns the parts of spans in which the rewind concerns some write, in key order.
func (p *Plan) stretches(spans []*pb.Span) (found [][]*pb.Span) {
	parts := slices.SortedFunc(slices.Values(p.parts), func(a, b *part) int { return bytes.Compare(a.span.Start, b.span.Start) })
	rest := keys.All()
	for _, part := range parts {
		// Parts overlap in a key whose chain fills several pages.
		if rest == nil || !keys.Overlap(part.span, rest) {
			continue
		}
		if stretch := keys.Clip(spans, keys.Intersect(part.span, rest)); len(stretch) > 0 {
			found = append(found, stretch)
		}
		if rest = (&pb.Span{Start: part.span.End}); len(rest.Start) == 0 {
			rest = nil
		}
	}
	return found
}

// ask returns a query of the rewind for a stretch, with the options of another.
func (p *Plan) ask(stretch []*pb.Span, options *pb.PlanQuery) *pb.Page {
	var exceptions []uint64
	if !options.GetWrites().GetLeft() { // the keys that are left need none, and may lie on both sides of all the others
		for _, part := range p.parts {
			exceptions, _ = p.gather(exceptions, nil, part, keys.Hull(stretch), p.exceptions)
		}
	}
	return &pb.Page{Query: &pb.Page_Plan{Plan: &pb.PlanQuery{
		To: p.To, Rule: p.Rule, Exceptions: []*pb.Exceptions{{Transactions: chain.List(exceptions)}}, Writes: options.GetWrites(),
		Summary: options.GetSummary(), ConflictsOnly: options.GetConflictsOnly(), DoubtfulOnly: options.GetDoubtfulOnly(), Discarded: options.GetDiscarded(),
	}}}
}

// askAll passes every page of some stretches to take, one at a time.
func (p *Plan) askAll(ctx context.Context, stretches [][]*pb.Span, options *pb.PlanQuery, take func(*pb.PageResult) error) error {
	var mu sync.Mutex
	return p.parallel(route.Evenly(ctx), len(stretches), readers, func(ctx context.Context, i int) error {
		query := p.ask(stretches[i], options)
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

// Summary totals the rewind's changes.
func (p *Plan) Summary(ctx context.Context) (*pb.PageResult, error) {
	sum := &pb.PageResult{At: p.At(), Summary: new(pb.Summary)}
	return sum, p.askAll(ctx, p.stretches(p.Spans), &pb.PlanQuery{Summary: true}, func(page *pb.PageResult) error {
		sum.Count += page.Count
		rows.AddSummary(sum.Summary, page.Summary)
		return nil
	})
}

// errEnough ends a pass that has what it wants.
var errEnough = errors.New("enough")

// Changes returns the first page of the rewind's changes in the spans of a query.
func (p *Plan) Changes(ctx context.Context, query *pb.Page) (*pb.PageResult, error) {
	result := &pb.PageResult{At: p.At()}
	stretches := p.stretches(keys.Common(query.Spans, p.Spans))
	var page *pb.Page
	for ; len(stretches) > 0; stretches = stretches[1:] {
		page = p.ask(stretches[0], query.GetPlan())
		if q := page.GetPlan(); !q.ConflictsOnly || len(q.Exceptions[0].Transactions) > 0 {
			break
		}
	}
	if len(stretches) == 0 {
		return result, nil
	}
	page.Limit, page.GetPlan().Summary, page.GetPlan().Writes = query.Limit, false, nil
	err := p.env.Router.Each(ctx, stretches[0], 1, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) (err error) {
		if result, err = p.page(ctx, spans, p.At(), page); err != nil {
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

// Transactions returns a page of the transactions that are kept, discarded or cut, and whether more follow.
func (p *Plan) Transactions(ctx context.Context, q *pb.TransactionsQuery) (page []*pb.Transaction, more bool, err error) {
	rest := p.inOrder()
	rest = rest[min(q.GetSkip(), uint64(len(rest))):]
	for n := min(uint64(len(rest)), cmp.Or(q.GetLimit(), p.env.ListingLength), p.env.ListingLength); n > 0; n /= 2 {
		if page, err = p.withWrites(ctx, rest[:n]); !errors.Is(err, errEnough) {
			return page, len(page) < len(rest), err
		}
	}
	return nil, false, nil
}

func (p *Plan) inOrder() []uint32 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listed == nil && p.Rule.Selective() {
		p.listed = slices.SortedFunc(p.kept.or(p.cut).all(), func(a, b uint32) int {
			x, y := p.nodes.at(a), p.nodes.at(b)
			return cmp.Or(cmp.Compare(x.at, y.at), cmp.Compare(x.txn, y.txn))
		})
	}
	return p.listed
}

// withWrites lists the first few of some transactions, or fails with errEnough if they are too large together.
func (p *Plan) withWrites(ctx context.Context, nodes []uint32) ([]*pb.Transaction, error) {
	page, byTxn, txns := make([]*pb.Transaction, len(nodes)), map[uint64][]*pb.ListedWrite{}, make([]uint64, len(nodes))
	for i, n := range nodes {
		txns[i] = p.nodes.at(n).txn &^ chain.Returning
	}
	size, first, last, list := 0, p.nodes.at(nodes[0]).at, p.nodes.at(nodes[len(nodes)-1]).at, chain.List(slices.Clone(txns))
	take := func(result *pb.PageResult) error {
		if result.FirstWrite != 0 {
			last = min(last, result.FirstWrite-1)
		}
		for _, w := range result.Writes {
			byTxn[w.Transaction], size = append(byTxn[w.Transaction], w), size+w.SizeVT()
		}
		if size > p.env.ListingBytes && len(nodes) > 1 {
			return errEnough
		}
		return nil
	}
	var marks []uint64
	for _, l := range p.ledgers.kept {
		marks = append(marks, l.marks...)
	}
	err := p.askAll(ctx, p.stretches(p.Spans), &pb.PlanQuery{Writes: &pb.WritesQuery{Transactions: list, First: first, Last: last, Marked: chain.List(marks)}}, take)
	if err == nil && len(p.Leave) > 0 && p.Rule.GetUndoes() == 0 {
		err = p.askAll(ctx, [][]*pb.Span{p.Leave}, &pb.PlanQuery{Writes: &pb.WritesQuery{Transactions: list, First: first, Last: last, Left: true}}, take)
	}
	for i, n := range nodes {
		if p.nodes.at(n).at > last {
			return page[:i], err
		}
		page[i] = &pb.Transaction{At: p.nodes.at(n).at, Writes: inKeyOrder(byTxn[txns[i]])}
		if p.cut.has(n) {
			page[i].Fate = pb.Transaction_CUT
		} else if p.discards() {
			page[i].Fate = pb.Transaction_DISCARDED
		}
	}
	return page, err
}

// inKeyOrder sorts a transaction's writes, and joins the pieces in which pages have left a span delete.
func inKeyOrder(writes []*pb.ListedWrite) (sorted []*pb.ListedWrite) {
	slices.SortFunc(writes, func(a, b *pb.ListedWrite) int {
		if order := bytes.Compare(a.Key, b.Key); order != 0 || a.Span == b.Span {
			return order
		} else if a.Span {
			return -1
		}
		return 1
	})
	var span *pb.ListedWrite
	for _, w := range writes {
		if w.Span && span != nil && span.On == w.On && bytes.Equal(span.End, w.Key) {
			span.End = w.End
			continue
		}
		if sorted = append(sorted, w); w.Span {
			span = w
		}
	}
	return sorted
}
