package query

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// receipts answers a VersionsQuery for the receipts of idempotency keys. A busy account can be the anchor of millions, so a page may end inside one key.
func (p *page) receipts(q *pb.VersionsQuery) error {
	out, after, from, visited := new(pb.VersionsResult), q.From, q.FromReceipt, 0
	if q.Unchanged {
		after = 0
	}
	for _, span := range p.request.Spans {
		err := p.reader.EachReceiptBetween(span, from, after, p.request.At, func(r *pb.KeyReceipt) bool {
			if visited++; p.size >= p.Bytes || visited > p.Work {
				out.UnfinishedReceipt = r.CloneVT()
			} else if after < r.At && r.At <= p.request.At {
				out.Receipts, p.size = append(out.Receipts, r.CloneVT()), p.size+itemBytes+len(r.Anchor)+2*keys.HashBytes
			}
			return out.UnfinishedReceipt == nil
		})
		if from = nil; err != nil {
			return err
		}
		if out.UnfinishedReceipt != nil {
			p.endAt(keys.Next(out.UnfinishedReceipt.Anchor))
			break
		}
	}
	p.result.Count, p.result.KeyVersions = uint64(len(out.Receipts)), out
	return nil
}
