package query

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// withPieces runs a search of the page's keys, which must end the page. It then adds the pieces, as far as the page went, of
// the span deletes that the query asks for and that pass a test. The test must make each one's write name its transaction.
func (p *page) withPieces(q *pb.ChainsQuery, wanted func(mvcc.SpanDelete) bool, search func() error) (err error) {
	if q.LastSpanDelete == 0 {
		return search()
	}
	var found []mvcc.SpanDelete
	found, p.end, err = p.reader.FirstSpanDeletes(p.request.Spans, max(q.To, q.FirstSpanDelete-1), p.request.At, func(d mvcc.SpanDelete) bool {
		w := &d.Writes[0]
		return w.SpanSum != 0 && q.FirstSpanDelete <= w.At && w.At <= q.LastSpanDelete && wanted(d)
	}, p.reader.SpanLimits(p.Bytes))
	if err != nil {
		return err
	}
	if err := search(); err != nil {
		return err
	}
	for _, d := range found {
		if p.covered(d.Hull.Start) {
			p.result.Chains = chain.AppendPiece(p.result.Chains, d.Hull, d.Sum(&pb.Span{End: p.result.Resume}), d.Writes[0], q.To)
		}
	}
	return nil
}
