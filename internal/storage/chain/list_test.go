package chain

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAListIsSearchedHoweverItsHashesAreSpread(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		hashes, shift := make([]uint64, 1+r.IntN(300)), []int{0, 1, 40, 56}[r.IntN(4)]
		for i := range hashes {
			hashes[i] = r.Uint64() >> shift
		}
		list := List(slices.Clone(hashes))
		for _, hash := range hashes {
			if !Listed(list, hash) || Listed(list, hash+1) != slices.Contains(hashes, hash+1) {
				t.Fatalf("the search for %d, or for the next, fails among %v", hash, hashes)
			}
		}
	}
}
