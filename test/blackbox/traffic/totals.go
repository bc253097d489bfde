package traffic

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/harness/crosscheck"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// filterAndTotal has the nodes filter and total what a plain scan or diff has just listed. If they disagree with it,
// or fail in a way that no fault excuses, that operation goes in the record as unexpected, which fails the run.
func (w *worker) filterAndTotal(op *record.Op) {
	if op.Limit != 0 || op.Reverse {
		return
	}
	content := func(v record.Version) eager.Version { return eager.Version{Exists: v.Exists, Value: v.Value} }
	plain := crosscheck.Read{Spans: w.Space.spans(op.Spans...), From: timestamp(op.Since), At: timestamp(op.At)}
	for _, row := range op.Rows {
		plain.Rows = append(plain.Rows, crosscheck.Row{Key: string(w.Space.key(row.Key)), After: content(row.Version)})
	}
	for _, c := range op.Changes {
		plain.Rows = append(plain.Rows, crosscheck.Row{Key: string(w.Space.key(c.Key)), Before: content(c.Before), After: content(c.After)})
	}
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
	defer cancel()
	if err := crosscheck.Check(ctx, w.native.Client, plain, int(op.ID%200)-100); outcome(err) == record.Unexpected {
		op.Outcome, op.Error = record.Unexpected, err.Error()
	}
}
