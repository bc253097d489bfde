package keys

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func setOfHashes(random *rand.Rand, n, shift int) (set TransactionSet, hashes []uint64) {
	for range n {
		hashes = append(hashes, random.Uint64()>>random.IntN(shift+1))
	}
	slices.Sort(hashes)
	for i, hash := range hashes {
		set = set.Append(hash, int64(i))
	}
	return set, hashes
}

func TestSearchAgreesWithBisection(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for n := range 300 {
		set, hashes := setOfHashes(random, n, n%3*32) // from even to very skewed, with repeats
		for _, near := range append([]uint64{0, random.Uint64()}, hashes...) {
			for _, txn := range []uint64{near - 1, near, near + 1} {
				if want, _ := slices.BinarySearch(hashes, txn); set.Search(txn) != want {
					t.Fatalf("among %d, %d is found at %d and not %d", n, txn, set.Search(txn), want)
				}
			}
		}
	}
}

func BenchmarkTransactionSet(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	set, _ := setOfHashes(random, 10_000, 0)
	for b.Loop() {
		set.Has(random.Uint64(), 0)
	}
}
