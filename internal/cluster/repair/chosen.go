package repair

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A filter may name a list of transactions, which is too long for a fence or a marker. So ahead of the fence each range
// logs the listed ids that wrote there, beside its exceptions. The plan knows which from the fingerprints in its parts.

// listShares divides a list among the ranges. The zero value has nothing for any.
type listShares struct {
	ids keys.TransactionSet
	// prints has those of the parts that the ranges have yet to be told of.
	prints *atlas[uint32]
	spans  []*pb.Span
}

func (p *Plan) untoldShares(ctx context.Context) (s listShares, err error) {
	list, parts := p.Rule.GetFilter().GetList(), p.parts[p.toldParts:]
	if list == nil || len(parts) == 0 {
		return s, nil
	}
	all := make([]sifted[uint32], len(parts))
	for i, part := range parts {
		all[i], s.spans = sifted[uint32]{part.span, part.prints}, append(s.spans, part.span)
	}
	s.prints = newAtlas(all)
	s.ids, err = p.env.LoadList(ctx, list)
	return s, err
}

// pieces returns the share of the range that has some keys.
func (s listShares) pieces(span *pb.Span, pieceBytes int) (pieces []*pb.Exceptions) {
	if s.prints == nil {
		return nil
	}
	prints := s.prints.within(span)
	for i := range prints {
		prints[i] &= allWrites
	}
	slices.Sort(prints)
	var share keys.TransactionSet
	// A fingerprint is the top of a hash, so these come in the list's order.
	for _, print := range slices.Compact(prints) {
		for i := s.ids.Search(chain.LowestWith(print)); i < s.ids.Len() && chain.Fingerprint(s.ids.Hash(i)) == print; i++ {
			share = append(share, s.ids.Slice(i, i+1)...)
		}
	}
	for ids := range slices.Chunk(share, pieceBytes-pieceBytes%keys.TransactionBytes) {
		pieces = append(pieces, &pb.Exceptions{Chosen: ids})
	}
	return pieces
}
