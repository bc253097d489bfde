package query

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// withPieces runs a search of the page's keys, which must end the page. It then adds the pieces, as far as the page went, of
// the span deletes that the query asks for and that pass a test. The test must make each one's write name its transaction.
func (p *page) withPieces(q *pb.ChainsQuery, wanted func(mvcc.SpanDelete) bool, search func() error) (err error) {
	defer func() {
		if pb.Is(err, pb.Code_LIMIT) { // it may name a key beyond the rewind's spans, which the user has no right to see
			err = pb.Errorf(pb.Code_LIMIT, "a search for the rest of the transactions has met more writes of one key, or more of their span deletes, "+
				"than a node of this size can hold: give the nodes more memory, or use a rewind without a filter")
		}
	}()
	if q.LastSpanDelete == 0 {
		return search()
	}
	held, err := p.reader.FirstSpanDeletes(p.request.Spans, max(q.To, q.FirstSpanDelete-1), p.request.At, func(d mvcc.SpanDelete) bool {
		w := &d.Writes[0]
		return w.SpanSum != 0 && q.FirstSpanDelete <= w.At && w.At <= q.LastSpanDelete && chain.Sieve(q.SpanDeleteSieve).Passes(w.At) && wanted(d)
	}, p.spanLimits(q))
	if err != nil {
		return err
	}
	if p.end, p.result.FirstWrite = held.End, held.Next; q.SpanDeletesFrom != 0 {
		p.endAt(nil)
	} else if err := search(); err != nil {
		return err
	}
	for _, d := range held.Found {
		if p.covered(d.Hull.Start) {
			p.result.Chains = chain.AppendPiece(p.result.Chains, d.Hull, d.Sum(&pb.Span{End: p.result.Resume}), d.Writes[0], q.To)
		}
	}
	return nil
}

// countPieces makes the page a census of the oldest span deletes, for a plain rewind. That is the way out when they are too
// many for any other, so it holds none of them, and it reads them once for all keys.
func (c *chainsPage) countPieces() (err error) {
	const pieceBytes = 24
	if c.expired() {
		return nil
	}
	// Rewinds may have cut one into many parts, which are counted as one.
	q, piece := c.query, make([]chain.Write, 1)
	c.result.FirstWrite, err = c.reader.OldestSpanDeletes(c.request.Spans, max(q.To, q.Since), c.request.At, keyPages*c.Bytes/(2*pieceBytes)+1, func(d mvcc.SpanDelete) error {
		d.Assign(q.To, q.Rule)
		w, last := &d.Writes[0], &piece[0]
		if w.SpanSum == 0 {
			return nil
		}
		if w.At != last.At || w.Txn != last.Txn {
			c.count(piece)
			*last = *w
			last.Role, last.Number = chain.StaysOff, 0
		}
		if last.Number += int64(d.Sum(keys.All())); w.Role == chain.Goes && !q.Tally {
			last.Role = chain.Goes
		}
		return nil
	})
	c.count(piece)
	return err
}
