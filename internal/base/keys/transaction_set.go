package keys

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// MaxListedTransactions bounds the ids that a rewind may list. Every node with one of its ranges holds them while it is planned.
	MaxListedTransactions = 10_000_000
	// MaxTransactionPiece is the most that one request stores.
	MaxTransactionPiece = 20_000
	// MaxTransactionPieces is the most that one list may be stored in.
	MaxTransactionPieces = 2_000
	// TransactionBytes is the size of one in a TransactionSet.
	TransactionBytes = 12
)

// TransactionSet is the ids of some transactions, packed and sorted, so that it can be searched where it lies.
// An id is the transaction's hash and then the low 4 bytes of its timestamp, which tell two with one hash apart.
// Both are big-endian. Ranges log such sets, so this is part of the disk format.
type TransactionSet []byte

// Append adds an id, which must sort after those in the set.
func (s TransactionSet) Append(txn uint64, at int64) TransactionSet {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(s, txn), uint32(at))
}

// Len returns the number of ids.
func (s TransactionSet) Len() int { return len(s) / TransactionBytes }

// Slice returns the ids from one index up to another.
func (s TransactionSet) Slice(from, to int) TransactionSet {
	return s[from*TransactionBytes : to*TransactionBytes]
}

// Hash returns the hash of the ith.
func (s TransactionSet) Hash(i int) uint64 { return binary.BigEndian.Uint64(s[i*TransactionBytes:]) }

// Search returns the index of the first id whose hash is at least txn.
func (s TransactionSet) Search(txn uint64) int {
	// Hashes are random, so a branch on each comparison would be mispredicted half of the time. This bisects by arithmetic.
	first := 0
	for n := s.Len(); n > 0; n /= 2 {
		_, below := bits.Sub64(s.Hash(first+n/2), txn, 0)
		first += (n - n/2) * int(below)
	}
	return first
}

// Has reports whether the set has a transaction.
func (s TransactionSet) Has(txn uint64, at int64) bool {
	if s.Len() == 0 || txn < s.Hash(0) || txn > s.Hash(s.Len()-1) {
		return false
	}
	for i := s.Search(txn); i < s.Len() && s.Hash(i) == txn; i++ {
		if binary.BigEndian.Uint32(s[i*TransactionBytes+8:]) == uint32(at) {
			return true
		}
	}
	return false
}

// Valid reports whether the bytes are whole ids, in order and without repeats.
func (s TransactionSet) Valid() bool {
	for i := 1; i < s.Len(); i++ {
		if bytes.Compare(s.Slice(i-1, i), s.Slice(i, i+1)) >= 0 {
			return false
		}
	}
	return len(s)%TransactionBytes == 0
}

// TransactionListsOf returns the lists that a page names: in its filter, as a previewed rewind's exceptions, and in its rulings.
func TransactionListsOf(p *pb.Page) (lists []*pb.TransactionList) {
	add := func(list *pb.TransactionList) {
		if list != nil {
			lists = append(lists, list)
		}
	}
	after := AfterRewindOf(p)
	filter := cmp.Or(after.GetRule().GetFilter(), p.GetChains().GetRule().GetFilter(), p.GetPlan().GetRule().GetFilter(), p.GetChosen().GetFilter(), p.GetWritesIn().GetFilter(),
		p.GetFix().GetRule().GetFilter())
	add(filter.GetList())
	add(cmp.Or(after.GetExceptions(), p.GetFix().GetExceptions()))
	for _, r := range slices.Concat(p.GetChains().GetRulings(), p.GetPlan().GetRulings()) {
		add(r.GetFilter().GetList())
	}
	return lists
}

func checkTransactionList(l *pb.TransactionList) error {
	if len(l.GetDigest()) != sha256.Size || l.Count == 0 || len(l.Ids) > 0 {
		return invalid("a list of transactions is named by its digest and its length")
	}
	return within("the list", int(min(l.Count, 1<<62)), "transactions", MaxListedTransactions)
}

// CheckPutTransactionList refuses a malformed piece of a list.
func CheckPutTransactionList(p *pb.PutTransactionList) error {
	ids := TransactionSet(p.GetIds())
	if !ids.Valid() {
		return invalid("the ids of a list of transactions must be sorted and distinct")
	}
	return cmp.Or(checkTransactionList(p.GetList()), CheckSpans(p.GetSpans()), within("a piece of the list", ids.Len(), "transactions", MaxTransactionPiece))
}

func checkSearch(p *pb.PreviewRewind) error {
	s := p.GetSearch()
	if s != nil && (p.Rule.GetUndoes() != 0 || p.Rule.GetListed()) {
		return invalid("an undo, and a rewind of a long list of keys, cannot list the transactions that they take back; list their changes instead")
	}
	if s.GetTakenBack() && (s.Where != "" || s.IdsOnly) {
		return invalid("the transactions that a rewind takes back are listed whole and unfiltered")
	}
	return cmp.Or(checkTime(min(s.GetAfter(), s.GetWidth())), checkExpressions(s.GetWhere(), nil))
}
