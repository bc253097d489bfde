package traffic

import (
	"time"

	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// useQueue makes one call to the queue. Most of its keys are deleted at any time, in runs that are long enough for scans to skip.
func (w *worker) useQueue() {
	queue := w.Space.queue()
	group := record.GroupSpan(queue.From.Group() + w.rand.IntN(queueGroups))
	switch n := w.rand.IntN(100); {
	case n < 6:
		op := w.newTxn(group)
		op.Then = w.puts(op, true, w.someKeys(group, record.GroupSize))
		w.call(op, w.door.txn)
	case n < 40:
		op := w.newMarkedTxn(group)
		op.Then = []record.Write{{Action: record.DeleteSpan, Span: group}}
		w.call(op, w.door.txn)
	case n < 99:
		w.readQueue(queue)
	default:
		op := w.newOp(record.Rewind, queue)
		if op.Since = w.past(op); w.oneIn(2) {
			op.Filter, op.Dependents = w.someFilter(), eager.Cut
		}
		w.rewind(op)
	}
}

func (w *worker) readQueue(span record.Span) {
	if w.oneIn(4) {
		span = w.within(span)
	}
	op := w.newOp(record.Scan, span)
	switch w.rand.IntN(8) {
	case 0:
		op.Kind, op.Since = record.Diff, w.past(op)
		op.AsOf = max(op.Since, w.ago(w.upTo(time.Second)).at)
		w.call(op, w.native.diff)
	case 1:
		op.Kind, op.AsOf = record.Count, w.past(op)
		w.call(op, w.native.read)
	case 2, 3:
		op.AsOf, op.Replica, op.Reverse = w.past(op), w.rand.IntN(4), w.oneIn(3)
		w.call(op, w.native.read)
	default:
		op.Limit, op.Reverse = w.rand.IntN(3), w.oneIn(3)
		w.call(op, w.door.read)
	}
}
