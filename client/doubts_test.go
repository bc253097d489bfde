//go:build integration

package client_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

// doubted returns each of the space's transactions as its tag and reasons.
func (s space) doubted(d client.Doubts, err error) (all []string, ids []client.TransactionID) {
	s.ok(err)
	for _, t := range d.Transactions {
		for _, failed := range t.Failed {
			all = append(all, t.Tag+": "+strings.ReplaceAll(failed.Why, s.prefix+"0000", ""))
		}
		ids = append(ids, t.ID)
	}
	return all, ids
}

func TestTransactionsWhoseConditionsWouldFailAreListed(t *testing.T) {
	s := newSpace(t, c, 2, 5)
	long := bytes.Repeat([]byte("x"), 100)
	plan := s.repairOf(s.set("app", map[int]string{0: "100", 1: "open", 3: "same", 4: "gone"}), "bad")
	plan.Spans = []client.Span{{Start: s.key(0), End: s.key(5)}}
	under := func(tag string, write client.Write, conditions ...client.Condition) {
		_, err := s.Txn(ctx, client.Txn{Tag: tag, If: conditions, Then: []client.Write{write}})
		s.ok(err)
	}
	fee := client.Add(s.key(6), 5)
	under("before", fee, client.Absent(s.key(2)), client.AtMost(s.key(0), 100))
	damaged := s.txn("bad", client.Add(s.key(0), 9000), client.Put(s.key(1), []byte("late")), client.Put(s.key(2), long), client.Put(s.key(3), []byte("same")), client.Delete(s.key(4)))
	under("covered", client.Add(s.key(0), -80), client.AtLeast(s.key(0), 80))
	under("overdraft", client.Add(s.key(0), -50), client.AtLeast(s.key(0), 50))
	s.txn("deposit", client.Add(s.key(0), 500)) // so the balance does not end below zero
	under("exists", fee, client.Exists(s.key(2)))
	under("absent", fee, client.Absent(s.key(4)))
	under("value", fee, client.CompareValue(s.key(1), client.Less, []byte("m")))
	under("long", fee, client.CompareValue(s.key(2), client.Equal, long))
	under("still", fee, client.Exists(s.key(1)), client.WrittenAt(s.key(3), damaged), client.AtLeast(s.key(0), 400))
	under("span", fee, client.Unchanged(client.Span{Start: s.key(3), End: s.key(5)}, damaged))
	_, err := s.WithTag("update").Update(ctx, [][]byte{s.key(1), s.key(7)}, func(read []client.Version) ([]client.Write, error) {
		return []client.Write{client.Put(s.key(7), read[0].Value)}, nil
	})
	s.ok(err)
	want := []string{
		"overdraft: 0 had to be at least 50, and would have been 20", "exists: 2 had to be there, and would have been absent",
		"absent: 4 had to be absent, and would have been gone", "value: 1 had to be below m, and would have been open",
		"long: 2 had to be as it was then, and would have been absent", "span: 4 had to be as it was then, and would have been gone",
		"update: 1 had to be as it was then, and would have been open",
	}
	got, _ := s.doubted(s.preview(plan).Doubts(ctx))
	s.same(got, want)
	r := s.rewind(plan)
	got, ids := s.doubted(s.RewindDoubts(ctx, r.ID))
	s.same(got, want)

	list, err := client.NewTransactionList(ids)
	s.ok(err)
	s.rewind(client.RewindPlan{Spans: s.all(), Filter: client.Filter{List: list}, NotCounters: s.all()})
	s.same(s.rows(client.Current), "[0=520 1=open 3=same 4=gone 6=10]")
}

