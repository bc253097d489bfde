package query

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// switched packs, for the planner of an undo, the earlier writes that rewinds have switched since the query's To.
// A page that ends within a key gives in its count how many of them it has passed, which is the next page's skip.
func (p *page) switched(q *pb.ChainsQuery) error {
	if !p.reader.Rewound(q.To) {
		return nil
	}
	return p.withPieces(q, func(d mvcc.SpanDelete) bool { return len(d.SwitchedSince(q.To)) > 0 }, func() error { return p.switchedKeys(q.To, q.Skip) })
}

func (p *page) switchedKeys(since int64, skip uint64) error {
	if p.reader.NoRewind(p.request.Spans, since, p.request.At) {
		p.endAt(nil)
		return nil
	}
	return p.each(mvcc.Walk{After: since}, func(c *mvcc.Cursor) bool {
		if len(p.result.Chains) >= p.Bytes {
			return false
		}
		writes := c.Abridged(since, p.request.At, mvcc.Need{Switched: true}).SwitchedSince(since)
		first := int(min(skip, uint64(len(writes))))
		end := min(len(writes), first+p.Bytes)
		if skip = 0; first < end {
			p.result.Chains = chain.Append(p.result.Chains, 0, c.Key(), chain.Value{}, writes[first:end], since)
		}
		if end < len(writes) {
			p.result.Count = uint64(end)
		}
		return end == len(writes)
	})
}
