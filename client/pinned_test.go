//go:build integration

package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// outliveWindow returns once a time has left the window, and the ranges have given up a key's history at it.
func (s space) outliveWindow(key []byte, at client.Timestamp) {
	s.Helper()
	_, err := s.Configure(ctx, client.Settings{Retention: time.Second})
	s.ok(err)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if _, err := s.GetAt(ctx, key, at); errors.Is(err, client.ErrTooOld) {
			return
		} else if time.Now().After(deadline) {
			s.Fatalf("the read ends with %v", err)
		}
	}
}

func TestPinningARewindsCommitKeepsItsUndo(t *testing.T) {
	s, _ := ownCluster(t, nil)
	to := s.txn("app", s.putOf(0, "due"))
	s.txn("app", s.putOf(0, "paid"))
	done := s.rewind(client.RewindPlan{Spans: s.all(), To: to})
	_, err := s.Pin(ctx, "undo", s.all(), done.At, time.Hour)
	s.ok(err)
	s.outliveWindow([]byte("unpinned"), done.At)
	s.rewind(client.RewindPlan{Undo: done.ID})
	s.same(s.rows(client.Current), "[0=paid]")
}

// previewOnceUnchecked waits for the range to raise its threshold, until when a plan can still read the left keys.
func (s space) previewOnceUnchecked(plan client.RewindPlan) *client.Preview {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(250 * time.Millisecond) {
		if preview := s.preview(plan); preview.Account.Unchecked > 0 {
			return preview
		} else if time.Now().After(deadline) {
			s.Fatalf("the preview has %+v, and the refusal %v", preview.Account, preview.Refusal)
		}
	}
}

func TestPinningTheDamageIsEnoughToRepairIt(t *testing.T) {
	s, _ := ownCluster(t, nil)
	const invoice, account, counter, receipt = 0, 1, 2, 3
	one := func(i int) client.Span { return client.Key(s.key(i)) }
	to := s.txn("app", s.putOf(invoice, "due"), client.Add(s.key(account), 10), client.Add(s.key(counter), 1))
	s.txn("bad", s.putOf(invoice, "wrong"), client.Add(s.key(account), 5000), client.Add(s.key(counter), 1))
	last := s.txn("worse", client.Add(s.key(account), 100), client.Add(s.key(counter), 1), s.putOf(receipt, "sent"))
	plan := s.repairOf(to, "bad")
	plan.Spans, plan.Leave = []client.Span{one(invoice), one(account)}, []client.Span{one(counter), one(receipt)}
	_, err := s.Pin(ctx, "damage", plan.Spans, to, time.Hour)
	s.ok(err)
	s.outliveWindow(s.key(counter), last)
	preview := s.previewOnceUnchecked(plan)
	s.fails(preview.Refusal, client.ErrRefused)

	remaining := plan // this one's writes to the left keys are still in force
	remaining.Filter.Tags = []string{"worse"}
	done := s.rewind(remaining)
	s.same([]any{done.Account.Undone, done.Account.Cut, s.rows(client.Current)}, []any{1, 0, "[0=wrong 1=5010 2=3 3=sent]"})

	plan.Leave = preview.Unpinned
	half := plan
	half.Spans = plan.Spans[:1]
	_, err = s.Rewind(ctx, half)
	s.fails(err, client.ErrRefused)

	done = s.rewind(plan)
	s.same([]any{done.Account.Undone, done.Account.Cut, s.rows(client.Current)}, []any{1, 0, "[0=due 1=10 2=3 3=sent]"})
	s.same(s.transactions(s.RewindTransactions(ctx, done.ID, client.TransactionOptions{})), "[]")
	s.rewind(client.RewindPlan{Undo: done.ID})
	s.same(s.rows(client.Current), "[0=wrong 1=5010 2=3 3=sent]")
}

