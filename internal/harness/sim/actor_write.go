package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// value returns a value that nobody has written before. Some are large, so that ranges outgrow their size.
func (a *actor) value() string {
	a.calls++
	v := fmt.Sprintf("%s.%d", a.address, a.calls)
	if a.world.OneIn(10) {
		v += strings.Repeat("~", a.world.Rand.IntN(800))
	}
	return v
}

// put writes new values to keys in one transaction.
func (a *actor) put(tag string, keys ...string) *check.Txn {
	t := &check.Txn{Tag: tag}
	for _, key := range keys {
		t.Then.Writes = append(t.Then.Writes, check.Write{Key: key, Value: a.valueFor(key)})
	}
	return a.txn(t)
}

// putBytes writes a new value that is longer by some padding.
func (a *actor) putBytes(key string, padding int) *check.Txn {
	return a.txn(&check.Txn{Then: check.Branch{Writes: []check.Write{{Key: key, Value: a.value() + strings.Repeat("~", padding)}}}})
}

// writeEverywhere writes every key, and so in every range that can hold one.
func (a *actor) writeEverywhere() error { return a.put("", keySpace...).Err }

func (a *actor) beginTxn(t *check.Txn) {
	a.begin(&t.Call)
	a.record.Txns, a.sending, t.User = append(a.record.Txns, t), t, a.user
}

func (a *actor) finishTxn(t *check.Txn, err error) {
	if errors.Is(err, client.ErrInvalid) { // the checker asks whether it had cause
		a.finish(&t.Call, client.ErrUnavailable)
		t.Outcome, t.Err = check.Invalid, err
	} else if a.finish(&t.Call, err); err == nil {
		a.commits = append(a.commits, t.At)
	}
	a.show(&t.Call, *t)
}

// txn runs a transaction, and then the reads that it listed.
func (a *actor) txn(t *check.Txn) *check.Txn {
	ctx, cancel := a.context()
	defer cancel()
	request := client.Txn{Then: writesOf(t.Then), Else: writesOf(t.Otherwise), Reads: spansOf(t.Reads), Tag: t.Tag}
	for _, c := range t.Conditions {
		request.If = append(request.If, conditionOf(c))
	}
	if a.resender != nil && !t.Alone && len(request.Then)+len(request.Else) > 0 {
		return a.sendCopies(t, request)
	}
	a.beginTxn(t)
	result, err := a.send(ctx, t, request)
	if errors.Is(err, client.ErrConditionFailed) {
		err = nil
	}
	t.Succeeded, t.At, t.ReadAt, t.Sums = result.Succeeded, int64(result.At), int64(result.ReadAt), result.Sums
	if a.finishTxn(t, err); err == nil && len(t.Reads) > 0 {
		r := &check.Read{Query: check.Scan, Spans: t.Reads, AsOf: t.ReadAt}
		a.beginRead(r)
		a.finishRead(r, collectRows(r, result.Reads))
	}
	return t
}

func (a *actor) send(ctx context.Context, t *check.Txn, request client.Txn) (client.TxnResult, error) {
	if !t.Alone {
		return a.client.Txn(ctx, request)
	}
	at, err := a.client.WithTag(t.Tag).Batch(ctx, request.Then)
	return client.TxnResult{Succeeded: true, At: at, ReadAt: at - 1}, err
}

// update reads, modifies and writes keys. Each run of its function goes in the record as a
// transaction conditional on what that run was shown, and all but the last as having failed.
func (a *actor) update(tag string, keys ...string) {
	ctx, cancel := a.context()
	defer cancel()
	var t *check.Txn
	at, err := a.client.WithTag(tag).Update(ctx, toBytes(keys), func(current []client.Version) ([]client.Write, error) {
		if t != nil {
			a.finishTxn(t, client.ErrUnavailable)
		}
		t = &check.Txn{Tag: tag}
		for i, v := range current {
			if v.Pending {
				a.counts["update shown a pending write"]++
			}
			seen := check.Condition{Test: check.WrittenAt, Span: check.Point(keys[i])}
			if v.Exists {
				seen.At = int64(v.At)
				t.Conditions = append(t.Conditions, check.Condition{Test: check.ValueIs, Span: seen.Span, Value: string(v.Value)})
			}
			t.Conditions = append(t.Conditions, seen)
			t.Then.Writes = append(t.Then.Writes, check.Write{Key: keys[i], Value: a.valueFor(keys[i])})
		}
		a.beginTxn(t)
		return writesOf(t.Then), nil
	})
	if t != nil {
		t.Succeeded, t.At, t.ReadAt = true, int64(at), int64(at)-1
		a.finishTxn(t, err)
	}
}

// crowd has several clients update one key at once, each with up to two others.
func (a *actor) crowd() {
	hot := a.keys(1)
	a.together(4, func(b *actor) {
		keys := append(b.keys(a.world.Rand.IntN(3)), hot...)
		slices.Sort(keys)
		b.update(a.tag(), slices.Compact(keys)...)
	})
}

func writesOf(b check.Branch) []client.Write {
	var writes []client.Write
	for _, s := range b.Clear {
		writes = append(writes, client.DeleteSpan(spanOf(s)))
	}
	for _, w := range b.Writes {
		switch {
		case w.Delete:
			writes = append(writes, client.Delete([]byte(w.Key)))
		case w.Add:
			writes = append(writes, client.Add([]byte(w.Key), w.Amount))
		default:
			writes = append(writes, client.Put([]byte(w.Key), []byte(w.Value)))
		}
	}
	return writes
}

func conditionOf(c check.Condition) client.Condition {
	comparison := [...]client.Comparison{
		check.Equal: client.Equal, check.NotEqual: client.NotEqual, check.Less: client.Less, check.Greater: client.Greater,
	}[c.Comparison]
	switch c.Test {
	case check.WrittenAt:
		return client.CompareWrittenAt([]byte(c.Span.Start), comparison, client.Timestamp(c.At))
	case check.ValueIs:
		return client.CompareValue([]byte(c.Span.Start), comparison, []byte(c.Value))
	case check.AtLeast:
		return client.AtLeast([]byte(c.Span.Start), c.Number)
	case check.AtMost:
		return client.AtMost([]byte(c.Span.Start), c.Number)
	default:
		return client.Unchanged(spanOf(c.Span), client.Timestamp(c.At))
	}
}
