package replica

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// decisionRecords is a range's decisions, with their stored form.
type decisionRecords struct {
	// table lacks those that are packed. Questions go through unpacked.
	table   commit.Decisions
	carried carriedSet
}

func (t *decisionRecords) len() int { return t.table.Len() + t.carried.packed }

func (t *decisionRecords) unpacked() *commit.Decisions {
	t.carried.unpack(t)
	return &t.table
}

// add takes d over, so d must not point into a log entry, all of which it would keep in memory.
func (t *decisionRecords) add(w recordWriter, d *pb.Decision) {
	if t.unpacked().Find(d.Id) != nil {
		t.drop(w, []*pb.LockID{d.Id})
	}
	t.table.Add(d)
	w.mayCarry = w.mayCarry && d.Client == 0 // a receipt lasts
	t.carried.set(w, carriedDecisions, concurrency.IDOf(d.Id), d)
}

func (t *decisionRecords) drop(w recordWriter, ids []*pb.LockID) {
	for _, id := range ids {
		if t.carried.takePacked(concurrency.IDOf(id)) == nil && t.table.Drop(id) {
			t.carried.delete(w, carriedDecisions, concurrency.IDOf(id))
		}
	}
}

func (t *decisionRecords) load(value []byte) error {
	d := &pb.Decision{}
	err := pb.DecodeStored(d, value)
	t.table.Add(d)
	return err
}

// split moves each decision with its anchor, which is where locks and retries will ask for it.
func (t *decisionRecords) split(right *decisionRecords, toLeft, toRight recordWriter) {
	var moved []*pb.LockID
	for _, d := range t.unpacked().All() {
		if keys.Contains(toRight.desc.Span, d.Anchor) {
			right.add(toRight, d.Decision)
			moved = append(moved, d.Id)
		}
	}
	t.drop(toLeft, moved)
}
