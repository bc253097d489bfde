package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Two of five nodes hold a range's majority, and go on writing behind a partition. The other three
// cannot know how far those clocks have run, so they must not name a time that covers every write.
func TestNowIsRefusedWhileARangeIsOutOfReach(t *testing.T) {
	play(t, calm(5), func(c *cluster) {
		away := c.replicasOf("a")[:2]
		c.admin.timeout = 4 * time.Second
		addresses := []string{away[0].address, away[1].address}
		mend := c.separate(addresses, c.others(away...))
		c.driver.Sleep(2 * time.Second)
		for _, m := range c.machines {
			if resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_Now{Now: &pb.Now{}}}); !slices.Contains(away, m) && resp.Error == nil {
				c.fail("scenario", "%s says that no write is later than %d", m.address, resp.At)
			}
		}
		mend()
		c.write("a")
		if c.admin.now() == 0 {
			c.fail("scenario", "now is still refused once every range is back")
		}
	})
}
