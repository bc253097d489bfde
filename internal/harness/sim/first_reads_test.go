package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// For one sync after the clocks are set, a leader's lease has a bound from before that. A read that was dated by it
// would give a new cluster a horizon in 1970, or a new client a time from before a full stop.
func TestFirstReadsAreOfThePresent(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			s := calm(nodes)
			s.syncTime, s.settings.SingleNode = 60*time.Millisecond, nodes == 1
			play(t, s, func(c *cluster) {
				const outage = 20 * time.Second
				written := c.write("a")
				for range 4 {
					c.during(c.onAll(c.machines, c.powerOff), outage)
					var read *pb.Response
					c.within(20*time.Second, "a read", func() error {
						for _, m := range c.machines {
							if read = c.admin.ask(m, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: toBytes([]string{"a"})}}}); read.Error == nil {
								return nil
							}
						}
						return read.Error
					})
					if after := time.Duration(read.GetGet().At-written) * time.Microsecond; after < outage/2 {
						c.fail("scenario", "after an outage of %v, a read is dated only %v after the last write", outage, after)
					}
					written = c.write("a")
				}
			})
		})
	}
}
