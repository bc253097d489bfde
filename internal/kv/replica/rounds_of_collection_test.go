package replica

import (
	"slices"
	"testing"
)

func TestRangesThatBeganTogetherAreCollectedApart(t *testing.T) {
	const began, step, ranges = 1_800_000_000_000_000, 6 * 3600e6, 800
	var inTenth [10]int
	for id := range uint64(ranges) {
		first := nextRound(id, began, step)
		if first <= began || first > began+step {
			t.Fatalf("range %d waits for %d µs", id, first-began)
		}
		if second := nextRound(id, first+2e6, step); second != first+step {
			t.Fatalf("a round that was late has moved the next of range %d", id)
		}
		inTenth[(first-began-1)*10/step]++
	}
	if slices.Max(inTenth[:]) > ranges/9 {
		t.Errorf("the tenths of a round have %v ranges", inTenth)
	}
}
