package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// One kept transaction has written in every range. Each half of a range that splits as its piece is on the way must get that.
func TestStagingCostsOneRequestForEachNode(t *testing.T) {
	t.Parallel()
	const nodes = 3
	for _, splits := range []bool{false, true} {
		t.Run(fmt.Sprint("splits ", splits), func(t *testing.T) {
			play(t, longMemory(nodes), func(c *cluster) {
				for i := 2; i < len(keySpace); i += 2 {
					c.eventually("a split", func() error { return c.admin.split(keySpace[i]) })
				}
				c.driver.Sleep(3 * time.Second)
				to := c.write(keySpace...)
				c.require("a bad write", &c.admin.put("bad", keySpace...).Call, check.OK)
				c.require("a good write", &c.admin.put("good", keySpace[0]).Call, check.OK)
				requests, batched := 0, 0
				c.network.Lag = func(req *pb.Request) time.Duration {
					if !isStage(req) {
						return 0
					}
					if requests, batched = requests+1, batched+len(req.GetStage().Pieces); splits {
						return 500 * time.Millisecond
					}
					return 0
				}
				r := rewindOf(everything, to, "bad")
				if c.admin.startRewind(r); splits {
					c.await(time.Second, isStage)
					for i := 1; i < len(keySpace); i += 2 {
						c.eventually("a split", func() error { return c.admin.split(keySpace[i]) })
					}
				}
				if job := c.finishRepair(r); job.Account.Kept != 1 || batched == 0 || !splits && requests >= nodes {
					c.fail("scenario", "%d requests had %d pieces in batches, and the job is %+v", requests, batched, job)
				}
			})
		})
	}
}
