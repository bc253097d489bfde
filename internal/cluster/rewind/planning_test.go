package rewind

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// If one fence lapses before another arrives, a transaction can commit between them, and only one range shows it.
func TestLapsedFencesRefuseNothing(t *testing.T) {
	simulate(t, 1, 2, func(c *cluster) {
		shown := 0
		c.chains = func(r *fakeRange) []chain.Write {
			if inFence := r.fence != nil; shown == 0 && inFence || shown == 1 && !inFence {
				shown++
				return []chain.Write{{At: c.epoch + 1, Txn: 2, Count: 2, Role: chain.Leaves, Counted: true}}
			}
			return nil
		}
		job, err := c.try(1, &pb.StartRewind{Spans: span(0, 2), To: c.epoch, OnlyTag: "bad"})
		c.check(err == nil, "starting: %v", err)
		job = c.wantEnd(job.Id, pb.Job_DONE)
		c.check(job.Attempt == 2 && job.Account.Undone == 1 && job.Account.Outside == 0, "the job ended as %v", job)
	})
}
