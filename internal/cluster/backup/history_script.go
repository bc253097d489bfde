package backup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// These finders tell what a script has deleted, and what a restore of that would take from others.

// deletionsFinder lists all of one writer's transactions that deleted keys, or none.
type deletionsFinder struct {
	*pb.DeletionsQuery
	found map[uint64]*pb.BackupDeletion
	// incomplete says that they are too many, or that one has no id.
	incomplete bool
}

func (f *deletionsFinder) version(v *pb.KeyVersion) error {
	if f.incomplete {
		return errEnough
	} else if v.Exists || v.Tag != f.Tag || v.User != f.User {
		return nil
	}
	txn := transactionOf(v)
	if f.found[txn] == nil {
		f.found[txn] = &pb.BackupDeletion{By: versionOf(v)}
	}
	f.found[txn].Keys++
	f.incomplete = txn == 0 || len(f.found) > keys.MaxListedDeletions
	return nil
}

func (f *deletionsFinder) answer(out *pb.BackupFindings) {
	if out.Page.More = f.incomplete; !f.incomplete {
		out.Deletions = slices.SortedFunc(maps.Values(f.found), func(x, y *pb.BackupDeletion) int { return cmp.Compare(x.By.Transaction, y.By.Transaction) })
	}
}

// transactionSet has the sorted ids of a FootprintQuery.
type transactionSet []uint64

func transactionsOf(q *pb.FootprintQuery) transactionSet {
	return slices.Sorted(slices.Values(q.Transactions))
}

func (s transactionSet) chooses(v *pb.KeyVersion) (found bool) {
	if v != nil {
		_, found = slices.BinarySearch(s, transactionOf(v))
	}
	return found
}

// othersFinder counts the versions that some transactions did not write.
type othersFinder struct {
	transactionSet
	count uint64
}

func (f *othersFinder) version(v *pb.KeyVersion) error {
	if !f.chooses(v) {
		f.count++
	}
	return nil
}

func (f *othersFinder) answer(out *pb.BackupFindings) { out.Page.Count = f.count }
