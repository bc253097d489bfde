package repair

import (
	"context"
	"math"
	"slices"
	"unsafe"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A balance may have thousands of bad adds. They give the graph no edge, so the first reading sends only their sum (chain.Fold),
// and none of their transactions becomes a node. What the key ends up with then depends on two things that are known later:
//
//   - Some of the transactions turn out to be exceptions, because of other keys. fetchAdds asks for their amounts.
//   - A put, a deletion or a huge add comes on top, which does build on the adds. unfold then reads the chain again, whole.

// folded is the part of a ledger that lies beneath its steps.
type folded struct {
	chain.Fold
	// excepted has the adds of the transactions that are exceptions, or have ever been.
	excepted []step
	// spoiled says that the ledger is to be unfolded.
	spoiled bool
}

const foldedBytes = int64(unsafe.Sizeof(folded{}))

// folds is what ledgers know of all the folded ones.
type folds struct {
	// foldedSpans has, for each page with any, the stretch from the first to the last.
	foldedSpans []*pb.Span
	spoiled     []*ledger
	// fetchedAdds has the nodes whose adds are in the ledgers.
	fetchedAdds bitset
}

// replayFolded is replay for what is folded.
func (p *Plan) replayFolded(l *ledger, exceptions bitset) (v chain.Value, switched bool) {
	f := l.fold.Fold
	for _, s := range l.fold.excepted {
		if !exceptions.has(s.node) {
			continue
		}
		// An exception stays as it is, unless dependents are discarded: then it is one that is switched off.
		if f.Switch(s.role.Ends(true), s.number, s.recent); s.role == chain.Returns && p.Rule.GetUndoes() == 0 {
			f.Switched++
		} else {
			f.Switched--
		}
	}
	return f.Over(l.base), f.Switched > 0
}

// noteFolds follows the taking of a page.
func (ls *ledgers) noteFolds(page *chain.Page) {
	var span *pb.Span
	for i := range page.Chains {
		if head := &page.Chains[i]; head.Form&chain.Folded != 0 {
			if span == nil {
				span = &pb.Span{Start: slices.Clone(head.Key)}
				ls.foldedSpans, ls.bytes = append(ls.foldedSpans, span), ls.bytes+partBytes
			}
			span.End = append(append(span.End[:0], head.Key...), 0)
		}
	}
}

// unfold reads again the folded keys whose later writes build on their adds. Only the chains are new: the writes have been counted.
func (p *Plan) unfold(ctx context.Context) error {
	spoiled := p.spoiled
	p.spoiled = nil
	return p.parallel(ctx, len(spoiled), p.env.readers(), func(ctx context.Context, i int) error {
		key := spoiled[i].key
		r := p.read[slices.IndexFunc(p.read, func(r Reading) bool { return keys.Has(r.Spans, key) })]
		q := &pb.ChainsQuery{To: p.To, Rule: p.outward.narrow(p.Rule), Since: p.firstRead}
		return p.readFolded(ctx, Reading{[]*pb.Span{keys.Point(key)}, r.At}, q, func(page *chain.Page) error { return p.takeChains(new(part), q, page) })
	})
}

// followExceptions notes the whereabouts of the exceptions, and gives the folded ledgers their adds. If the new ones are few,
// every range is asked for all their adds meanwhile. Otherwise each is asked afterwards, and only for its own.
func (p *Plan) followExceptions(ctx context.Context) error {
	const fewShare = 8
	var fresh bitset
	summaryFollows := p.SummaryFollows && p.summary != nil
	p.SummaryFollows = false
	if len(p.foldedSpans) > 0 {
		fresh = p.exceptions.without(p.fetchedAdds)
		p.fetchedAdds, p.foldedSpans = fresh.xor(p.fetchedAdds), keys.Normalize(p.foldedSpans)
	}
	spans := keys.Common(p.Spans, p.foldedSpans)
	if n := fresh.count(); n > 0 && n <= uint64(1+p.env.LookUps/fewShare) {
		defer Lap(ctx, "look-up")
		return p.parallel(ctx, 2, 2, func(ctx context.Context, i int) error {
			if i == 0 {
				return p.note(ctx, p.exceptions)
			}
			return p.fetchAdds(ctx, spans, slices.Collect(fresh.all()), fresh)
		})
	}
	err := p.note(ctx, p.exceptions)
	if Lap(ctx, "look-up"); err != nil || fresh.count() == 0 {
		return err
	}
	defer Lap(ctx, "adds")
	return p.parallel(ctx, 2, 2, func(ctx context.Context, i int) (err error) {
		if i == 1 {
			if summaryFollows {
				p.summarized, err = summarize(ctx, p)
			}
			return err
		}
		where := p.nodesOf(p.parts, allWrites, fresh)
		defer where.free()
		stretches := where.stretches(spans, math.MaxInt)
		return p.parallel(ctx, len(stretches), p.env.stagers(), func(ctx context.Context, i int) error {
			return p.fetchAdds(ctx, stretches[i], where.within(keys.Hull(stretches[i])), fresh)
		})
	})
}

// fetchAdds asks some spans for the adds at the timestamps of some nodes, and takes those of the fresh ones.
func (p *Plan) fetchAdds(ctx context.Context, spans []*pb.Span, nodes []uint32, fresh bitset) error {
	var times []int64
	for _, n := range nodes {
		if at := p.node(n).at; at <= p.firstRead { // a later add is one of the steps
			times = append(times, at)
		}
	}
	if slices.Sort(times); len(times) == 0 {
		return nil
	}
	q := &pb.ChainsQuery{To: p.To, Rule: p.outward.narrow(p.Rule), OpenAdds: true, SliceAfter: times[0] - 1, SliceUpTo: times[len(times)-1], SliceTimes: chain.PackTimes(times)}
	return p.readFolded(ctx, Reading{spans, p.firstRead}, q, func(page *chain.Page) error {
		p.takeAdds(page, fresh)
		return nil
	})
}

func (p *Plan) takeAdds(page *chain.Page, nodes bitset) {
	first := 0
	for _, head := range page.Chains {
		l := p.byKey[string(head.Key)]
		for _, w := range page.Writes[first:head.End] {
			if n, _ := p.find(transaction{w.Txn, w.At}); l != nil && l.fold != nil && nodes.has(n) {
				l.fold.excepted = append(l.fold.excepted, step{at: w.At, number: w.Number, node: n, kind: w.Kind, role: w.Role, recent: w.At > p.To})
				p.ledgers.bytes += int64(2 * stepBytes)
			}
		}
		first = head.End
	}
}

// readFolded passes take the chains of a query, one page at a time.
func (p *Plan) readFolded(ctx context.Context, r Reading, q *pb.ChainsQuery, take func(*chain.Page) error) error {
	return pass{
		Plan: p, at: r.At,
		query: func(_ []*pb.Span, last *pb.PageResult) *pb.Page {
			query := q.CloneVT()
			query.Skip, query.Abridged = last.GetCount(), p.abridged
			return &pb.Page{Query: &pb.Page_Chains{Chains: query}}
		},
		take: func(_ *pb.Span, page *pb.PageResult) error {
			var chains chain.Page
			if err := chains.Unpack(page.Chains, p.To); err != nil {
				return err
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			return take(&chains)
		},
	}.all(ctx, r.Spans)
}
