package query_test

import (
	"errors"
	"testing"
)

func TestLongChainsOfUndosEqualTheModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+4**seeds; seed++ {
		l := newLedger(t, seed, map[string]int{})
		l.undoing = true
		for range 4 {
			l.transact()
		}
		for step := range 24 {
			if err := errors.Join(l.rewind(true), l.checkReads()); err != nil {
				t.Fatalf("step %d: %v\nrepeat with: go test ./internal/storage/query -run LongChainsOfUndos -seed %d -seeds 1", step, err, seed)
			}
		}
		l.close()
	}
}
