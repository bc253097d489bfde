package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// TestBytesAndLoad holds the same cluster to 15% in the other direction.
func TestNodeWithTooLittleLoadIsLeftSo(t *testing.T) {
	c := skewed(t)
	for c.now < 5*loadMemory {
		c.step()
	}
	c.settle(5 * time.Minute)
	var verdict error
	if short := c.survey().short; max(short[replicaLoad], short[leaderLoad]) > 0.15 {
		verdict = fmt.Errorf("a node's load is over 15%% below the mean: %.2f", short)
	}
	knownbug.Shows(t, "below the mean", verdict)
}