func TestWholeRepairIsNeverListedAsCut(t *testing.T) {
	s, _ := ownCluster(t, nil)
	to := s.txn("app", s.putOf(0, "due"))
	s.txn("bad", s.putOf(0, "wrong"), client.Add(s.key(1), 1))
	plan := s.repairOf(to, "bad")
	plan.Spans, plan.Leave, plan.Dependents = []client.Span{client.Key(s.key(0))}, []client.Span{client.Key(s.key(1))}, client.CutTransactions
	_, err := s.Pin(ctx, "damage", plan.Spans, to, time.Hour)
	s.ok(err)
	done := s.rewind(plan)
	plan.Filter.Tags = []string{"worse"}
	s.txn("worse", s.putOf(0, "wrong"), client.Add(s.key(1), 1))
	s.outliveWindow(s.key(1), s.txn("app", client.Add(s.key(1), 1)))
	s.previewOnceUnchecked(plan)
	// A replica that still has the history rightly lists nothing.
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		for _, err = range s.RewindTransactions(ctx, done.ID, client.TransactionOptions{}) {
			s.fails(err, client.ErrTooOld)
		}
	}
	s.fails(err, client.ErrTooOld)
}

func TestAWriteToALeftKeyIsNotListedAsElsewhere(t *testing.T) {
	s, _ := ownCluster(t, nil)
	to := s.txn("app", s.putOf(0, "due"))
	s.txn("bad", s.putOf(0, "wrong"), client.Add(s.key(1), 1))
	s.txn("app", s.putOf(0, "paid"))
	s.txn("bad", s.putOf(2, "wrong"), client.Add(s.key(1), 1))
	plan := s.repairOf(to, "bad")
	plan.Spans, plan.Leave = []client.Span{client.Key(s.key(0)), client.Key(s.key(2))}, []client.Span{client.Key(s.key(1))}
	_, err := s.Pin(ctx, "damage", plan.Spans, to, time.Hour)
	s.ok(err)
	s.outliveWindow(s.key(1), s.txn("app", client.Add(s.key(1), 1)))
	var listed [][]any
	for kept, err := range s.previewOnceUnchecked(plan).Transactions(ctx, client.TransactionOptions{}) {
		s.ok(err)
		listed = append(listed, []any{kept.Fate, len(kept.Writes), kept.Elsewhere, kept.Unlisted})
	}
	s.same(listed, "[[kept 1 0 1]]")
}

func TestNoSearchOfARewindNeedsItsLeftKeysPinned(t *testing.T) {
	s, _ := ownCluster(t, nil)
	to := s.txn("app", s.putOf(0, "due"), s.putOf(1, "due"))
	s.txn("bad", s.putOf(0, "wrong"))
	s.txn("app", s.putOf(1, "slip"))
	last := s.txn("app", s.putOf(2, "7"))
	spans, counter := []client.Span{{Start: s.key(0), End: s.key(3)}}, []client.Span{{Start: s.key(2), End: s.key(3)}}
	_, err := s.Pin(ctx, "damage", []client.Span{{Start: s.key(0), End: s.key(2)}}, to, time.Hour)
	s.ok(err)
	s.outliveWindow(s.key(2), last)
	plan := func(tags ...string) client.RewindPlan {
		return client.RewindPlan{Spans: spans, Leave: counter, To: to, NotCounters: s.all(), Filter: client.Filter{Tags: tags}}
	}
	_, err = s.Preview(ctx, plan("typo"))
	s.fails(err, client.ErrNotFound)
	_, err = s.Rewind(ctx, plan("typo"))
	s.fails(err, client.ErrNotFound)
	s.same(s.preview(plan("bad", "typo")).UnmatchedNames.Tags, "[typo]")
	s.rewind(plan("bad"))
	s.same(s.rows(client.Current), "[0=due 1=slip 2=7]")
	s.rewind(plan())
	s.same(s.rows(client.Current), "[0=due 1=due 2=7]")
}

