package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// decision is a transaction record: the outcome of one attempt, kept in the range of its anchor key.
type decision struct {
	*pb.Decision
	// resolved says that no lock can still need the decision. It is a leader's knowledge, not logged.
	resolved  bool
	finishing bool
	dropped   bool
	// sweptBy is the leadership that has logged its removal, if any.
	sweptBy *leadership
}

// decisionTable is a range's decisions. There may be a million.
type decisionTable struct {
	// list is in about the order in which they were added or loaded. It and byID lack those that are packed.
	list []*decision
	byID map[concurrency.LockID]*decision
	// byRequest has those by which retries find their earlier tries.
	byRequest map[requestID]*decision
	// receipts counts those that serve retries.
	receipts int
	carried  carriedSet
}

func (t *decisionTable) len() int { return len(t.byID) + t.carried.packed }

func (t *decisionTable) all() []*decision {
	t.carried.unpack(t)
	t.compact()
	return t.list
}

// find returns an attempt's decision, or nil.
func (t *decisionTable) find(id *pb.LockID) *decision {
	t.carried.unpack(t)
	return t.byID[concurrency.IDOf(id)]
}

func (t *decisionTable) remember(d *pb.Decision) {
	if t.byID == nil {
		t.byID, t.byRequest = map[concurrency.LockID]*decision{}, map[requestID]*decision{}
	}
	known := &decision{Decision: d, resolved: len(d.Prepared) == 0}
	t.list = append(t.list, known)
	if t.byID[concurrency.IDOf(d.Id)] = known; d.Client != 0 {
		t.byRequest[requestID{d.Client, d.Sequence}] = known
		t.receipts++
	}
}

// add takes d over, so d must not point into a log entry, all of which it would keep in memory.
func (t *decisionTable) add(w recordWriter, d *pb.Decision) {
	if t.find(d.Id) != nil {
		t.drop(w, []*pb.LockID{d.Id})
	}
	t.remember(d)
	w.mayCarry = w.mayCarry && d.Client == 0 // a receipt lasts
	t.carried.set(w, carriedDecisions, concurrency.IDOf(d.Id), d)
}

func (t *decisionTable) drop(w recordWriter, ids []*pb.LockID) {
	for _, id := range ids {
		if t.carried.takePacked(concurrency.IDOf(id)) != nil {
			continue
		}
		if d := t.byID[concurrency.IDOf(id)]; d != nil {
			d.dropped = true
			delete(t.byID, concurrency.IDOf(id))
			if request := (requestID{d.Client, d.Sequence}); t.byRequest[request] == d {
				delete(t.byRequest, request)
			}
			if d.Client != 0 {
				t.receipts--
			}
			t.carried.delete(w, carriedDecisions, concurrency.IDOf(id))
		}
	}
	if len(t.list) > 2*len(t.byID) { // a drop may come with every command, so it must not look at them all
		t.compact()
	}
}

// compact takes those that have been dropped out of the list.
func (t *decisionTable) compact() {
	// Usually just the oldest of very many have gone.
	for len(t.list) > 0 && t.list[0].dropped {
		t.list[0], t.list = nil, t.list[1:]
	}
	if len(t.list) > len(t.byID) {
		t.list = slices.DeleteFunc(t.list, func(d *decision) bool { return d.dropped })
	}
}

func (t *decisionTable) load(value []byte) error {
	d := &pb.Decision{}
	err := pb.DecodeStored(d, value)
	t.remember(d)
	return err
}

// split moves each decision with its anchor, which is where locks and retries will ask for it.
func (t *decisionTable) split(right *decisionTable, toLeft, toRight recordWriter) {
	var moved []*pb.LockID
	for _, d := range t.all() {
		if keys.Contains(toRight.desc.Span, d.Anchor) {
			right.add(toRight, d.Decision)
			moved = append(moved, d.Id)
		}
	}
	t.drop(toLeft, moved)
}
