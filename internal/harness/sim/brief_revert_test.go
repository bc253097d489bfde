package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The simulator cannot revert a machine within one lease. But a reverted machine is in just the state of one that was paused for as long,
// and only its followers know whether it wrote meanwhile. So the leader loses the time that a write takes, and hears from no follower.
func TestBrieflyRevertedLeaderAnswersAReadByRound(t *testing.T) {
	playByRounds(t, func(b *byRounds) {
		const lost = 14 * time.Millisecond
		b.put(b.leader, "new")
		if b.driver.Sleep(lost - 2*time.Millisecond); b.get(b.leader, roundsKey) != "new" {
			b.fail("scenario", "no write fits in %v", lost)
		}
		b.driver.Sleep(150 * time.Millisecond)
		defer b.leaveOnlyRounds()()
		b.during(b.freezeMachine(b.leader), lost)
		var verdict error
		if b.get(b.leader, roundsKey) != "" {
			verdict = errors.New("the leader answers, though it may have forgotten a write")
		}
		knownbug.Shows(t, "may have forgotten", verdict)
	})
}
