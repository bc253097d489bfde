package check

import (
	"maps"
	"slices"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

// checkAnswer compares an answer with the ledger at the timestamp that the answer is for.
func (t *trial) checkAnswer(op *record.Op) {
	if op.Outcome == record.Unexpected {
		t.violate(UnexpectedError, op, firstKey(op), "%s", op.Error)
	}
	if op.Outcome != record.OK {
		return
	}
	t.Tally["operations checked"]++
	if op.Runs > 1 {
		t.Tally["updates that ran again"]++
	}
	if op.Pending {
		t.Tally["updates that rested on a write in flight"]++
	}
	if op.AsOf > 0 && op.At != op.AsOf {
		t.violate(WrongRead, op, firstKey(op), "it asked for %d, and was answered as of %d", op.AsOf, op.At)
	}
	switch op.Kind {
	case record.Get, record.Scan:
		if op.AsOf != record.Current {
			t.Tally["as-of reads"]++
		}
		if op.At != 0 { // a lone Get does not say, and is left to Porcupine
			t.checkRows(op, op.At)
		}
		if op.Kind == record.Scan && t.ledger.asOf(op.At).mostDeleted(op.Spans) > 32 {
			t.Tally["scans over more than 32 deleted keys in a row"]++
		}
	case record.Count:
		if want := len(t.ledger.asOf(op.At).rows(op.Spans, false, 0)); op.Count != want {
			t.violate(WrongRead, op, firstKey(op), "it counted %d rows as of %d, and there were %d", op.Count, op.At, want)
		}
	case record.Txn:
		if !t.ledger.asOf(op.ReadAt).allows(op.If, op.Succeeded) {
			t.violate(WrongCondition, op, firstKey(op), "it reported succeeded=%t, which the state at %d contradicts", op.Succeeded, op.ReadAt)
		}
		t.checkRows(op, op.ReadAt)
	case record.Rewind:
		if op.Count > 0 && op.Undoes == 0 {
			t.Tally["rewinds that went as a list"]++
		}
	case record.History:
		t.Tally["histories"]++
		t.checkHistory(op)
	case record.Diff:
		t.Tally["diffs"]++
		t.checkChanges(op, t.ledger.diff(op.Spans, op.Since, op.At))
	case record.Activity:
		t.Tally["charts of activity"]++
		if want := t.ledger.activity(op.Spans, op.Since, op.At); !maps.Equal(op.Tags, want) {
			t.violate(WrongChanges, op, firstKey(op), "from %d to %d it counted %v, and should have counted %v", op.Since, op.At, op.Tags, want)
		}
	}
}

// same reports whether got is a right answer for the version want. A deletion may have been
// collected, and then reads as never written.
func same(op *record.Op, got, want record.Version) bool {
	if op.Etcd {
		want.Tag = ""
	}
	if op.Etcd || op.Kind == record.Scan || op.Kind == record.Txn {
		want.User, want.Added, want.Amount = "", false, 0
	}
	return got == want || !want.Exists && got == record.Version{}
}

// mismatch returns the first place where two lists differ, as the rest of each from there, cut to one item.
func mismatch[T any](got, want []T, equal func(got, want T) bool) (g, w []T, found bool) {
	for len(got) > 0 && len(want) > 0 && equal(got[0], want[0]) {
		got, want = got[1:], want[1:]
	}
	return got[:min(len(got), 1)], want[:min(len(want), 1)], len(got)+len(want) > 0
}

func (t *trial) checkRows(op *record.Op, at record.Timestamp) {
	state := t.ledger.asOf(at)
	var live []record.Row
	for _, row := range op.Rows {
		if row.Exists {
			live = append(live, row)
		} else if want := state(row.Key); !same(op, row.Version, want) {
			t.violate(WrongRead, op, row.Key, "as of %d it got %+v, and should have got %+v", at, row, want)
		}
	}
	got, want, found := mismatch(live, state.rows(op.Spans, op.Reverse, op.Limit), func(got, want record.Row) bool {
		return got.Key == want.Key && same(op, got.Version, want.Version)
	})
	if found {
		t.violate(WrongRead, op, slices.Concat(want, got)[0].Key, "as of %d it got %+v, and should have got %+v", at, got, want)
	}
}

// checkHistory wants the key's newest versions, without a gap, at least as far back as a pin holds them.
func (t *trial) checkHistory(op *record.Op) {
	k, reach := op.Spans[0].From, op.At
	if op.Pinned {
		reach = min(reach, t.round.Start)
	}
	want := slices.Clone(t.ledger.upTo(k, op.At))
	slices.Reverse(want)
	for i, row := range op.Rows {
		if i == len(want) && i > 0 && want[i-1].At <= t.floor {
			return // the rest are older than the ledger
		}
		if i == len(want) || row.Version != want[i] {
			t.violate(WrongHistory, op, k, "version %d is %+v, and should be %+v", i, row.Version, want[i:min(i+1, len(want))])
			return
		}
	}
	n := len(op.Rows)
	if n == len(want) || op.Limit > 0 && n == op.Limit || n > 0 && want[n-1].At <= reach {
		return
	}
	if next := want[n]; next.At > reach || next.Exists {
		t.violate(WrongHistory, op, k, "it ends after %d versions, without %+v", n, next)
	}
}

func (t *trial) checkChanges(op *record.Op, changes []record.Change) {
	got, want, found := mismatch(op.Changes, changes, func(got, want record.Change) bool {
		return got.Key == want.Key && same(op, got.Before, want.Before) && same(op, got.After, want.After)
	})
	if found {
		t.violate(WrongChanges, op, slices.Concat(want, got)[0].Key, "from %d to %d it got %+v, and should have got %+v", op.Since, op.At, got, want)
	}
}
