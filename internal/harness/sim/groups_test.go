package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// playGroups runs a script amid waves of small transactions, which must have formed groups of every kind.
func playGroups(t *testing.T, script func(c *cluster)) {
	s := calm(3)
	s.settings.Retention = 10 * time.Second
	play(t, s, func(c *cluster) {
		stop := together(c.stampede(20*time.Millisecond), c.meanwhile(30*time.Millisecond, func(a *actor) {
			a.scan(pick(c.world, 0, a.timestamp()), c.world.Rand.IntN(4))
		}))
		c.driver.Sleep(500 * time.Millisecond)
		script(c)
		stop()
		for _, what := range []string{groupsOfSeveral, groupsAwayFromAnchor, groupsThatWaited, delegated, clearingGroups} {
			if c.counts[what] == 0 {
				c.fail("scenario", "there were no %s", what)
			}
		}
	})
}

func isGroupCommit(r *pb.Request) bool  { return len(r.GetCommit().GetGroup().GetMembers()) > 1 }
func isGroupResolve(r *pb.Request) bool { return len(r.GetResolve().GetOutcome().GetMembers()) > 1 }

// A group's coordinator, its home or a range that it has locked loses power at each step.
func TestGroupsUnderCrashes(t *testing.T) {
	playGroups(t, func(c *cluster) {
		for _, step := range slices.Repeat([]func(*pb.Request) bool{isGroupCommit, isGroupResolve}, 2) {
			// Most groups commit at their coordinator's own node. One of several crosses the network only every few seconds.
			from, to := c.await(time.Minute, step)
			if to == nil {
				c.fail("scenario", "no group reached the step")
			}
			c.driver.Sleep(c.world.Between(0, 2*c.syncTime))
			c.during(c.powerOff(pick(c.world, from, to)), 300*time.Millisecond)
			c.eventually("recovery", c.recovered)
		}
	})
}

// Ranges split under groups' locks, whose resolves are slow.
func TestGroupsUnderSplits(t *testing.T) {
	playGroups(t, func(c *cluster) {
		defer c.hold(40*time.Millisecond, isResolve)()
		for _, key := range []string{"b", "c", "i", "k", "c\x00"} {
			c.await(time.Second, isGroupResolve)
			c.eventually("a split", func() error { return c.admin.split(key) })
		}
	})
}

// A repair takes back some members of a group, and leaves the others.
func TestGroupsUnderRepairs(t *testing.T) {
	playGroups(t, func(c *cluster) {
		for range 3 {
			to := c.witness.clock
			c.driver.Sleep(300 * time.Millisecond)
			// One slow wave can take all that time, and the repair must have something to take back.
			c.succeed(5*time.Second, "a bad write", func() *check.Call { return &c.admin.put("bad", "d").Call })
			f := c.admin.freeze(everything, c.admin.filter(), 200*time.Millisecond)
			r := rewindOf(everything, to, "bad")
			c.require("the repair", &c.admin.rewind(r).Call, check.OK)
			c.admin.account(r)
			_ = c.admin.unfreeze(f) // it may have expired
		}
	})
}

// Every other answer to a client or to a group's commit is lost, and commits arrive twice.
func TestGroupsApplyOnce(t *testing.T) {
	playGroups(t, func(c *cluster) {
		c.network.Weather.DuplicateOdds = 5
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			resp, _ := message.(*pb.Response)
			return 0, (resp.GetTxn() != nil || resp.GetCommit() != nil) && c.world.OneIn(4)
		}
		c.driver.Sleep(5 * time.Second)
		c.network.Divert = nil
	})
}
