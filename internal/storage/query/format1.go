package query

import (
	"bytes"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// format1 answers what a planner must ask before it relies on writes of disk format 1.
func (p *page) format1(q *pb.PlanQuery) error {
	if q.Format1 == pb.PlanQuery_REVIVALS {
		return p.revivals(q)
	}
	return p.deletionsNearby(q.To, q.Format1 == pb.PlanQuery_DELETIONS_BELOW)
}

func (p *page) revivals(q *pb.PlanQuery) error {
	r := &repair{page: p, out: p.newChanges(false), query: q, exceptions: chain.ExceptionsOf(q.Exceptions)}
	var doubt *pb.Error
	err := p.eachWritten(q.To, func(c *mvcc.Cursor) bool {
		if p.full() {
			return false
		}
		writes := r.decide(c)
		if q.Rule.GetUndoes() != 0 {
			var covers bool
			if covers, doubt = writes.Format1Exposure(); covers {
				p.result.Count++
			}
			return doubt == nil
		}
		if q.Rule.GetDependents() != pb.Rule_CUT {
			doubt = writes.Format1Doubt()
		}
		if w := writes.Format1Revival(); w != nil {
			p.list(*w, c.Key(), versionOf(*w))
		}
		return doubt == nil
	}, mvcc.SwitchedBy(q.Rule, q.To, p.request.At))
	if err == nil && doubt != nil {
		return doubt
	}
	return err
}

func (p *page) deletionsNearby(after int64, reverse bool) error {
	if err := p.reader.Readable(after); err != nil {
		return err
	}
	return p.each(mvcc.Walk{Reverse: reverse}, func(c *mvcc.Cursor) bool {
		if p.full() {
			return false
		}
		v, written := c.AsOf(p.request.At), false
		for ; v.At > after; v = c.Before(v) {
			s := c.Load(v)
			if written = written || s.Format1; s.Format1 && !s.Exists && !strings.HasPrefix(s.Tag, pb.RewindTagPrefix) {
				p.list(chain.Write{Txn: chain.TxnOf(v.At, s.Client, s.Sequence)}, c.Key(), &pb.Version{At: v.At})
			}
		}
		if !written && c.Load(v).Exists {
			p.result.Occupied = [][]byte{bytes.Clone(c.Key())}
		}
		return p.result.Occupied == nil
	})
}
