package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// listed damages every key, and returns the rewind of some. The simulator's clients send more than three as a list.
func (c *cluster) listed() *rewind {
	r := rewindOf(points("a", "c", "cc", "e", "g", "h", "k", "m"), c.write(keySpace...), "")
	c.write(keySpace...)
	return r
}

func (c *cluster) finishListed(r *rewind) {
	if job := c.finishRepair(r); job.ListedKeys != 8 || job.SpanCount >= 8 {
		c.fail("scenario", "the keys did not go as a list: %+v", job)
	}
}

func TestListedRewindSurvivesSplitsAndItsCoordinator(t *testing.T) {
	play(t, longMemory(5), func(c *cluster) {
		r := c.listed()
		c.network.Sturdy = true
		c.network.Lag = func(req *pb.Request) time.Duration {
			if isStage(req) || isFence(req) {
				return c.world.Between(0, 200*time.Millisecond)
			}
			return 0
		}
		c.admin.startRewind(r)
		for _, key := range []string{"c", "g", "h", "l"} {
			c.eventually("a split", func() error { return c.admin.split(key) })
		}
		c.finishListed(r)
		c.finishRepair(c.admin.rewind(undoOf(r)))

		r = c.listed()
		c.killAtRewindStep(r, []func(*pb.Request) bool{isStage})
		c.finishListed(r)
	})
}

// The deletion of a span is taken back only in the listed keys. In the others it still holds against an earlier write's return.
func TestListedRewindCutsASpanDelete(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		r := rewindOf(points("a", "c", "cc", "e", "g", "h", "k", "m"), c.write(keySpace...), "")
		c.admin.txn(&check.Txn{Tag: "bad", Then: check.Branch{Clear: everything}})
		erased := c.admin.txn(&check.Txn{Tag: "good", Then: check.Branch{Clear: everything}})
		c.require("the second deletion", &erased.Call, check.OK)
		c.finishListed(c.admin.rewind(r))
		repair := rewindOf(everything, r.To, "bad")
		repair.Dependents = eager.Cut
		c.finishRepair(c.admin.rewind(repair))
	})
}

// The keys between the listed ones have something to rewind. No range can say so while the job is recorded.
func TestListThatMatchesNothingIsNotFound(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		c.admin.txn(&check.Txn{Then: check.Branch{Clear: everything}})
		r := rewindOf(points("a", "c", "g", "m"), c.write("b"), "")
		c.write("b", "h")
		c.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, from == c.admin.address && req.GetPage() != nil
		}
		c.admin.timeout = 5 * time.Second
		c.require("the rewind", &c.admin.rewind(r).Call, check.NotFound)
		c.network.Divert = nil
	})
}