func TestPinningEachListedKeyKeepsTheUndo(t *testing.T) {
	for name, pins := range map[string]listPins{
		"at the commit":     {from: func(done client.Rewind) client.Timestamp { return done.At }},
		"at its time":       {from: func(done client.Rewind) client.Timestamp { return done.To }},
		"from the earliest": {from: func(client.Rewind) client.Timestamp { return 0 }},
		"beforehand":        {first: 3},
	} {
		t.Run(name, func(t *testing.T) {
			if err := undoListUnderPins(t, pins); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestPinsOnBothSidesOfAListedRewindLoseTheUndo(t *testing.T) {
	knownbug.Shows(t, "older than", undoListUnderPins(t, listPins{first: 1, from: func(done client.Rewind) client.Timestamp { return done.At }}))
}

// listPins says how many of a list's three parts are pinned before its rewind, and from when the others are.
type listPins struct {
	first int
	from  func(client.Rewind) client.Timestamp
}

// undoListUnderPins rewinds a long list, pins each of its keys, and undoes the rewind once it has left the window.
func undoListUnderPins(t *testing.T, pins listPins) error {
	s, _ := ownCluster(t, nil)
	plan := client.RewindPlan{To: s.txn("app", s.putOf(0, "due")), Spans: []client.Span{client.Key(s.key(0))}}
	for i := range client.MaxRewindSpans + 1 {
		plan.Spans = append(plan.Spans, client.Key(fmt.Appendf(s.key(0), "/%06d", 2*i)))
	}
	parts := slices.Collect(slices.Chunk(plan.Spans, len(plan.Spans)/3))
	pin := func(i int, from client.Timestamp) {
		_, err := s.Pin(ctx, fmt.Sprint("part", i), parts[i], from, time.Hour)
		s.ok(err)
	}
	paid := s.txn("app", s.putOf(0, "paid"))
	for i := range pins.first {
		pin(i, paid)
	}
	done := s.rewind(plan)
	for i := pins.first; i < len(parts); i++ {
		pin(i, pins.from(done))
	}
	s.outliveWindow(s.key(1), done.At)
	_, err := s.Undo(ctx, done.ID, "")
	if err == nil {
		s.same(s.rows(client.Current), "[0=paid]")
	}
	return err
}

func TestPinningEachListedKeyIsEnoughToRewindThem(t *testing.T) {
	s, _ := ownCluster(t, nil)
	plan := client.RewindPlan{To: s.txn("app", s.putOf(0, "due")), Token: "once"}
	for i := range client.MaxRewindSpans + 2 {
		plan.Spans = append(plan.Spans, client.Key(fmt.Appendf(s.key(0), "/%06d", 2*i)))
	}
	plan.Spans[0] = client.Key(s.key(0))
	last := s.txn("bad", s.putOf(0, "wrong"))
	for i, half := range slices.Collect(slices.Chunk(plan.Spans, len(plan.Spans)/2)) {
		_, err := s.Pin(ctx, fmt.Sprint("half", i), half, plan.To, time.Hour)
		s.ok(err)
	}
	s.outliveWindow(s.key(1), last)
	done := s.rewind(plan)
	s.same(s.rows(client.Current), "[0=due]")
	s.ok(s.Unpin(ctx, "half0"))
	s.same(s.rewind(plan).ID, done.ID)
}

func TestAPreviewHoldsAPinnedList(t *testing.T) {
	s, _ := ownCluster(t, nil)
	plan := client.RewindPlan{To: s.txn("app", s.putOf(0, "due")), Spans: []client.Span{client.Key(s.key(0))}}
	for i := range client.MaxRewindSpans + 1 {
		plan.Spans = append(plan.Spans, client.Key(fmt.Appendf(s.key(0), "/%06d", 2*i)))
	}
	for i, half := range slices.Collect(slices.Chunk(plan.Spans, len(plan.Spans)/2)) {
		_, err := s.Pin(ctx, fmt.Sprint("half", i), half, plan.To, time.Hour)
		s.ok(err)
	}
	s.outliveWindow(s.key(1), s.txn("app", s.putOf(0, "paid")))
	p, err := s.Preview(ctx, plan)
	s.ok(err)
	defer p.Close()
	s.ok(s.Unpin(ctx, "half0"))
	s.rewind(p.Confirmed())
	s.same(s.rows(client.Current), "[0=due]")
}
