package keys

import (
	"slices"
	"testing"
)

func TestSearchOfATransactionSetAgreesWithBisection(t *testing.T) {
	var set TransactionSet
	var hashes []uint64
	for n := range uint64(70) {
		for top := range uint64(128) {
			if want, _ := slices.BinarySearch(hashes, top<<57); set.Search(top<<57) != want {
				t.Fatalf("among %d, hash %d is found at %d, not %d", n, top, set.Search(top<<57), want)
			}
		}
		hash := (n*2/3*2 + 1) << 57 // some are equal, and some have the top bit
		set, hashes = set.Append(hash, int64(n)), append(hashes, hash)
	}
}
