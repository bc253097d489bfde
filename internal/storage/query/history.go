package query

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// itemBytes is what an item of a result costs besides its own bytes. Counting it bounds the number
// of messages in a page.
const itemBytes = 32

func versionBytes(v *pb.Version) int { return itemBytes + len(v.Tag) + len(v.Value) }

func (p *page) history(q *pb.HistoryQuery) error {
	if len(p.request.Spans) != 1 {
		return pb.Errorf(pb.Code_INVALID, "a history is of one key")
	}
	earliest := max(q.GetEarliest(), p.reader.Threshold())
	p.result.Earliest = earliest
	var writes []chain.Write
	return p.reader.Visit(p.request.Spans[0].GetStart(), func(h *mvcc.History) {
		for v := h.AsOf(p.request.At); ; v = h.Before(v) {
			version := h.Copy(v)
			if version.At == 0 {
				return
			}
			if p.full() {
				p.result.More = true
				return
			}
			if writes = h.AppendWrites(writes[:0], v); q.GetTransactions() && len(writes) == 1 && chain.Chooses(nil, writes[0].By, v.At) {
				version.Transaction = writes[0].Txn
			}
			p.result.Versions = append(p.result.Versions, version)
			p.result.Count++
			p.size += versionBytes(version)
			if v.At <= earliest {
				return
			}
		}
	})
}
