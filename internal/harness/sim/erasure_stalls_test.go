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
		y.pinAll()
		y.writeEach("right", 200) // so that a snapshot would be larger
		m := c.replicasOf("t")[1]
		stop := c.meanwhile(0, func(a *actor) {
			resume := c.pause(m)
			a.process.Sleep(1500 * time.Millisecond)
			resume()
			a.process.Sleep(1500 * time.Millisecond)
		})
		for n := 0; !slices.ContainsFunc(y.filesWith(y.tenants[0]), func(file string) bool { return strings.Contains(file, "backlog") }); n++ {
			if y.writeEach("right", 10); n == 100 {
				c.fail("scenario", "no backlog has the secret")
			}
		}
		y.eraseSoon(y.tenants[0])
		y.awaitPurged()
		stop()
		y.end()
	})
}
