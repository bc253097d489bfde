package repair

import (
	"cmp"
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// ErrStale ends a plan under which another rewind has committed. A new one will do.
var ErrStale = pb.Errorf(pb.Code_CONFLICT, "another rewind changed the same keys meanwhile")

// readChains completes a query and reads it. take is called for the chains of one page at a time.
func (p *Plan) readChains(ctx context.Context, r Reading, q *pb.ChainsQuery, take func(*part, *pb.ChainsQuery, *chain.Page) error) error {
	if r.At <= q.Since {
		return nil
	}
	q.Rule, q.To = cmp.Or(q.Rule, p.Rule), cmp.Or(q.To, p.To)
	if q.Since == 0 && !q.Tally {
		defer p.env.reading.join(p)()
	}
	p.mu.Lock()
	known := p.sortedLong()
	p.mu.Unlock()
	err := pass{
		Plan: p, at: r.At,
		query: func(rest []*pb.Span, last *pb.PageResult) *pb.Page {
			query := &pb.ChainsQuery{To: q.To, Rule: q.Rule, Since: q.Since, Tally: q.Tally, Locate: q.Locate, Summary: q.Summary, Remains: q.Remains, Skip: last.GetCount()}
			query.FirstSpanDelete, query.LastSpanDelete = q.FirstSpanDelete, q.LastSpanDelete
			query.SpanDeleteSieve = q.SpanDeleteSieve
			query.Dates = q.Rule.GetUndoes() != 0 && p.Later != nil
			if q.Since != 0 && !q.Tally {
				for _, l := range within(known, keys.Hull(rest)) {
					query.Known = append(query.Known, l.key)
				}
			}
			return &pb.Page{Query: &pb.Page_Chains{Chains: query}}
		},
		take: func(covered *pb.Span, page *pb.PageResult) error {
			if page.Count > 0 { // it ends within a key
				covered.End = keys.Next(page.Resume)
			}
			if q.Remains && page.Earliest != 0 {
				p.leftGone.Store(true)
			}
			if err := p.judgeUndated(ctx, page); err != nil {
				return err
			}
			return p.takePage(ctx, covered, q, page, take)
		},
	}.all(ctx, r.Spans)
	if err != nil || q.Rule.Selective() || q.Locate {
		return err
	}
	return p.readPieces(ctx, r, q, q.Since)
}

// readPieces adds to a plain rewind's reading of the keys the span deletes that were made after a timestamp. Its pages go by time.
func (p *Plan) readPieces(ctx context.Context, r Reading, q *pb.ChainsQuery, since int64) error {
	query := &pb.ChainsQuery{To: q.To, Rule: q.Rule, Since: since, Tally: q.Tally, Remains: q.Remains, SpanDeletes: true}
	var unfinished []Reading
	err := pass{
		Plan: p, at: r.At,
		query: func([]*pb.Span, *pb.PageResult) *pb.Page { return &pb.Page{Query: &pb.Page_Chains{Chains: query}} },
		take: func(covered *pb.Span, page *pb.PageResult) error {
			if page.Earliest != 0 {
				p.leftGone.Store(true)
			}
			if page.FirstWrite != 0 {
				p.mu.Lock()
				unfinished = append(unfinished, Reading{keys.Clip(r.Spans, covered), page.FirstWrite - 1})
				p.mu.Unlock()
			}
			return p.takePage(ctx, covered, query, page, p.take)
		},
	}.all(ctx, r.Spans)
	if err != nil {
		return err
	}
	return p.parallel(ctx, len(unfinished), readers, func(ctx context.Context, i int) error {
		return p.readPieces(ctx, Reading{unfinished[i].Spans, r.At}, q, unfinished[i].At)
	})
}

// withSpanDeletes makes a search also ask for the span deletes of the plan's transactions.
func (p *Plan) withSpanDeletes(q *pb.ChainsQuery) *pb.ChainsQuery {
	when := p.census.totals().summed
	q.FirstSpanDelete, q.LastSpanDelete, q.SpanDeleteSieve = when.first, when.last, p.census.sieve()
	return q
}

// takePage counts a page's census and unpacks its chains, and only then needs the plan to itself. It counts what the plan has grown by.
func (p *Plan) takePage(ctx context.Context, covered *pb.Span, q *pb.ChainsQuery, page *pb.PageResult, take func(*part, *pb.ChainsQuery, *chain.Page) error) error {
	if page.Census == nil && page.Summary == nil && len(page.Chains) == 0 && len(page.Trends) == 0 {
		return nil
	}
	var chains chain.Page
	prints, err := p.census.take(page.Census, q.To)
	if err = cmp.Or(err, chains.Unpack(page.Chains, q.To)); err != nil {
		return err
	}
	p.mu.Lock()
	if err = take(&part{covered, prints}, q, &chains); q.Summary {
		p.located -= int64(p.summary.Bytes())
		p.summary.AddSummary(page.Summary)
		p.located += int64(p.summary.Bytes())
	}
	p.located += p.trends.take(covered, page.Trends)
	grown := p.census.bytes.Load() + p.graph.bytes() + p.ledgers.bytes + p.located - p.held
	p.held += grown
	held := p.held
	p.mu.Unlock()
	return cmp.Or(err, p.charge(ctx, grown, held))
}

// take adds a page's chains and its part to the plan.
func (p *Plan) take(part *part, q *pb.ChainsQuery, page *chain.Page) error {
	next := 0
	for c := range page.Chains {
		head := &page.Chains[c]
		if head.Form&chain.Stale != 0 {
			return ErrStale
		}
		l := p.open(head)
		if p.cuts {
			chain.Guess(page.Writes[next:head.End])
		}
		for ; next < head.End; next++ {
			if next%prefetched == 0 {
				p.prefetch(page.Writes[next:min(next+prefetched, len(page.Writes))])
			}
			w, n := &page.Writes[next], uint32(root)
			if w.Role.Open() {
				if n = p.unit(w, head.Key); p.cuts {
					part.prints = append(part.prints, chain.Print(p.nodes.at(n).txn, w.Held))
				}
			}
			p.follow(l, w, n, w.At > q.Since, w.At > p.To)
		}
		p.close(l)
	}
	if len(part.prints) == 0 || !p.Rule.Selective() {
		return nil
	}
	if p.located += int64(4*cap(part.prints) + partBytes); q.Tally {
		p.leftParts = append(p.leftParts, part)
	} else {
		p.parts = append(p.parts, part)
	}
	return nil
}