// Transfers through one account commit in groups, and across ranges.
func TestEveryGuardedTransferKeepsItsCondition(t *testing.T) {
	const transfers = 200
	s := newSpace(t, c, 2, 5)
	plan := s.repairOf(s.set("app", map[int]string{0: "0"}), "bad")
	s.txn("bad", client.Add(s.key(3), 10*transfers))
	var all errgroup.Group
	for i := range transfers {
		all.Go(func() error {
			_, err := s.Txn(ctx, client.Txn{If: []client.Condition{client.AtLeast(s.key(3), 10)}, Then: []client.Write{client.Add(s.key(i%3*3+1), 10), client.Add(s.key(3), -10)}})
			return err
		})
	}
	s.ok(all.Wait())
	_, ids := s.doubted(s.preview(plan).Doubts(ctx))
	s.same(len(ids), transfers)
}

func TestConditionsThatWereNotRecordedAreCounted(t *testing.T) {
	s := newSpace(t, c)
	plan := s.repairOf(s.set("app", map[int]string{0: "0"}), "bad")
	s.set("bad", map[int]string{1: "bad"})
	conditions := append(slices.Repeat([]client.Condition{client.Exists(s.key(0))}, 800), client.Exists(s.key(1)))
	_, err := s.Txn(ctx, client.Txn{If: conditions, Then: []client.Write{client.Put(s.key(2), nil)}})
	s.ok(err)
	d, err := s.preview(plan).Doubts(ctx)
	s.ok(err)
	s.same([]any{len(d.Transactions), d.Unchecked > 0, len(d.Unseen())}, "[0 true 2]")
}

// The outbox entry keeps the conditions, in a range that has none of the rewind's keys.
func TestADiscardedTransactionIsNotDoubtful(t *testing.T) {
	s := newSpace(t, c, 5)
	plan := s.repairOf(s.set("app", map[int]string{0: "0"}), "bad")
	plan.Spans, plan.Leave = []client.Span{{Start: s.key(0), End: s.key(5)}}, []client.Span{client.Key(s.key(6))}
	plan.Dependents = client.UndoDependents
	s.set("bad", map[int]string{1: "order", 2: "invoice"})
	_, err := s.Txn(ctx, client.Txn{If: []client.Condition{client.Exists(s.key(1))}, Then: []client.Write{client.Put(s.key(6), []byte("mail")), client.Put(s.key(2), []byte("paid"))}})
	s.ok(err)
	got, _ := s.doubted(s.preview(plan).Doubts(ctx))
	s.same(got, "[]")
	got, _ = s.doubted(s.RewindDoubts(ctx, s.rewind(plan).ID))
	s.same(got, "[]")
}

// Such a transaction has the bad tag, but the rewind neither takes it back nor lists it as kept.
func TestATransactionThatWroteOnlyOutsideTheSpansIsDoubtful(t *testing.T) {
	s := newSpace(t, c, 5)
	plan := s.repairOf(s.set("app", map[int]string{0: "0"}), "bad")
	plan.Spans, plan.Leave = []client.Span{{Start: s.key(0), End: s.key(4)}}, []client.Span{client.Key(s.key(6))}
	s.set("bad", map[int]string{1: "invoice"})
	relying := func(writes ...client.Write) client.Timestamp {
		result, err := s.Txn(ctx, client.Txn{Tag: "bad", If: []client.Condition{client.Exists(s.key(1))}, Then: writes})
		s.ok(err)
		return result.At
	}
	put := func(i int) client.Write { return client.Put(s.key(i), []byte("x")) }
	want := []client.Timestamp{relying(put(4)), relying(put(6)), relying(put(7))}
	relying(put(6), put(2)) // these are taken back
	relying(put(6), client.DeleteSpan(client.Span{Start: s.key(3), End: s.key(4)}))
	times := func(d client.Doubts, err error) (all []client.Timestamp) {
		s.ok(err)
		for _, t := range d.Transactions {
			all = append(all, t.At)
		}
		return all
	}
	s.same(times(s.preview(plan).Doubts(ctx)), want)
	s.same(times(s.RewindDoubts(ctx, s.rewind(plan).ID)), want)
}

