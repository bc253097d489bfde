package replica

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
)

// decisionRecords is a range's decisions, with their stored form.
type decisionRecords struct {
	table commit.Decisions
	// carried are those that came in the applied record, where releases 0.5.0 and 0.6.0 put some, until that is next saved.
	carried []*pb.Decision
}

// add takes d over, so d must not point into a log entry, all of which it would keep in memory.
func (t *decisionRecords) add(w recordWriter, d *pb.Decision) {
	t.table.Drop(d.Id)
	t.table.Add(d)
	w.set(keyOfAttempt(decisionKey, d.Id), d)
}

func (t *decisionRecords) drop(w recordWriter, ids []*pb.LockID) {
	for _, id := range ids {
		if t.table.Drop(id) {
			w.delete(keyOfAttempt(decisionKey, id))
		}
	}
}

// storeCarried gives records of their own to those that are left of them.
func (t *decisionRecords) storeCarried(w recordWriter) {
	for _, d := range t.carried {
		if left := t.table.Find(d.Id); left != nil {
			w.set(keyOfAttempt(decisionKey, d.Id), left.Decision)
		}
	}
	t.carried = nil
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
	for _, d := range t.table.All() {
		if keys.Contains(toRight.desc.Span, d.Anchor) {
			right.add(toRight, d.Decision)
			moved = append(moved, d.Id)
		}
	}
	t.drop(toLeft, moved)
}
