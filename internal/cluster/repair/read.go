package repair

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// ErrStale ends a plan under which another rewind has committed. A new one will do.
var ErrStale = pb.Errorf(pb.Code_CONFLICT, "another rewind changed the same keys meanwhile")

// pass reads a query's pages to the end, from several ranges at once.
type pass struct {
	*Plan
	at int64
	// query returns the query for the spans that are left of a range. last is the page that ended where they start, or nil.
	query func(rest []*pb.Span, last *pb.PageResult) *pb.Page
	// take is given each page once, with the stretch that it covers.
	take func(*pb.Span, *pb.PageResult) error
}

func (s pass) run(ctx context.Context, spans []*pb.Span, last *pb.PageResult) error {
	return s.env.Router.Each(ctx, spans, readers, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
		last := last
		if !bytes.Equal(part[0].Start, spans[0].Start) {
			last = nil
		}
		for rest, begun := part, false; len(rest) > 0; begun = true {
			page, err := s.page(ctx, rest, s.at, s.query(rest, last))
			if begun && pb.Is(err, pb.Code_WRONG_RANGE) {
				return s.run(ctx, rest, last) // Each would start the part again
			}
			if err != nil {
				return err
			}
			covered := &pb.Span{Start: rest[0].Start, End: rest[len(rest)-1].End}
			if rest, last = remainder(rest, page), page; page.More {
				covered.End = page.Resume
			}
			if err := s.take(covered, page); err != nil {
				return err
			}
		}
		return nil
	})
}

// remainder returns what a page of spans leaves unanswered.
func remainder(spans []*pb.Span, page *pb.PageResult) []*pb.Span {
	if !page.More {
		return nil
	}
	return keys.Clip(spans, &pb.Span{Start: page.Resume})
}

// page reads one page of spans that should be in one range. Whoever wants the plan holds its history.
func (p *Plan) page(ctx context.Context, spans []*pb.Span, at int64, query *pb.Page) (*pb.PageResult, error) {
	page := &pb.Page{Spans: spans, At: at, Limit: query.Limit, Query: query.Query}
	resp, err := p.env.do(ctx, &pb.Request{Pinned: true, Op: &pb.Request_Page{Page: page}})
	if err == nil && resp.GetPage() == nil {
		err = pb.Errorf(pb.Code_INTERNAL, "a range answered without a page")
	}
	return resp.GetPage(), err
}

// rangePatience is how long a range may take to answer: several elections.
const rangePatience = 20 * time.Second

func (e *Env) do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	ctx, cancel := e.Runtime.WithTimeout(ctx, rangePatience)
	defer cancel()
	return e.Router.Do(ctx, req)
}

// readChains completes a query and reads it. take is called for one page at a time.
func (p *Plan) readChains(ctx context.Context, r Reading, q *pb.ChainsQuery, take func(*part, *pb.ChainsQuery, *chain.Page) error) error {
	if r.At <= q.Since {
		return nil
	}
	if q.Rule = p.Rule; q.To == 0 {
		q.To = p.To
	}
	p.mu.Lock()
	known := p.sortedLong()
	p.mu.Unlock()
	return pass{
		Plan: p, at: r.At,
		query: func(rest []*pb.Span, last *pb.PageResult) *pb.Page {
			query := &pb.ChainsQuery{To: q.To, Rule: q.Rule, Since: q.Since, Tally: q.Tally, Skip: last.GetCount()}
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
			return p.inTurn(page.Chains, q.To, func(chains *chain.Page) error { return take(&part{span: covered}, q, chains) })
		},
	}.run(ctx, r.Spans, nil)
}

// inTurn unpacks a page and passes it to take, and counts what the plan has grown by. Only take needs the plan to
// itself, and is what limits its speed, so the next page is unpacked meanwhile.
func (p *Plan) inTurn(packed []byte, origin int64, take func(*chain.Page) error) error {
	p.unpacking.Lock()
	p.turn = 1 - p.turn
	page := &p.unpacked[p.turn]
	err := page.Unpack(packed, origin)
	p.mu.Lock()
	if p.unpacking.Unlock(); err == nil {
		err = take(page)
	}
	grown := p.graph.bytes() + p.ledgers.bytes + p.located - p.held
	p.held += grown
	held := p.held
	p.mu.Unlock()
	return cmp.Or(err, p.env.charge(grown, held))
}

// charge counts what a plan has grown by. Only one that is too large by itself is refused for good.
func (e *Env) charge(grown, held int64) error {
	limit := min(e.Memory, maxMemory)
	if e.used.Add(grown) > limit && e.Reclaim != nil {
		e.Reclaim()
	}
	switch {
	case held > limit:
		return pb.Errorf(pb.Code_LIMIT, "the rewind concerns more transactions than fit in the %s that a node has for plans: "+
			"take it in parts, by time or by span, or give the nodes more memory", text.Bytes(uint64(limit)))
	case grown > 0 && e.used.Load() > limit:
		return pb.Errorf(pb.Code_OVERLOADED, "other rewinds and previews are using the %s that the node has for plans", text.Bytes(uint64(limit)))
	}
	return nil
}

// take adds a page of chains to the plan.
func (p *Plan) take(part *part, q *pb.ChainsQuery, page *chain.Page) error {
	builds, concerned, next := p.Rule.Selective() && !q.Tally, false, 0
	p.nodesOfPart = p.nodesOfPart[:0]
	for c := range page.Chains {
		head := &page.Chains[c]
		if head.Form&chain.Stale != 0 {
			return ErrStale
		}
		var l *ledger
		if builds && head.Form&chain.Named != 0 {
			l = p.open(head)
		}
		for ; next < head.End; next++ {
			if next%prefetched == 0 {
				p.prefetch(page.Writes[next:min(next+prefetched, len(page.Writes))])
			}
			w, n := &page.Writes[next], uint32(root)
			if w.HasTxn() {
				n, concerned = p.count(w), true
			}
			if !w.Role.Open() || !builds {
				n = root
			} else if n = p.unit(n, w, head.Key, l != nil); n != root {
				p.nodesOfPart = append(p.nodesOfPart, n)
			}
			if l != nil {
				p.follow(l, w, n, w.At > q.Since, w.At > p.To)
			}
		}
		if l != nil {
			p.close(l)
		}
	}
	if builds && concerned {
		part.nodes = slices.Clone(p.nodesOfPart)
		p.parts, p.located = append(p.parts, part), p.located+int64(4*len(part.nodes)+partBytes)
	}
	return nil
}

const partBytes = 200