func (s space) guarded(tag string, condition client.Condition, writes ...client.Write) {
	_, err := s.Txn(ctx, client.Txn{Tag: tag, If: []client.Condition{condition}, Then: writes})
	s.ok(err)
}

// rewindDoubting checks what a rewind's preview and its record list as doubtful.
func (s space) rewindDoubting(plan client.RewindPlan, want ...string) client.Rewind {
	got, _ := s.doubted(s.preview(plan).Doubts(ctx))
	s.same(got, want)
	r := s.rewind(plan)
	got, _ = s.doubted(s.RewindDoubts(ctx, r.ID))
	s.same(got, want)
	return r
}

func TestRedoneRepairListsItsDoubts(t *testing.T) {
	const fee = "fee: 1 had to be there, and would have been absent"
	s := newSpace(t, c, 2)
	plan := s.repairOf(s.set("app", map[int]string{0: "x"}), "bad")
	plan.Leave = []client.Span{client.Key(s.key(3))}
	s.txn("bad", s.put(1))
	s.guarded("fee", client.Exists(s.key(1)), s.put(2))
	s.guarded("bad", client.Exists(s.key(1)), s.put(3), s.put(4))
	undo := s.rewindDoubting(client.RewindPlan{Undo: s.rewindDoubting(plan, fee).ID})
	s.rewindDoubting(client.RewindPlan{Undo: undo.ID}, fee)
}

func TestTransactionThatAnEarlierRewindCutIsDoubted(t *testing.T) {
	for _, cut := range []int{2, 3} { // one of them keeps the condition
		s := newSpace(t, c, 2)
		to := s.set("app", map[int]string{0: "x"})
		s.txn("bad", s.put(1))
		s.guarded("fee", client.Exists(s.key(1)), s.put(2), s.put(3))
		s.guarded("gone", client.Exists(s.key(1)), s.put(4), s.put(5))
		s.rewind(client.RewindPlan{Spans: []client.Span{client.Key(s.key(cut)), {Start: s.key(4), End: s.key(6)}}, To: to})
		s.rewindDoubting(s.repairOf(to, "bad"), "fee: 1 had to be there, and would have been absent")
	}
}

func TestCutTransactionWhoseConditionWasNotKeptIsNamed(t *testing.T) {
	s := newSpace(t, c, 2)
	plan := s.repairOf(s.set("app", map[int]string{0: "x"}), "bad")
	damaged := s.txn("bad", s.put(1))
	s.guarded("pay", client.Exists(s.key(1)), s.putOf(1, "paid"), s.put(2))
	s.rewind(client.RewindPlan{Spans: []client.Span{client.Key(s.key(1))}, To: damaged})
	d, err := s.preview(plan).Doubts(ctx)
	s.same([]any{len(d.Overwrote), d.Short(), err}, "[1 true <nil>]")
	d, err = s.RewindDoubts(ctx, s.rewind(plan).ID)
	s.same([]any{len(d.Overwrote), d.Short(), err}, "[1 true <nil>]")
}

func TestCutTransactionThatAnUndoTakesBackAgainIsNamed(t *testing.T) {
	s := newSpace(t, c, 2)
	to := s.set("app", map[int]string{0: "x"})
	s.txn("bad", s.put(1))
	s.guarded("pay", client.Exists(s.key(1)), s.putOf(1, "paid"), s.put(2))
	first := s.rewind(client.RewindPlan{Spans: []client.Span{client.Key(s.key(1))}, To: to})
	again := client.RewindPlan{Undo: s.rewind(client.RewindPlan{Undo: first.ID}).ID}
	d, err := s.preview(again).Doubts(ctx)
	s.same([]any{len(d.Overwrote), d.Short(), err}, "[1 true <nil>]")
	d, err = s.RewindDoubts(ctx, s.rewind(again).ID)
	s.same([]any{len(d.Overwrote), d.Short(), err}, "[1 true <nil>]")
}
