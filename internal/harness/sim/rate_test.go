package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// Tries wait in their user's queue while their callers give up and send others, and while leaders change.
func TestWritesThatWaitForARateApplyOnce(t *testing.T) {
	const rate, nodes = 10, 3
	play(t, longMemory(nodes), func(c *cluster) {
		c.write(keySpace...)
		c.eventually("the user's rate", func() error {
			ctx, cancel := c.admin.context()
			defer cancel()
			added := c.admin.client.PutUser(ctx, client.User{Name: users[0]}, "token")
			_, err := c.admin.client.SetRate(ctx, users[0], rate)
			return errors.Join(added, err)
		})
		began, served := c.world.Now(), map[string]int{}
		var stops []func()
		for i := range 24 {
			stops = append(stops, c.meanwhile(10*time.Millisecond, func(a *actor) {
				a.user = users[i/22]
				if a.put("", keySpace[i%len(keySpace)], keySpace[(i+5)%len(keySpace)]).Outcome == check.OK {
					served[a.user]++
				}
			}))
		}
		c.driver.Sleep(2 * time.Second)
		c.during(c.powerOff(c.replicasOf("a")[0]), 2*time.Second)
		c.driver.Sleep(time.Second)
		limited, free, allowed := served[users[0]], served[users[1]], int(nodes*rate*((c.world.Now()-began).Seconds()+1))
		for _, stop := range stops {
			stop()
		}
		if limited == 0 || limited > allowed || free == 0 {
			c.fail("scenario", "the limited user made %d writes of the %d allowed, and the other %d", limited, allowed, free)
		}
	})
}
