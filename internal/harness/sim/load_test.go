//go:build integration

package sim

import (
	"fmt"
	"testing"
)

// Virtual time offers the same rate on any machine. A split takes two periods of five seconds above 10,000 requests a second.
func TestSplitByLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("each case makes 200,000 requests")
	}
	const count = 20_000
	for _, c := range []struct {
		name   string
		rate   int
		key    func(n int) int
		ranges int
	}{
		{"spread", 12_000, func(n int) int { return n * 7919 % count }, 2},
		{"spread but light", 8_000, func(n int) int { return n * 7919 % count }, 1},
		{"one hot key", 12_000, func(int) int { return count / 2 }, 1},
		{"ascending", 12_000, func(n int) int { return n }, 1},
		{"descending", 12_000, func(n int) int { return 1e6 - n }, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			splits := splitsAfter(t, 1<<20, nil, readAt(c.rate, func(n int) []byte { return fmt.Appendf(nil, "k%07d", c.key(n)) }))
			if len(splits)+1 != c.ranges {
				t.Errorf("there are %d ranges, and should be %d", len(splits)+1, c.ranges)
			}
		})
	}
}
