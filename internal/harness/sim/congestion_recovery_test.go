//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The network carries a third of the packets for two seconds, and every client restarts. After that it has room to spare.
func TestFleetRecoversFromCongestion(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes 150,000 calls")
	}
	t.Parallel()
	// The target is that no call fails, and that all are prompt within so many seconds. The backlog alone needs over two.
	const nodes, rate, target = 9, 3600, 5
	var verdict error
	inFleet(t, nodes, 100, 0, func(f *fleet) {
		c := &crowd{f: f, clients: make([]*client.Client, 24)}
		c.restart()
		f.driver.Go(func() { c.offer(rate) })
		caps := f.capPackets()
		caps.allow(0.3)
		c.restart()
		f.driver.Sleep(2 * time.Second)
		caps.allow(1.6)
		for second := 1; second == 1 || c.slow > c.prompt/100 || c.prompt < rate/2; second++ {
			c.prompt, c.slow = 0, 0
			p := f.countPost()
			f.driver.Sleep(time.Second)
			f.Logf("second %d: %d calls were prompt and %d slow, and the queues are %v ms:%v", second, c.prompt, c.slow, caps.queues(), p)
			if second == 1 && p.byKind["NOT_LEADER"] == nil || second == 60 {
				f.fail("scenario", "%d s after the congestion, %d calls were prompt and %d slow, and %d have failed:%v", second, c.prompt, c.slow, c.failed, p)
			} else if second > target || c.failed > 0 {
				verdict = fmt.Errorf("recovery took %d s, and %d calls failed", second, c.failed)
			}
		}
		c.stopped = true
	})
	knownbug.Shows(t, "^recovery took", verdict)
}
