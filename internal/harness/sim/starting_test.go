package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// These scenarios are about who may step cluster time. Each reads the result itself, whatever the final check excuses.

func (c *cluster) requireTrueTime() {
	c.succeed(15*time.Second, "a write", func() *check.Call { return &c.admin.put("", "a").Call })
	if off := time.Duration(c.write("a")-world.Timestamp(c.world.Now())) * time.Microsecond; off.Abs() > time.Second {
		c.fail("wrong time", "cluster time is %v ahead", off)
	}
}

// Machines take longer to boot than nodes wait for each other. These two could serve nothing meanwhile.
func TestFirstToStartHaveWrongClocks(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		c.onAll(c.machines, c.powerOff)
		defer c.stepEach(c.machines[:2], day)()
		c.start(c.machines[0])
		c.start(c.machines[1])
		c.driver.Sleep(20 * time.Second)
		c.heal()
		c.requireTrueTime()
	})
}

// The wrong clocks are a minority of all, and most of some sample.
func TestLargeClusterStartsWithAMinorityOfWrongClocks(t *testing.T) {
	s := steady(45)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		c.onAll(c.machines, c.powerOff)
		defer c.stepEach(c.machines[23:], day)()
		c.heal()
		c.requireTrueTime()
	})
}

// The old disk knows two nodes of three, and its wall clock is behind. The third node is the last to start.
func TestOldDiskCountsTheClocksThatItDoesNotKnow(t *testing.T) {
	play(t, steady(2), func(c *cluster) {
		first := c.machines[0]
		c.driver.Sleep(time.Second)
		restore := c.rollBackLater(first)
		c.start(c.addMachine())
		c.driver.Sleep(5 * time.Second)
		c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(time.Minute)
		defer c.step(first, -30*time.Second)()
		c.start(c.machines[1])
		restore()
		c.driver.Sleep(500 * time.Millisecond)
		c.heal()
		c.requireTrueTime()
	})
}

// The second node died before it had a vote, so the first is all of every range, and half of the clocks.
// It cannot know that, since its disk would be the same if it were a copy from that moment.
func TestOnlyVoterRestartsBesideADeadNode(t *testing.T) {
	play(t, steady(1), func(c *cluster) {
		first, second := c.machines[0], c.addMachine()
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			_, lose := message.(*pb.Packet)
			return 0, lose
		}
		c.start(second)
		c.driver.Sleep(2 * time.Second)
		if second.incarnation.node.Router() == nil {
			c.fail("scenario", "the second node has not joined")
		}
		defer c.powerOff(second)()
		c.network.Divert = nil
		c.during(c.powerOff(first), time.Second)
		c.eventually("the operator's trust", func() error {
			if !c.trust(first, c.stopped) {
				return errors.New("the node does not wait")
			}
			return nil
		})
		c.requireTrueTime()
	})
}

// One node has read the wall clocks, and is stepped by another before the readings reach it.
func TestTwoStepsAtOnceStepOnce(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.mislead()
		c.stepEach(c.machines, day)
		slow := c.machines[0]
		c.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			if resp, _ := message.(*pb.Response); to == slow.address && resp.GetClockReading() != nil {
				return 200 * time.Millisecond, false
			}
			return 0, false
		}
		steps := sched.NewGroup(c.driver)
		for _, m := range slices.Clone(c.machines[:2]) {
			steps.Go(func() {
				if resp := c.newActor().ask(m, &pb.Request{Op: &pb.Request_StepClock{StepClock: &pb.StepClock{By: day.Microseconds()}}}); resp.Error != nil {
					c.fail("scenario", "a step failed: %v", resp.Error)
				}
			})
		}
		steps.Wait()
		c.network.Divert = nil
		if ahead := time.Duration(c.write("a")-world.Timestamp(c.world.Now())) * time.Microsecond; (ahead - day).Abs() > time.Second {
			c.fail("wrong time", "cluster time was stepped by %v", ahead)
		}
	})
}

// A client that has seen the new time could not write for a day if the cluster forgot it.
func TestAStepOutlastsACrashOfEveryNode(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.mislead()
		c.stepEach(c.machines, day)
		c.eventually("the operator's step", func() error { return c.stepClock(day) })
		c.onAll(c.machines, c.powerOff)
		c.stepEach(c.machines, -day)
		for _, m := range c.machines {
			c.start(m)
		}
		c.driver.Sleep(5 * time.Second)
		if ahead := time.Duration(c.write("a")-world.Timestamp(c.world.Now())) * time.Microsecond; ahead < day-time.Second {
			c.fail("wrong time", "cluster time is %v ahead after a step of a day", ahead)
		}
	})
}

// They do not know the time until they are trusted, and the operator must not have to call either of them stopped.
func TestTwoOfFiveAreTrustedAfterAFullStop(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		back := c.replicasOf("a")[:2]
		c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(40 * time.Second)
		for _, m := range back {
			c.start(m)
		}
		c.driver.Sleep(5 * time.Second)
		for _, m := range back {
			status := c.admin.ask(m, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus()
			if offset := status.GetStore().GetClockOffset(); offset > time.Second.Microseconds() {
				c.fail("wrong time", "a right wall clock is said to be %d µs ahead", offset)
			}
			if !c.trust(m, c.stopped) {
				c.fail("no progress", "node %d cannot be trusted, and waits for %v", m.id, c.waiting(m))
			}
		}
		c.requireTrueTimeOfARead(15 * time.Second)
		c.requireNoKeepers("a write", &c.admin.put("", "a").Call)
	})
}

// Nodes that hand over to each other never finish, and the meta range has no leader for long enough to move the horizon.
func TestNodesThatStopTogetherDoNotPassLeadershipsRound(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		c.write("a")
		began := c.world.Now()
		c.onAll(c.machines, c.stopCleanly)
		if took := c.world.Now() - began; took > 2*time.Second {
			c.fail("no progress", "stopping every node took %v", took)
		}
		for _, m := range c.machines {
			c.start(m)
		}
	})
}
