package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// Most of these scenarios only write. The check of timestamps at the end of every run judges them.

const day = 24 * time.Hour

// steady is calm, with monotonic clocks so good that the check allows them next to nothing.
func steady(nodes int) shape {
	s := calm(nodes)
	s.maxDrift, s.splitKeys = 100, []string{"b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"}
	return s
}

func (c *cluster) checkClocks() error {
	ctx, cancel := c.admin.context()
	defer cancel()
	return c.admin.client.CheckClocks(ctx)
}

func (c *cluster) requireJudged() {
	if c.misled != 0 {
		c.fail("scenario", "the timestamps would not be checked")
	}
}

// The wrong clocks are those of one range, and so most of some neighbourhood.
func TestFewWrongClocksDoNotMoveTime(t *testing.T) {
	play(t, steady(12), func(c *cluster) {
		for _, by := range []time.Duration{day, 3 * time.Second, -day} {
			for _, wrong := range [][]*machine{c.replicasOf("a"), c.machines[7:]} {
				back := c.stepEach(wrong, by)
				c.driver.Sleep(8 * time.Second)
				if c.write(keySpace...); c.checkClocks() != nil {
					c.fail("scenario", "dates are refused: %v", c.checkClocks())
				}
				back()
			}
		}
	})
}

func TestMostClocksWrongRefuseDatesAndDoNotMoveTime(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		for _, by := range []time.Duration{day, -day} {
			back := c.stepEach(c.machines[:3], by)
			c.driver.Sleep(20 * time.Second)
			if err := c.checkClocks(); !errors.Is(err, client.ErrClocksDisagree) {
				c.fail("wrong answer", "three of five clocks are %v off, and the check gives %v", by, err)
			}
			c.write(keySpace...)
			back()
			c.within(0, "dates to be accepted", c.checkClocks)
		}
	})
}

func TestOneRangeReturnsFromAFullStop(t *testing.T) {
	play(t, steady(7), func(c *cluster) {
		var holders []*machine
		c.eventually("the range to be on three nodes", func() error { // the four of a move may be a quorum of the timekeepers
			if holders = c.replicasOf("a"); len(holders) != 3 {
				return errors.New("it is moving")
			}
			return nil
		})
		c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(40 * time.Second)
		for _, m := range holders {
			c.start(m)
		}
		began := c.driver.Mono()
		c.driver.Sleep(2 * time.Second)
		c.require("a read before any is trusted", &c.admin.get(0, "a").Call, check.Failed)
		c.startByTrust(holders, c.stopped)
		c.requireTrueTimeOfARead(10*time.Second - (c.driver.Mono() - began))
		c.requireNoKeepers("a write", &c.admin.put("", "a").Call)
		// With the fourth timekeeper, the range writes within the same limit, though others stay off.
		off := slices.DeleteFunc(c.having(c.epochOn(holders[0]).KeeperIDs()), func(m *machine) bool { return m.incarnation != nil })
		for _, m := range off[2:] {
			c.start(m)
		}
		c.succeed(10*time.Second, "a write", func() *check.Call { return &c.admin.put("", "a").Call })
		c.requireJudged()
	})
}

// requireTrueTimeOfARead is for nodes that are too few to write.
func (c *cluster) requireTrueTimeOfARead(limit time.Duration) {
	c.succeed(limit, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
	if off := time.Duration(c.admin.get(0, "a").At-c.dateNow()) * time.Microsecond; off.Abs() > stampError {
		c.fail("wrong time", "cluster time is %v ahead", off)
	}
}

// Two nodes of five wait for the other clocks, and heartbeats from before the stop reach them meanwhile.
func TestLateHeartbeatDoesNotSetTheClock(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if p, _ := message.(*pb.Packet); p.GetHeartbeat() != nil {
				return 12500 * time.Millisecond, false
			}
			return 0, false
		}
		c.driver.Sleep(200 * time.Millisecond)
		c.network.Divert = nil
		c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(10 * time.Second)
		c.start(c.machines[0])
		c.start(c.machines[1])
		c.driver.Sleep(2700 * time.Millisecond)
		c.heal()
		c.write(keySpace...)
		c.requireJudged()
	})
}

// The wrong clocks come up first, and are most of the first three.
func TestFullStopWithAMinorityOfWrongClocks(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		for _, by := range []time.Duration{day, -day} {
			c.onAll(c.machines, c.powerOff)
			back := c.stepEach(c.machines[:2], by)
			c.driver.Sleep(c.world.Spread(time.Millisecond, 10*time.Second))
			for _, m := range c.machines {
				c.start(m)
				c.driver.Sleep(500 * time.Millisecond)
			}
			c.write(keySpace...)
			back()
		}
		c.requireJudged()
	})
}

// Its clock bound is two seconds ahead, and by its own wall clock long past.
func TestQuickRestartWithAWrongClock(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		defer c.meanwhile(50*time.Millisecond, func(a *actor) { a.put("", a.keys(1)...) })()
		c.step(c.machines[0], day)
		c.during(c.powerOff(c.machines[0]), time.Millisecond)
		c.driver.Sleep(4 * time.Second)
		c.requireJudged()
	})
}

func TestTimeCatchesUpAfterEveryMachineWasPaused(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.during(c.onAll(c.machines, c.freezeMachine), 2*time.Second)
		for _, wait := range []time.Duration{0, 55 * time.Second} {
			c.driver.Sleep(wait)
			behind := time.Duration(world.Timestamp(c.world.Now())-c.write("a")) * time.Microsecond
			if wait == 0 && behind < time.Second || wait > 0 && behind.Abs() > stampError {
				c.fail("wrong time", "%v after the pause, cluster time is %v behind", wait, behind)
			}
		}
	})
}

// A rewind to a time between an invoice and its payment must not keep only the payment.
func TestReadOfTheFutureWaits(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.write(keySpace...)
		at := world.Timestamp(c.world.Now()) + 200_000
		stop := c.meanwhile(5*time.Millisecond, func(a *actor) { a.put("", "a") })
		read := c.admin.get(at, "a")
		stop()
		if c.require("the read", &read.Call, check.OK); read.Returned-read.Invoked < 150*time.Millisecond {
			c.fail("wrong time", "%v did not wait", read)
		}
	})
}

func TestCheckOfTimestampsCanFail(t *testing.T) {
	t.Parallel()
	result := run(world.New(1), Options{}, steady(3), func(c *cluster) {
		c.stepEach(slices.Clone(c.machines), time.Second)
		c.eventually("a step", func() error { return c.stepClock(time.Second) })
		c.write("a")
	})
	if v, ok := errors.AsType[*check.Violation](result.Err); !ok || v.Rule != "wrong time" {
		t.Fatalf("a step of one second gave %v", result.Err)
	}
}
