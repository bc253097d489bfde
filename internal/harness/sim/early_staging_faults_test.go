package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// A rewind arms the ranges, stages its preview's exceptions and reads what is new, all at once. These tests let the three
// end in any order, and strike while they are under way.

func isArming(req *pb.Request) bool { return req.GetProbe().GetArm() != 0 }

// disorderPlanning gives each of the three a delay of its own. Some are longer than a round of arming may take.
func (c *cluster) disorderPlanning() {
	draw := func() time.Duration { return c.world.Spread(50*time.Millisecond, 1500*time.Millisecond) }
	arming, staging, reading := draw(), draw(), draw()
	c.network.Lag = func(req *pb.Request) (most time.Duration) {
		switch {
		case isArming(req):
			most = arming
		case isStage(req):
			most = staging
		case isChains(req):
			most = reading
		default:
			return 0
		}
		return c.world.Between(most/2, most)
	}
}

func TestAnEarlyStagedRewindIsWholeAfterAFault(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(c *cluster, r *rewind, coordinator, leader *machine) (undo func()){
		"its coordinator dies":        func(c *cluster, _ *rewind, m, _ *machine) func() { return c.powerOff(m) },
		"its coordinator is paused":   func(c *cluster, _ *rewind, m, _ *machine) func() { return c.pause(m) },
		"its coordinator is reverted": func(c *cluster, _ *rewind, m, _ *machine) func() { return c.revertLater(m) },
		"a leader dies":               func(c *cluster, _ *rewind, _, m *machine) func() { return c.powerOff(m) },
		"the ranges split": func(c *cluster, _ *rewind, _, _ *machine) func() {
			for _, key := range []string{"b3", "g3", "l3"} {
				c.eventually("a split", func() error { return c.admin.split(key) })
			}
			return nil
		},
		"another rewind takes back what holds its exceptions": func(c *cluster, r *rewind, _, _ *machine) func() {
			c.network.Lag = nil
			other := rewindOf(everything, r.To, "good")
			c.admin.startRewind(other)
			c.finishRepair(other)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, longMemory(5), func(c *cluster) {
				r := c.previewedDamage(pick(c.world, eager.Keep, eager.Undo))
				c.require("a late write", &c.admin.put("good", fmt.Sprint("b", previewedPaid)).Call, check.OK)
				c.disorderPlanning()
				var coordinator, leader *machine
				c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
					if req, _ := message.(*pb.Request); isStage(req) && leader == nil {
						coordinator, leader = c.at(from), c.at(to)
					}
					return 0, false
				}
				c.admin.startRewind(r)
				for end := c.world.Now() + 20*time.Second; leader == nil; c.driver.Sleep(time.Millisecond) {
					if c.world.Now() > end {
						c.fail("scenario", "the rewind staged nothing")
					}
				}
				c.driver.Sleep(c.world.Spread(time.Millisecond, 500*time.Millisecond))
				if undo := harm(c, r, coordinator, leader); undo != nil {
					c.during(undo, c.world.Spread(100*time.Millisecond, 5*time.Second))
				}
				c.admin.put("good", fmt.Sprint("l", previewedPaid+1))
				c.network.Lag, c.network.Divert = nil, nil
				c.finishRepair(r)
			})
		})
	}
}

// The plan is ready and its pieces are logged, but one range cannot be armed for a while. Both grow old meanwhile.
func TestAPlanThatWaitsForArmingCatchesUp(t *testing.T) {
	play(t, longMemory(5), func(c *cluster) {
		r := c.previewedDamage(eager.Keep)
		staged := false
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			staged = staged || isStage(req)
			return 0, isArming(req)
		}
		c.admin.startRewind(r)
		c.driver.Sleep(4 * time.Second)
		if job := c.recordOf(r); !staged || job.At != 0 {
			c.fail("scenario", "staged: %t; the rewind is %+v", staged, job)
		}
		c.require("a late write", &c.admin.put("good", fmt.Sprint("b", previewedPaid)).Call, check.OK)
		c.network.Divert = nil
		if job := c.finishRepair(r); job.Account.Kept != previewedPaid+1 {
			c.fail("scenario", "the late write did not hold its transaction: %+v", job)
		}
	})
}
