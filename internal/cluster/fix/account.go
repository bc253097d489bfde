package fix

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// namedConflicts is how many an account names.
const namedConflicts = 20

// Tally follows a fix's progress. It is safe for concurrent use.
type Tally struct {
	// Notify, if set, is told of the progress. It must not block.
	Notify func(*pb.Progress)

	mu          sync.Mutex
	step        pb.Progress_Step
	done, total uint64
	// trouble is the latest error that the work has been repeated after, until something succeeds.
	trouble error
}

// Trouble returns what holds the work up, or nil.
func (t *Tally) Trouble() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.trouble
}

func (t *Tally) noteTrouble(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.trouble = err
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
	for _, r := range a.Reasons {
		countKept(sum, r.Reason, r.Count)
	}
	for _, c := range a.Conflicts {
		name(sum, c.Key, c)
	}
	addLaterWriters(sum, a.LaterWriters)
}

func addLaterWriters(a *pb.FixAccount, writers []*pb.LaterWriter) {
	for _, w := range writers {
		a.LaterWriters = pb.AddLaterWriter(a.LaterWriters, w)
	}
}

// negated returns an account that cancels another's counts when it is added.
func negated(a *pb.FixAccount) *pb.FixAccount {
	n := &pb.FixAccount{Fixed: -a.Fixed, Transactions: -a.Transactions, Unchanged: -a.Unchanged, Puts: -a.Puts, Deletes: -a.Deletes, Adds: -a.Adds}
	for _, r := range a.Reasons {
		countKept(n, r.Reason, -r.Count)
	}
	return n
}

func countKept(a *pb.FixAccount, reason pb.FixReason, n uint64) {
	i, found := slices.BinarySearchFunc(a.Reasons, reason, func(r *pb.ReasonCount, reason pb.FixReason) int { return cmp.Compare(r.Reason, reason) })
	if !found {
		a.Reasons = slices.Insert(a.Reasons, i, &pb.ReasonCount{Reason: reason})
	}
	a.Kept += n
	if a.Reasons[i].Count += n; a.Reasons[i].Count == 0 {
		a.Reasons = slices.Delete(a.Reasons, i, i+1)
	}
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
		named.Key = bytes.Clone(key)
		a.Conflicts = slices.Insert(a.Conflicts, i, named)
		a.Conflicts = a.Conflicts[:min(len(a.Conflicts), namedConflicts)]
	}
}

// countFixed counts one of the fix's transactions, but not its writes.
func countFixed(a *pb.FixAccount, fixed int) {
	a.Fixed, a.Transactions = a.Fixed+uint64(fixed), a.Transactions+1
}

func countWrite(a *pb.FixAccount, kind pb.Write_Kind) {
	switch kind {
	case pb.Write_ADD:
		a.Adds++
	case pb.Write_DELETE:
		a.Deletes++
	default:
		a.Puts++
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
