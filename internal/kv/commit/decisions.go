package commit

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// Decision is a transaction record: the outcome of one attempt, kept in the range of its anchor key.
type Decision struct {
	*pb.Decision
	// resolved says that no lock can still need the decision. It is a leader's knowledge, not logged.
	resolved  bool
	finishing bool
	dropped   bool
	// sweptBy is the leadership that has logged its removal, if any.
	sweptBy *term
}

type requestID struct{ client, sequence uint64 }

// Decisions is a range's decisions. There may be a million. Every replica has them, and stores them by itself.
type Decisions struct {
	// list is in about the order in which they were added.
	list []*Decision
	byID map[concurrency.LockID]*Decision
	// byRequest has those by which retries find their earlier tries.
	byRequest map[requestID]*Decision
	receipts  int
}

// Len counts them all.
func (t *Decisions) Len() int { return len(t.byID) }

// Receipts counts those that serve retries.
func (t *Decisions) Receipts() int { return t.receipts }

// All returns them in about the order in which they were added.
func (t *Decisions) All() []*Decision {
	t.compact()
	return t.list
}

// Find returns an attempt's decision, or nil.
func (t *Decisions) Find(id *pb.LockID) *Decision { return t.byID[concurrency.IDOf(id)] }

// Receipt returns the one that an earlier try of a transaction has left for its retries, or nil.
func (t *Decisions) Receipt(of *pb.Txn) *Decision {
	return t.byRequest[requestID{of.Client, of.Sequence}]
}

// Drop reports whether there was a decision to remove.
func (t *Decisions) Drop(id *pb.LockID) bool {
	d := t.Find(id)
	if d == nil {
		return false
	}
	d.dropped = true
	delete(t.byID, concurrency.IDOf(id))
	if request := (requestID{d.Client, d.Sequence}); t.byRequest[request] == d {
		delete(t.byRequest, request)
	}
	if d.Client != 0 {
		t.receipts--
	}
	if len(t.list) > 2*len(t.byID) { // a drop may come with every command, so it must not look at them all
		t.compact()
	}
	return true
}

// Add takes over a decision whose attempt has none.
func (t *Decisions) Add(d *pb.Decision) {
	if t.byID == nil {
		t.byID, t.byRequest = map[concurrency.LockID]*Decision{}, map[requestID]*Decision{}
	}
	known := &Decision{Decision: d, resolved: len(d.Prepared) == 0}
	t.list = append(t.list, known)
	if t.byID[concurrency.IDOf(d.Id)] = known; d.Client != 0 {
		t.byRequest[requestID{d.Client, d.Sequence}] = known
		t.receipts++
	}
}

// compact takes those that have been dropped out of the list.
func (t *Decisions) compact() {
	// Usually just the oldest of very many have gone.
	for len(t.list) > 0 && t.list[0].dropped {
		t.list[0], t.list = nil, t.list[1:]
	}
	if len(t.list) > len(t.byID) {
		t.list = slices.DeleteFunc(t.list, func(d *Decision) bool { return d.dropped })
	}
}
