package chain

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// List packs transactions for Listed. It sorts its argument.
func List(txns []uint64) (packed []byte) {
	slices.Sort(txns)
	for _, txn := range slices.Compact(txns) {
		packed = binary.BigEndian.AppendUint64(packed, txn)
	}
	return packed
}

// Listed reports whether a list has a transaction.
func Listed(packed []byte, txn uint64) bool { return Exception{Txn: txn}.in(packed, nil) }

// Exception names a transaction that is kept or discarded. Among millions, two may have one hash.
type Exception struct {
	Txn uint64
	At  int64
}

// ExceptionBytes is the size of one in a piece.
const ExceptionBytes = 12

// Sort orders exceptions as pieces have them, and drops those that repeat.
func Sort(all []Exception) []Exception {
	slices.SortFunc(all, func(a, b Exception) int { return cmp.Or(cmp.Compare(a.Txn, b.Txn), cmp.Compare(a.At, b.At)) })
	return slices.Compact(all)
}

// Piece packs the transactions that have become exceptions, and those that no longer are. Both must be sorted.
func Piece(added, withdrawn []Exception) *pb.Exceptions {
	pack := func(all []Exception) (txns, times []byte) {
		for _, x := range all {
			txns, times = binary.BigEndian.AppendUint64(txns, x.Txn), binary.BigEndian.AppendUint32(times, uint32(x.At))
		}
		return txns, times
	}
	piece := new(pb.Exceptions)
	piece.Transactions, piece.Times = pack(added)
	piece.Withdrawn, piece.WithdrawnTimes = pack(withdrawn)
	return piece
}

// in reports whether a list has the transaction. One without times goes by the hash alone.
func (x Exception) in(txns, times []byte) bool {
	n := len(txns) / 8
	txn := func(i int) uint64 { return binary.BigEndian.Uint64(txns[8*i:]) }
	if n == 0 || x.Txn < txn(0) || x.Txn > txn(n-1) {
		return false
	}
	for i := sort.Search(n, func(i int) bool { return txn(i) >= x.Txn }); i < n && txn(i) == x.Txn; i++ {
		if len(times) < 4*n || binary.BigEndian.Uint32(times[4*i:]) == uint32(x.At) {
			return true
		}
	}
	return false
}
