package replica

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A recovery may lose the receipt of an idempotency key, while other ranges keep their part of its transaction. So such a transaction
// also leaves a trace at each key that it writes. One for each range would not do, since ranges split. A trace is stored as a receipt is.
// Nothing reads it, unless a later copy finds no receipt at an anchor that has a gap.

func init() { onAnyLeader[pb.Request_CheckNoTrace]((*Replica).checkNoTrace) }

// traceToCheck returns what the other ranges must be asked before a transaction that has no receipt may run, without spans, or nil.
func (d *dedup) traceToCheck(t *pb.Txn) (check *pb.CheckNoTrace) {
	if len(d.r.gaps) == 0 || t.Idempotency == nil {
		return nil
	}
	trace, anchor := keys.TraceID(t), keys.Anchor(t)
	for _, gap := range d.r.gaps {
		switch {
		case !keys.Contains(gap.Span, anchor) || gap.Until < min(d.r.receiptsFrom(), d.r.thresholds().OfKey(anchor)):
		case check == nil:
			check = &pb.CheckNoTrace{Trace: trace, After: gap.After, Until: gap.Until}
		default:
			check.After, check.Until = min(check.After, gap.After), max(check.Until, gap.Until)
		}
	}
	return check
}

func (r *Replica) checkNoTrace(q *Request, _ int64) (answered bool) {
	c := q.GetCheckNoTrace()
	leavesIt := func(t *pb.Txn) bool { return bytes.Equal(t.Idempotency.GetTrace(), c.Trace) }
	if l := r.lockTable().First(func(l *lock) bool { return l.Stamp < c.Until && slices.ContainsFunc(transactions(l.Lock), leavesIt) }); l != nil {
		return q.awaitLock(l)
	}
	matches := func(found *pb.KeyReceipt) bool {
		return bytes.Equal(found.GetId(), c.Trace) && c.After < found.At && found.At <= c.Until
	}
	bulk := len(c.Spans) > fewKeys || slices.ContainsFunc(c.Spans, func(s *pb.Span) bool { return !keys.IsPoint(s) })
	return r.offload(q, getsUnless(bulk), func(reader *mvcc.Reader) (_ *pb.Response, err error) {
		traced := false
		for i := 0; i < len(c.Spans) && !traced && err == nil; i++ {
			if span := c.Spans[i]; keys.IsPoint(span) {
				var found *pb.KeyReceipt
				found, err = reader.Receipt(span.Start, c.Trace)
				traced = matches(found)
			} else {
				_, err = reader.EachReceipt(span, nil, func(found *pb.KeyReceipt) bool {
					traced = matches(found)
					return !traced
				})
			}
		}
		if traced {
			err = &pb.Error{Code: pb.Code_UNKNOWN_OUTCOME, Settled: true, Message: "a transaction with this idempotency key has applied, and a recovery has lost its receipt and " +
				"perhaps some of its writes, so it was not run again; see `ebb ranges recoveries`"}
		}
		return &pb.Response{}, err
	})
}
