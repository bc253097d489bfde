package check

import (
	"slices"

	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// checkNumbers wants a transaction called invalid only if a key that it counts with held no number during the call.
func (t *trial) checkNumbers() {
	writers := map[record.Row]*record.Op{}
	for _, c := range t.commits {
		for k, v := range c.versions {
			writers[record.Row{Key: k, Version: v}] = c.op
		}
	}
	for _, op := range t.round.Ops {
		if op.Outcome != record.Invalid {
			continue
		}
		excused := false
		for _, k := range op.Counted() {
			for _, v := range slices.Backward(t.ledger[k]) {
				writer := writers[record.Row{Key: k, Version: v}]
				_, ok := v.Number()
				if excused = excused || !ok && (writer == nil || writer.Call < op.Return); writer == nil || writer.Outcome == record.OK && writer.Return < op.Call {
					break
				}
			}
		}
		if t.Tally["transactions refused for want of a number"]++; !excused {
			t.violate(Groundless, op, firstKey(op), "its keys held numbers throughout: %s", op.Error)
		}
	}
}

func (t *trial) userOf(op *record.Op) string {
	if op.User == "" {
		return t.round.Admin
	}
	return op.User
}

// chooses reports whether a freeze is against any of a transaction's writes.
func (t *trial) chooses(freeze, txn *record.Op, writes []record.Write) bool {
	return slices.ContainsFunc(writes, func(w record.Write) bool {
		return slices.ContainsFunc(freeze.Spans, func(s record.Span) bool { return s.From < w.Span.To && w.Span.From < s.To })
	}) && freeze.Filter.Chooses(&eager.Txn{Tag: txn.Tag, User: t.userOf(txn)})
}

// checkFreezes wants no chosen write to commit under a freeze, and no other to be refused.
func (t *trial) checkFreezes() {
	var fresh []*record.Op
	for _, op := range t.round.Ops {
		if op.Kind == record.Freeze && (op.Outcome == record.OK || op.Outcome == record.Unknown) {
			fresh = append(fresh, op)
		}
	}
	freezes := slices.Concat(t.freezes, fresh)
	t.freezes = fresh
	for _, op := range t.round.Ops {
		if op.Outcome != record.Frozen {
			continue
		}
		if t.Tally["writes refused by a freeze"]++; !slices.ContainsFunc(freezes, func(f *record.Op) bool {
			return f.Call < op.Return && (f.Release.Return == 0 || f.Release.Return > op.Call) && t.chooses(f, op, slices.Concat(op.Then, op.Else))
		}) {
			t.violate(Groundless, op, firstKey(op), "no freeze was against it: %s", op.Error)
		}
	}
	for _, f := range freezes {
		for _, c := range t.commits {
			op := c.op
			// A commit came before the release if its client was told by then, or if a read had already closed its time.
			held := f.Release.Call == 0 || op.Outcome == record.OK && op.Return < f.Release.Call || c.at <= f.ReadAt
			if f.Outcome == record.OK && held && c.at < f.Expires && (c.at > f.At || op.Call > f.Return) && t.chooses(f, op, op.Branch(c.succeeded)) {
				t.violate(FrozenWrite, op, firstKey(op), "it committed at %d, under freeze %d, which held from %d to %d", c.at, f.ID, f.At, f.Expires)
			}
		}
	}
}
