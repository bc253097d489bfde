package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// Followers keep a backlog for a while after any silence, and here there is always a recent one.
func TestErasureIsPurgedThoughANodeKeepsStalling(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		stop := y.stallOverABacklog(1, 1500*time.Millisecond, 1500*time.Millisecond)
		y.eraseSoon(y.tenants[0])
		y.awaitPurged()
		stop()
		y.end()
	})
}

func TestErasureIsHiddenAndPurgedUnderStallsOfAnyLength(t *testing.T) {
	for _, rhythm := range []struct{ stall, gap time.Duration }{
		{1500 * time.Millisecond, 300 * time.Millisecond}, {4 * time.Second, time.Second}, {7 * time.Second, 2 * time.Second},
	} {
		t.Run(rhythm.stall.String(), func(t *testing.T) {
			play(t, calm(3), func(c *cluster) {
				y := c.newTenancy(2)
				stop := y.stallOverABacklog(c.world.Rand.IntN(3), rhythm.stall, rhythm.gap)
				stopReading := c.meanwhile(40*time.Millisecond, y.read)
				y.eraseSoon(y.tenants[0])
				y.awaitPurged()
				stop()
				c.driver.Sleep(3 * time.Second) // in which the node may be sent entries that it missed
				y.searchDisks(y.tenants[0])
				stopReading()
				y.end()
			})
		})
	}
}

// stallOverABacklog has a replica's node stall again and again, and returns once a backlog has the first tenant's secret.
func (y *tenancy) stallOverABacklog(replica int, stall, gap time.Duration) (stop func()) {
	y.pinAll()
	y.writeEach("right", 200) // so that a snapshot would be larger
	m := y.replicasOf("t")[replica]
	stop = y.meanwhile(0, func(a *actor) {
		resume := y.pause(m)
		a.process.Sleep(stall)
		resume()
		a.process.Sleep(gap)
	})
	for n := 0; !slices.ContainsFunc(y.filesWith(y.tenants[0]), func(file string) bool { return strings.Contains(file, "backlog") }); n++ {
		if y.writeEach("right", 10); n == 100 {
			y.fail("scenario", "no backlog has the secret")
		}
	}
	return stop
}
