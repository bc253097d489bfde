package traffic

import (
	"context"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// door is a protocol through which keys are read and written. Each method sends an operation and
// fills in its answer. Errors are of the client package's kinds.
type door interface {
	// read takes a Get, a Scan or a Count.
	read(ctx context.Context, op *record.Op) error
	txn(ctx context.Context, op *record.Op) error
	Close() error
}

// native is the Go client. It is a door, and does all that other doors cannot.
type native struct {
	*client.Client
	space Space
}

func timestamp(t record.Timestamp) client.Timestamp {
	if t == record.AsOfNow {
		return client.AsOfNow
	}
	return client.Timestamp(t)
}

func version(v client.Version) record.Version { return record.VersionOf(ask.Version(v)) }

func rowVersion(r client.Row) record.Version {
	return version(client.Version{Exists: true, Value: r.Value, At: r.At, Tag: r.Tag})
}

func (n native) row(r client.Row) record.Row {
	return record.Row{Key: n.space.number(r.Key), Version: rowVersion(r)}
}

func (n native) keys(spans []record.Span) [][]byte {
	return convert(spans, func(s record.Span) []byte { return n.space.key(s.From) })
}

func (n native) read(ctx context.Context, op *record.Op) error {
	switch op.Kind {
	case record.Get:
		return n.get(ctx, op)
	case record.Count:
		count, at, err := n.Count(ctx, n.space.spans(op.Spans...), timestamp(op.AsOf))
		op.Count, op.At = int(count), record.Timestamp(at)
		return err
	}
	scan := n.Scan(ctx, n.space.spans(op.Spans...), client.ScanOptions{At: timestamp(op.AsOf), Limit: op.Limit, Reverse: op.Reverse, Replica: op.Replica})
	rows, err := scan.Collect()
	op.Rows, op.At = convert(rows, n.row), record.Timestamp(scan.At())
	return err
}

func (n native) get(ctx context.Context, op *record.Op) error {
	keys := n.keys(op.Spans)
	if len(keys) == 1 && op.AsOf == record.Current && op.ID%2 == 0 {
		v, err := n.Get(ctx, keys[0])
		op.Rows = []record.Row{{Key: op.Spans[0].From, Version: version(v)}}
		if errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	}
	versions, at, err := n.GetMany(ctx, keys, timestamp(op.AsOf))
	for i, v := range versions {
		op.Rows = append(op.Rows, record.Row{Key: op.Spans[i].From, Version: version(v)})
	}
	op.At = record.Timestamp(at)
	return err
}

func (n native) condition(c record.Condition) client.Condition {
	switch key := n.space.key(c.Span.From); c.Test {
	case record.Exists:
		return client.Exists(key)
	case record.Absent:
		return client.Absent(key)
	case record.ValueIs:
		return client.ValueIs(key, []byte(c.Value))
	case record.WrittenAt:
		return client.WrittenAt(key, timestamp(c.At))
	case record.AtLeast:
		return client.AtLeast(key, c.Number)
	case record.AtMost:
		return client.AtMost(key, c.Number)
	default:
		return client.Unchanged(n.space.span(c.Span), timestamp(c.At))
	}
}

func (n native) branch(op *record.Op, succeeded bool) []client.Write {
	writes := convert(op.Branch(succeeded), func(w record.Write) client.Write {
		switch key := n.space.key(w.Span.From); w.Action {
		case record.Put:
			return client.Put(key, []byte(w.Value))
		case record.Delete:
			return client.Delete(key)
		case record.Add:
			return client.Add(key, w.Amount)
		default:
			return client.DeleteSpan(n.space.span(w.Span))
		}
	})
	if op.Receipt && len(writes) > 0 {
		writes = append(writes, client.Put(n.space.receipt(op.ID), []byte(record.Mark(op.ID, succeeded))))
	}
	return writes
}

func (n native) txn(ctx context.Context, op *record.Op) error {
	if op.Batch {
		at, err := n.WithTag(op.Tag).Batch(ctx, n.branch(op, true))
		op.Succeeded, op.At, op.ReadAt = err == nil, record.Timestamp(at), record.Timestamp(at-1)
		return err
	}
	result, err := n.Txn(ctx, client.Txn{
		If: convert(op.If, n.condition), Then: n.branch(op, true), Else: n.branch(op, false), Reads: n.space.spans(op.Spans...), Tag: op.Tag,
	})
	if err != nil && !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	op.Succeeded, op.At, op.ReadAt = result.Succeeded, record.Timestamp(result.At), record.Timestamp(result.ReadAt)
	if op.Sums = result.Sums; result.Reads != nil {
		rows, err := result.Reads.Collect()
		if op.Rows = convert(rows, n.row); err != nil {
			op.Spans = nil // the transaction stands, and its reads are not known
		}
	}
	return nil
}

// errDeclined is what an update's function returns when it will not write.
var errDeclined = errors.New("declined")

// update makes a Txn's writes through the read-modify-write helper, and records what the last run of
// the function was shown as its conditions. For a Get the function declines, and that is the answer.
func (n native) update(ctx context.Context, op *record.Op) error {
	spans := slices.Concat(op.Spans, convert(op.Then, func(w record.Write) record.Span { return w.Span }))
	var seen []record.Row
	at, err := n.WithTag(op.Tag).Update(ctx, n.keys(spans), func(current []client.Version) ([]client.Write, error) {
		op.Runs, op.Pending, seen = op.Runs+1, false, nil
		for i, v := range current {
			row := record.Row{Key: spans[i].From}
			if v.Exists { // of a key that is absent, only that is promised
				row.Version = version(v)
			}
			op.Pending, seen = op.Pending || v.Pending, append(seen, row)
		}
		if op.Kind == record.Get {
			return nil, errDeclined
		}
		return n.branch(op, true), nil
	})
	if errors.Is(err, errDeclined) {
		op.Rows = seen
		return nil
	}
	for _, row := range seen {
		op.If = append(op.If, stillIs(row.Key, row.Version, record.WrittenAt), stillIs(row.Key, row.Version, record.ValueIs))
	}
	op.Succeeded, op.At, op.ReadAt = err == nil, record.Timestamp(at), record.Timestamp(at-1)
	return err
}

func (n native) history(ctx context.Context, op *record.Op) error {
	k := op.Spans[0].From
	history := n.History(ctx, n.space.key(k), client.HistoryOptions{At: timestamp(op.AsOf), Limit: op.Limit})
	versions, err := history.Collect()
	op.Rows = convert(versions, func(v client.Version) record.Row { return record.Row{Key: k, Version: version(v)} })
	op.At = record.Timestamp(history.At())
	return err
}

func (n native) changes(op *record.Op, listing *client.Listing[client.Change]) error {
	changes, err := listing.Collect()
	op.Changes = convert(changes, func(c client.Change) record.Change {
		return record.Change{Key: n.space.number(c.Key), Before: version(c.Before), After: version(c.After)}
	})
	op.At = record.Timestamp(listing.At())
	return err
}

func (n native) diff(ctx context.Context, op *record.Op) error {
	return n.changes(op, n.Diff(ctx, n.space.spans(op.Spans...), client.DiffOptions{From: timestamp(op.Since), To: timestamp(op.AsOf)}))
}

func (n native) activity(ctx context.Context, op *record.Op) error {
	chart, err := n.Activity(ctx, n.space.spans(op.Spans...), client.ActivityOptions{From: timestamp(op.Since), To: timestamp(op.AsOf)})
	op.At, op.Tags = record.Timestamp(chart.To), map[string]record.Tally{}
	for _, line := range chart.Tags {
		op.Tags[line.Tag] = record.Tally{Count: int(line.Total), First: record.Timestamp(line.FirstWrite), Last: record.Timestamp(line.LastWrite)}
	}
	return err
}

func (n native) now(ctx context.Context, op *record.Op) error {
	at, err := n.Now(ctx)
	op.At = record.Timestamp(at)
	return err
}

func (n native) expired(ctx context.Context, op *record.Op) (err error) {
	if op.At = op.AsOf; op.Replica == 0 {
		_, _, err = n.GetMany(ctx, [][]byte{n.space.unpinned(op.ID)}, timestamp(op.AsOf))
	} else {
		_, err = n.Scan(ctx, []client.Span{client.Key(n.space.unpinned(op.ID))}, client.ScanOptions{At: timestamp(op.AsOf), Replica: op.Replica}).Collect()
	}
	return err
}

// outcomeOf is outcome with the errors that only some calls may get. The checker wants a reason for each.
func outcomeOf(op *record.Op, err error) record.Outcome {
	switch {
	case errors.Is(err, client.ErrInvalid) && len(op.Counted()) > 0:
		return record.Invalid
	case errors.Is(err, client.ErrNotFound) && (op.Kind == record.Rewind || op.Kind == record.Plan && op.Job == 0):
		return record.NotFound
	}
	return outcome(err)
}

// outcome says what an error promises.
func outcome(err error) record.Outcome {
	switch {
	case err == nil:
		return record.OK
	case errors.Is(err, client.ErrUnknownOutcome):
		return record.Unknown
	case errors.Is(err, client.ErrTooOld):
		return record.TooOld
	case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrUnauthenticated):
		return record.Denied
	case errors.Is(err, client.ErrFrozen):
		return record.Frozen
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrRewindCancelled), errors.Is(err, client.ErrRewindFailed):
		return record.Failed
	}
	return record.Unexpected
}
