package fix

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// namedConflicts is how many an account names.
const namedConflicts = 20

// Tally gathers a fix's account and its progress. It is safe for concurrent use.
type Tally struct {
	// Notify, if set, is told of the progress. It must not block.
	Notify func(*pb.Progress)

	mu          sync.Mutex
	account     pb.FixAccount
	step        pb.Progress_Step
	done, total uint64
	// trouble is the latest error that the work has been repeated after, until something succeeds.
	trouble error
	// unanswered is the latest expiry of a request that may still be writing.
	unanswered int64
}

// Account returns what has been counted so far.
func (t *Tally) Account() *pb.FixAccount {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.account.CloneVT()
}

// Trouble returns what holds the work up, or nil.
func (t *Tally) Trouble() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.trouble
}

// Unanswered returns the latest date of a try that may yet commit uncounted, or 0.
func (t *Tally) Unanswered() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.unanswered
}

func (t *Tally) add(a *pb.FixAccount) {
	t.mu.Lock()
	defer t.mu.Unlock()
	addAccount(&t.account, a)
	t.trouble = nil
}

func (t *Tally) fail(err error, expires int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.trouble, t.unanswered = err, max(t.unanswered, expires)
}

func (t *Tally) begin(step pb.Progress_Step, total int) {
	t.mu.Lock()
	t.step, t.done, t.total = step, 0, uint64(total)
	t.mu.Unlock()
	t.advance(0)
}

func (t *Tally) advance(done int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.done += uint64(done); t.Notify != nil {
		t.Notify(&pb.Progress{Step: t.step, Done: t.done, Total: t.total})
	}
}

func addAccount(sum, a *pb.FixAccount) {
	if a == nil {
		return
	}
	sum.Fixed, sum.Transactions, sum.Unchanged = sum.Fixed+a.Fixed, sum.Transactions+a.Transactions, sum.Unchanged+a.Unchanged
	sum.Puts, sum.Deletes, sum.Adds = sum.Puts+a.Puts, sum.Deletes+a.Deletes, sum.Adds+a.Adds
	sum.First, sum.Last = rows.Earlier(sum.First, a.First), max(sum.Last, a.Last)
	for _, r := range a.Reasons {
		countKept(sum, r.Reason, r.Count)
	}
	for _, c := range a.Conflicts {
		name(sum, c.Key, c)
	}
	for _, w := range a.LaterWriters {
		sum.LaterWriters = pb.AddLaterWriter(sum.LaterWriters, w)
	}
}

func countKept(a *pb.FixAccount, reason pb.FixReason, n uint64) {
	i, found := slices.BinarySearchFunc(a.Reasons, reason, func(r *pb.ReasonCount, reason pb.FixReason) int { return cmp.Compare(r.Reason, reason) })
	if !found {
		a.Reasons = slices.Insert(a.Reasons, i, &pb.ReasonCount{Reason: reason})
	}
	a.Reasons[i].Count += n
	a.Kept += n
}

// keep counts some transactions that stay, and names a key of theirs.
func keep(a *pb.FixAccount, key []byte, why *pb.FixConflict, n int) {
	countKept(a, why.Reason, uint64(n))
	name(a, key, why)
}

// name keeps the first conflicts by key, whatever the order in which they are found.
func name(a *pb.FixAccount, key []byte, why *pb.FixConflict) {
	i, found := slices.BinarySearchFunc(a.Conflicts, why, func(c, why *pb.FixConflict) int {
		return cmp.Or(bytes.Compare(c.Key, key), cmp.Compare(c.Reason, why.Reason), cmp.Compare(c.ByAt, why.ByAt))
	})
	if !found && i < namedConflicts {
		named := why.CloneVT()
		named.Key = key
		a.Conflicts = slices.Insert(a.Conflicts, i, named)
		a.Conflicts = a.Conflicts[:min(len(a.Conflicts), namedConflicts)]
	}
}

// countWritten counts one of the fix's transactions. at is 0 in a preview.
func countWritten(a *pb.FixAccount, fixed int, writes []*pb.Write, at int64) {
	a.Fixed, a.Transactions = a.Fixed+uint64(fixed), a.Transactions+1
	a.First, a.Last = rows.Earlier(a.First, at), max(a.Last, at)
	for _, w := range writes {
		switch w.Kind {
		case pb.Write_ADD:
			a.Adds++
		case pb.Write_DELETE:
			a.Deletes++
		default:
			a.Puts++
		}
	}
}

// sorted makes a set of packed ids that are in no order.
func sorted(ids keys.TransactionSet) keys.TransactionSet {
	if ids.Len() < 2 {
		return ids
	}
	each := make([][keys.TransactionBytes]byte, ids.Len())
	for i := range each {
		each[i] = [keys.TransactionBytes]byte(ids.Slice(i, i+1))
	}
	slices.SortFunc(each, func(a, b [keys.TransactionBytes]byte) int { return bytes.Compare(a[:], b[:]) })
	set := make(keys.TransactionSet, 0, len(ids))
	for _, id := range slices.Compact(each) {
		set = append(set, id[:]...)
	}
	return set
}
