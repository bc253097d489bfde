package traffic

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/httpcaller"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// overHTTP is the door of the HTTP API.
type overHTTP struct {
	*httpcaller.Caller
	// native serves the reads that name a replica.
	native native
	space  Space
}

func openHTTP(options client.Options, n native, batches, deadlines bool) overHTTP {
	caller := httpcaller.New(options, batches)
	caller.SendsDeadlines = deadlines
	caller.TryTimeout = time.Second // so that a copy often overtakes a write that waits out a failover
	return overHTTP{caller, n, n.space}
}

func (h overHTTP) row(r result.Row) record.Row {
	return h.native.row(client.Row{Key: httpcaller.Bytes(r.Key.Key, r.KeyBase64), Value: httpcaller.Bytes(r.Value.Value, r.ValueBase64), At: r.At, Tag: r.Tag})
}

func (h overHTTP) read(ctx context.Context, op *record.Op) error {
	asOf := fmt.Sprint(int64(op.AsOf))
	switch op.AsOf {
	case record.Current:
		asOf = ""
	case record.AsOfNow:
		asOf = "now"
	}
	if op.Kind == record.Get {
		return h.get(ctx, op, httpapi.Time(asOf))
	} else if op.Replica != 0 || len(op.Spans) != 1 {
		return h.native.read(ctx, op)
	}
	span := h.space.span(op.Spans[0])
	query := url.Values{"start": {string(span.Start)}, "end": {string(span.End)}}
	if asOf == "" {
		query.Set("linearizable", "true")
	} else {
		query.Set("as_of", asOf)
	}
	if op.Kind == record.Count {
		count, err := httpcaller.Read[result.Count](ctx, h.Caller, "/v1/count?"+query.Encode(), nil)
		op.Count, op.At = int(count.Count), record.Timestamp(count.At)
		return err
	}
	query.Set("reverse", fmt.Sprint(op.Reverse))
	query.Set("limit", fmt.Sprint(max(2, (op.Spans[0].To-op.Spans[0].From)/3))) // so that most scans need their cursors
	rows, at, err := h.Scan(ctx, query, op.Limit)
	op.Rows, op.At = convert(rows, h.row), record.Timestamp(at)
	return err
}

func (h overHTTP) get(ctx context.Context, op *record.Op, asOf httpapi.Time) error {
	keys := convert(op.Spans, func(s record.Span) httpapi.Bytes { return h.space.key(s.From) })
	got, err := httpcaller.Read[struct {
		Versions []result.KeyVersion `json:"versions"`
		AsOf     client.Timestamp    `json:"as_of"`
	}](ctx, h.Caller, "/v1/get", httpapi.GetManyRequest{Keys: keys, AsOf: asOf})
	if err != nil {
		return err
	}
	for i, v := range got.Versions {
		read := client.Version{Exists: v.Exists, Value: httpcaller.Bytes(v.Value.Value, v.ValueBase64), At: v.At, Tag: v.Tag, User: v.User}
		if read.Added = v.Amount != nil; read.Added {
			read.Amount = int64(*v.Amount)
		}
		op.Rows = append(op.Rows, record.Row{Key: op.Spans[i].From, Version: version(read)})
	}
	op.At = record.Timestamp(got.AsOf)
	return nil
}

func (h overHTTP) span(s record.Span) httpapi.SpanChoice {
	span := h.space.span(s)
	return httpapi.SpanChoice{Start: span.Start, End: span.End}
}

func (h overHTTP) condition(c record.Condition) httpapi.Condition {
	switch key := h.space.key(c.Span.From); c.Test {
	case record.Exists:
		return httpapi.Condition{Exists: key}
	case record.Absent:
		return httpapi.Condition{Absent: key}
	case record.ValueIs:
		return httpapi.Condition{ValueOf: key, Value: httpapi.Bytes(c.Value)}
	case record.WrittenAt:
		return httpapi.Condition{Written: key, At: new(timestamp(c.At))}
	case record.AtLeast:
		return httpapi.Condition{AtLeast: key, Amount: new(result.Amount(c.Number))}
	case record.AtMost:
		return httpapi.Condition{AtMost: key, Amount: new(result.Amount(c.Number))}
	default:
		return httpapi.Condition{Unchanged: new(h.span(c.Span)), Since: new(timestamp(c.At))}
	}
}

func (h overHTTP) branch(op *record.Op, succeeded bool) []httpapi.Write {
	writes := convert(op.Branch(succeeded), func(w record.Write) httpapi.Write {
		switch key := h.space.key(w.Span.From); w.Action {
		case record.Put:
			return httpapi.Write{Put: key, Value: httpapi.Bytes(w.Value)}
		case record.Delete:
			return httpapi.Write{Delete: key}
		case record.Add:
			return httpapi.Write{Add: key, Amount: new(result.Amount(w.Amount))}
		default:
			return httpapi.Write{DeleteSpan: new(h.span(w.Span))}
		}
	})
	if op.Receipt && len(writes) > 0 {
		writes = append(writes, httpapi.Write{Put: h.space.receipt(op.ID), Value: httpapi.Bytes(record.Mark(op.ID, succeeded))})
	}
	return writes
}

// txn sends every third transaction again, as if its answer had been lost, and records the second answer.
// If the copy applied too, the first would be a commit that the record lacks, and the checks would find it.
func (h overHTTP) txn(ctx context.Context, op *record.Op) error {
	if op.Batch {
		return h.native.txn(ctx, op)
	}
	request := &httpapi.TxnRequest{If: convert(op.If, h.condition), Then: h.branch(op, true), Else: h.branch(op, false), Reads: convert(op.Spans, h.span), Tag: op.Tag}
	key := h.NewKey()
	if op.ID%2 == 0 { // a key of the caller's own, whose receipt is in another range
		key = "own/" + key
	}
	done, err := h.Txn(ctx, request, key)
	if done != nil && op.ID%3 == 0 {
		if again, err2 := h.Txn(ctx, request, key); err2 == nil || errors.Is(err2, client.ErrConditionFailed) {
			done, err = again, err2
		}
	}
	switch {
	case done == nil:
		return err
	case done.Replayed && err != nil && !errors.Is(err, client.ErrConditionFailed): // it has no sums, so the audit must find it
		return fmt.Errorf("%w: %s", client.ErrUnknownOutcome, err.Error())
	}
	op.Succeeded, op.At, op.ReadAt, op.Replayed = done.Succeeded, record.Timestamp(done.At), record.Timestamp(done.At), done.Replayed
	if len(op.Branch(op.Succeeded)) > 0 {
		op.ReadAt--
	}
	op.Sums, op.Rows = convert(done.Sums, func(s result.Sum) int64 { return int64(s.Value) }), convert(done.Reads, h.row)
	if done.Reads == nil {
		op.Spans = nil // the transaction stands, and its reads are not known
	}
	return nil
}
