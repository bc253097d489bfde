//go:build integration

package client_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
)

// Writers of its keys wait while a transaction is checked, so the checks together must be bounded.
func TestConditionsThatReadTheSameKeysOverAndOver(t *testing.T) {
	s := newSpace(t, c, 0)
	values := map[int]string{0: string(make([]byte, keys.MaxValue))}
	for i := 1; i < 5000; i++ {
		values[i] = "v"
	}
	at := s.set("", values)
	// Without later writes on both sides of the span, the index of changes would answer for it at no cost.
	for round := range 50 {
		later := map[int]string{1: "v"}
		for i := range 100 {
			later[5000+100*round+i] = "v"
		}
		s.set("", later)
	}
	for _, condition := range []client.Condition{client.Unchanged(client.Span{Start: s.key(2), End: s.key(5000)}, at), client.CompareWrittenAt(s.key(0), client.Equal, at)} {
		txn := client.Txn{If: []client.Condition{condition}}
		_, err := s.Txn(ctx, txn)
		s.ok(err)
		for len(txn.If) < keys.MaxTxnOps {
			txn.If = append(txn.If, condition)
		}
		_, err = s.Txn(ctx, txn)
		s.fails(err, client.ErrLimit)
	}
}

// A lock lists its keys three times. No packet could carry the keys of a deleted span on top of that.
func TestLargestTransactionThatAlsoDeletesASpan(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves 100 MiB")
	}
	s := newSpace(t, c, 1)
	long := func(i int) []byte { return append(s.key(i), bytes.Repeat([]byte{'k'}, 4000)...) }
	const count = 4100
	var fill client.Txn
	large := client.Txn{Then: []client.Write{client.Put(s.key(0), nil), client.DeleteSpan(client.Span{Start: s.key(1), End: s.key(1 + count)})}}
	for i := 1; i <= count; i++ {
		fill.Then = append(fill.Then, client.Put(long(i), nil))
		large.Then = append(large.Then, client.Delete(long(count+i)))
	}
	_, err := s.Txn(ctx, fill)
	s.ok(err)
	_, err = s.Txn(ctx, large)
	s.ok(err)
	s.same(s.rows(client.Current), []string{"0="})
}

func TestRewindOfFewLongKeys(t *testing.T) {
	s := newSpace(t, c)
	var spans []client.Span
	for i := range 2000 {
		spans = append(spans, client.Key(fmt.Appendf(s.key(i), "%4000d", 0)))
	}
	before := s.txn("", client.Put(spans[7].Start, []byte("good")))
	s.txn("bad", client.Put(spans[7].Start, []byte("bad")))
	_, err := s.Preview(ctx, client.RewindPlan{Spans: spans, To: before, OnlyTag: "bad"})
	s.fails(err, client.ErrLimit)
	s.rewind(client.RewindPlan{Spans: spans, To: before})
	v, err := s.Get(ctx, spans[7].Start)
	s.ok(err)
	s.same(string(v.Value), "good")
}

// A lock would list each key that it only reads four times, and no packet could carry that.
func TestConditionsOnLongKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves 300 MiB")
	}
	s := newSpace(t, c, 1)
	for _, everyOtherIsWritten := range []bool{false, true} {
		txn := client.Txn{Then: []client.Write{client.Put(s.key(0), nil)}}
		for i := range keys.MaxTxnBytes/keys.MaxKey - 1 {
			if key := fmt.Appendf(s.key(1), "%*d", keys.MaxKey-len(s.key(1)), i); everyOtherIsWritten && i%2 == 0 {
				txn.Then = append(txn.Then, client.Delete(key))
			} else {
				txn.If = append(txn.If, client.Absent(key))
			}
		}
		result, err := s.Txn(ctx, txn)
		s.ok(err)
		s.same(result.Succeeded, true)
	}
}

func TestDeletingASpanOfLongKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves 200 MiB")
	}
	for _, splits := range [][]int{nil, {3}} {
		s := newSpace(t, c, splits...)
		before := s.txn("", client.Add(s.key(0), 1))
		for batch := range 5 {
			var fill []client.Write
			for i := range 1000 {
				fill = append(fill, client.Put(fmt.Appendf(s.key(1), "%d%4000d", batch, i), nil))
			}
			before = s.txn("", fill...)
		}
		erase := client.DeleteSpan(client.Span{Start: s.key(1), End: s.key(2)})
		result, err := s.WithTag("bad").Txn(ctx, client.Txn{Then: []client.Write{client.Add(s.key(0), 1), erase, client.Add(s.key(3), 7)}})
		s.ok(err)
		s.same([]any{result.Sums, s.rows(client.Current)}, "[[2 7] [0=2 3=7]]")
		// Its versions count each other, so it is taken back whole.
		plan := s.repairOf(before, "bad")
		plan.NotCounters = s.all()
		s.same(s.rewind(plan).Account.Undone, 1)
		s.same(len(s.rows(client.Current)), 5001)
	}
}
