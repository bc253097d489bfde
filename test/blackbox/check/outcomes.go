package check

import (
	"slices"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

// landings returns, by operation, each distinct commit of it that the evidence shows.
func (t *trial) landings() map[int64][]*commit {
	found := map[int64][]*commit{}
	add := func(mark string, at record.Timestamp, job uint64) {
		id, succeeded, ok := record.ParseMark(mark)
		if ok && !slices.ContainsFunc(found[id], func(c *commit) bool { return c.at == at && c.succeeded == succeeded }) {
			found[id] = append(found[id], &commit{at: at, succeeded: succeeded, job: job})
		}
	}
	rewound := map[string]bool{}
	for _, job := range t.round.Jobs {
		if rewound[record.RewindTag(job.ID)] = true; job.At != 0 {
			add(job.Reason, job.At, job.ID)
		}
	}
	for _, receipt := range t.round.Receipts {
		add(receipt.Value, receipt.At, 0)
	}
	for _, row := range t.round.Histories {
		if !rewound[row.Tag] {
			add(row.Tag, row.At, 0)
		}
		if !rewound[row.Tag] && !row.Added {
			add(row.Value, row.At, 0)
		}
	}
	return found
}

// settleOutcomes compares what each writer was told with the evidence, and collects the commits.
// An acknowledgement outranks the evidence. An unknown outcome stays open through the next round.
func (t *trial) settleOutcomes() {
	found, carried := t.landings(), t.open
	t.open = nil
	for i, op := range slices.Concat(carried, t.round.Ops) {
		if op.Kind != record.Txn && op.Kind != record.Rewind {
			continue
		}
		landed := found[op.ID]
		delete(found, op.ID)
		if len(landed) > 1 {
			t.violate(AppliedTwice, op, firstKey(op), "it was applied at %d and at %d", landed[0].at, landed[1].at)
		}
		switch {
		case op.Outcome == record.OK && (op.Kind == record.Rewind || len(op.Branch(op.Succeeded)) > 0):
			t.confirm(op, landed)
		case op.Outcome != record.Unknown && op.Outcome != record.Unexpected:
			if len(landed) > 0 {
				t.violate(FailureApplied, op, firstKey(op), "its client was told that it changed nothing, and it was applied at %d", landed[0].at)
			} else if op.Unlisted {
				t.Tally["rewinds not on record, shown not to run"]++
			} else if op.Kind == record.Rewind && op.Cancel {
				t.Tally["rewinds cancelled"]++
			} else if op.Outcome != record.OK {
				t.Tally["failed writes shown not applied"]++
			}
		case len(landed) > 0:
			t.Tally["unknown outcomes applied"]++
			t.accept(op, landed[0])
		case i >= len(carried):
			t.Tally["unknown outcomes not applied"]++
			t.open = append(t.open, op)
		}
	}
	for id, landed := range found {
		t.violate(Phantom, nil, 0, "operation %d was applied at %d, and no call of it was open", id, landed[0].at)
	}
}

// confirm looks for an acknowledged commit in the evidence.
func (t *trial) confirm(op *record.Op, landed []*commit) {
	told := &commit{at: op.At, succeeded: op.Succeeded, job: op.Job}
	switch {
	case len(landed) == 0:
		t.violate(LostWrite, op, firstKey(op), "it was acknowledged at %d, and has left no trace", op.At)
	case len(landed) == 1 && (landed[0].at != told.at || landed[0].succeeded != told.succeeded):
		t.violate(AppliedTwice, op, firstKey(op), "it was acknowledged at %d with succeeded=%t, and applied at %d with %t", told.at, told.succeeded, landed[0].at, landed[0].succeeded)
	}
	t.accept(op, told)
}

func (t *trial) accept(op *record.Op, c *commit) {
	c.op = op
	t.commits = append(t.commits, c)
	switch {
	case op.Kind == record.Txn:
		if t.Tally["transactions committed"]++; op.Replayed && len(op.Sums) > 0 {
			t.Tally["resent adds answered from a receipt"]++
		}
	case op.Undoes != 0:
		t.Tally["rewinds committed: undo"]++
	case op.Filter.Given():
		t.Tally["rewinds committed: filtered"]++
	default:
		t.Tally["rewinds committed: plain"]++
	}
}

// checkEvidence checks that no receipt of any round has gone.
func (t *trial) checkEvidence() {
	if t.receipts += len(t.round.Receipts); t.receipts != t.round.AllReceipts {
		t.violate(LostWrite, nil, 0, "the cluster holds %d receipts, and %d have been written", t.round.AllReceipts, t.receipts)
	}
}
