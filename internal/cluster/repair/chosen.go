package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A filter may name a list of transactions, which is too long for a fence or a marker. So ahead of the fence each range
// logs the listed ids that wrote there, beside its exceptions. The plan tells which from the fingerprints of each part's writes.
// Unless it has kept those, it reads the part's census again, and forgets it once the part has been told.

// unsharedParts returns the parts that have yet to be told their share of the filter's list, if it names one.
func (p *Plan) unsharedParts() []*part {
	if p.Rule.GetFilter().GetList() == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.parts[p.toldParts:]), func(part *part) bool { return part.source == nil })
}

func (p *Plan) stageShares(ctx context.Context, attempt *pb.Stage, parts []*part) error {
	if len(parts) == 0 {
		return nil
	}
	ids, err := p.env.LoadList(ctx, p.Rule.Filter.List)
	if err != nil {
		return err
	}
	largest := slices.MaxFunc(parts, func(a, b *part) int { return cmp.Compare(a.entered, b.entered) }).entered
	width := int(min(1+slicesPerNode*p.env.mostSliceWrites()/max(largest, 1), uint64(p.env.stagers())))
	return p.parallel(ctx, len(parts), width, func(ctx context.Context, i int) error {
		spans := keys.Clip(parts[i].source.Spans, parts[i].span)
		prints, err := p.allPrints(ctx, parts[i], spans)
		if err != nil {
			return err
		}
		share := shareOf(ids, prints)
		return p.env.Router.Each(ctx, spans, p.env.stagers(), func(ctx context.Context, _ *pb.Range, spans []*pb.Span) error {
			var pieces []*pb.Exceptions
			for ids := range slices.Chunk(share, p.env.PieceBytes-p.env.PieceBytes%keys.TransactionBytes) {
				pieces = append(pieces, &pb.Exceptions{Chosen: ids})
			}
			return p.tell(ctx, attempt, keys.Hull(spans), pieces)
		})
	})
}

// allPrints returns the fingerprints of all the writes that count in the spans of a part.
func (p *Plan) allPrints(ctx context.Context, part *part, spans []*pb.Span) (prints []uint32, err error) {
	if part.whole {
		return slices.Collect(part.prints.all()), tablesFailed(p)
	}
	var mu sync.Mutex
	query := &pb.ChainsQuery{To: p.To, Rule: p.outward.narrow(p.Rule), SliceAfter: part.source.since, SliceUpTo: part.source.At}
	err = p.env.readCensus(ctx, Reading{spans, part.source.At}, query, func(_ *pb.Span, page *pb.PageResult) error {
		mu.Lock()
		defer mu.Unlock()
		prints = append(prints, page.Census.GetAlone()...)
		for rest := page.Census.GetWrites(); len(rest) > 0; {
			var w chain.Counted
			if w, rest = chain.CutCounted(rest, p.To); w.At <= 0 {
				return errMalformedCensus
			}
			prints = append(prints, chain.Fingerprint(w.Txn))
		}
		return nil
	})
	return prints, err
}

// shareOf returns those of a list's ids that have one of some fingerprints, which it reorders.
func shareOf(ids keys.TransactionSet, prints []uint32) (share keys.TransactionSet) {
	for i := range prints {
		prints[i] &= allWrites
	}
	slices.Sort(prints)
	// A fingerprint is the top of a hash, so these come in the list's order.
	for _, print := range slices.Compact(prints) {
		for i := ids.Search(chain.LowestWith(print)); i < ids.Len() && chain.Fingerprint(ids.Hash(i)) == print; i++ {
			share = append(share, ids.Slice(i, i+1)...)
		}
	}
	return share
}
