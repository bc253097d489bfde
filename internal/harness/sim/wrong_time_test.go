package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// stampIsTrue writes, and compares the timestamp with the true time. It holds runs to account that the last check excuses.
func (c *cluster) stampIsTrue() error {
	at := c.write("a")
	switch late := time.Duration(at-world.Timestamp(c.world.Now())) * time.Microsecond; {
	case late > stampError:
		return fmt.Errorf("a write is stamped %v late", late.Round(time.Second))
	case late < -stampError:
		return fmt.Errorf("a write is stamped %v early", -late.Round(time.Second))
	}
	return nil
}

// dateNow returns the true time, as someone would note it down.
func (c *cluster) dateNow() int64 { return world.Timestamp(c.world.Now()) }

func (c *cluster) checkDate(date int64) error {
	ctx, cancel := c.admin.context()
	defer cancel()
	return c.admin.client.CheckDate(ctx, client.Timestamp(date))
}

func (c *cluster) requireRefused(what string, dates ...int64) {
	for _, date := range dates {
		if err := c.checkDate(date); !errors.Is(err, client.ErrClocksDisagree) {
			c.fail("wrong time", "%s, the check of %s gives %v", what, hlc.Format(date), err)
		}
	}
}

func (c *cluster) awaitAccepted(date func() int64) {
	c.within(15*time.Second, "a date to be accepted", func() error { return c.checkDate(date()) })
}

// requireNoWrite fails the run if a write is acknowledged in the time that write would allow it.
func (c *cluster) requireNoWrite(why, key string) {
	for began := c.world.Now(); c.world.Now()-began < 5*time.Second; c.driver.Sleep(100 * time.Millisecond) {
		if c.admin.put("", key).Err == nil {
			c.fail("wrong time", "a write is acknowledged %s", why)
		}
	}
}

func fixed(date int64) func() int64 { return func() int64 { return date } }

// dateBeforeTrouble returns a date that no later fault may bring into doubt.
func (c *cluster) dateBeforeTrouble() func() int64 {
	date := c.write("a")
	c.driver.Sleep(7 * time.Second)
	return fixed(date)
}

// returnAlone stops every node for a minute, and brings back those of one range, which an operator trusts.
func (c *cluster) returnAlone(meanwhile func(holders []*machine)) (holders []*machine) {
	holders = c.replicasOf("a")
	c.onAll(c.machines, c.powerOff)
	c.driver.Sleep(time.Minute)
	meanwhile(holders)
	for _, m := range holders {
		c.start(m)
	}
	c.driver.Sleep(10 * time.Second)
	c.startByTrust(holders, c.stopped)
	return holders
}

func (c *cluster) startAll() {
	for _, m := range c.machines {
		c.start(m)
	}
}

// Three nodes of seven start alone, hold a range between them, and share a wrong time service.
func TestDatesAreRefusedAfterAMinorityStartsAlone(t *testing.T) {
	play(t, steady(7), func(c *cluster) {
		before := c.dateBeforeTrouble()
		c.returnAlone(func(holders []*machine) { c.stepEach(holders, time.Hour) })
		c.requireNoWrite("by the three alone", "a")
		at, date := c.dateNow()+time.Hour.Microseconds(), c.dateNow()
		c.requireRefused("while the three are alone", at, date)
		c.awaitAccepted(before)
		c.startAll()
		c.driver.Sleep(10 * time.Second)
		c.requireRefused("once the rest are back", at, date)
	})
}

// No majority ever sees the wrong time: the three stop again, and true time overtakes it.
func TestWrongStartThatNobodySawStampsNothing(t *testing.T) {
	play(t, steady(7), func(c *cluster) {
		before := c.dateBeforeTrouble()
		var back func()
		holders := c.returnAlone(func(holders []*machine) { back = c.stepEach(holders, 30*time.Second) })
		c.requireNoWrite("by three wrong clocks of seven", "a")
		c.onAll(holders, c.powerOff)
		back()
		c.driver.Sleep(time.Minute)
		c.startAll()
		c.awaitAccepted(c.dateNow)
		c.awaitAccepted(before)
	})
}

// They start by the earliest of their clocks, which is 4 s behind.
func TestDatesAreRefusedAfterAStartByASlowClock(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		var back func()
		c.returnAlone(func(holders []*machine) { back = c.step(holders[0], -4*time.Second) })
		c.requireNoWrite("by three restarted keepers of five", "a")
		c.requireRefused("while two are off", c.dateNow())
		back()
		c.startAll()
		c.write("a")
		date := c.dateNow() - 1
		if at := c.write("a"); at > date {
			c.fail("scenario", "the write is not stamped early")
		}
		c.driver.Sleep(90 * time.Second)
		c.awaitAccepted(c.dateNow)
		c.requireRefused("once the time has caught up", date)
	})
}

func TestDatesAreRefusedAfterAStartByHalfOfTheClocks(t *testing.T) {
	play(t, steady(4), func(c *cluster) {
		start := c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(time.Minute)
		c.stepEach(c.machines[:2], -30*time.Second)
		start()
		c.write("a")
		c.requireRefused("while two of four are behind", c.dateNow()-20_000_000)
	})
}

func TestGuessThatWasRightLeavesNoDoubt(t *testing.T) {
	play(t, steady(7), func(c *cluster) {
		c.returnAlone(func([]*machine) {})
		date := c.dateNow()
		c.startAll()
		c.awaitAccepted(fixed(date))
	})
}

// The nodes see every wall clock jump ahead, just as if those had all been stepped wrongly.
func TestDatesAreRefusedAfterEveryMachineWasPaused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		pause, wait time.Duration
		step        bool
	}{
		"stepped at once": {time.Minute, 0, true},
		"stepped later":   {time.Minute, 10 * time.Second, true},
		"slewed":          {3 * time.Second, 70 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, steady(3), func(c *cluster) {
				before := c.dateBeforeTrouble()
				thaw := c.onAll(c.machines, c.freezeMachine)
				c.driver.Sleep(test.pause)
				date := c.dateNow() - 1
				thaw()
				for _, m := range c.machines {
					m.clock.Missed = 0
				}
				if at := c.write("a"); at > date {
					c.fail("scenario", "the write is not stamped early")
				}
				c.requireRefused("at once", date)
				if c.driver.Sleep(test.wait); test.step && c.stepClock(test.pause) != nil {
					c.fail("scenario", "the step has failed")
				}
				c.requireRefused("once the time is right", date)
				c.awaitAccepted(c.dateNow)
				c.during(c.onAll(c.machines, c.powerOff), time.Second)
				c.awaitAccepted(before)
				c.requireRefused("after a restart", date)
			})
		})
	}
}

// The start after the crash steps the time as if the nodes had been off for that much longer.
func TestDatesAreRefusedAfterAFullStopHidesThatTimeWasBehind(t *testing.T) {
	play(t, steady(8), func(c *cluster) {
		before := c.dateBeforeTrouble()
		c.mislead()
		c.stepEach(c.machines, 20*time.Second)
		date := c.write("a") + 10_000_000
		c.during(c.onAll(c.machines, c.powerOff), time.Second)
		c.driver.Sleep(time.Second)
		c.requireRefused("at once", date)
		c.awaitAccepted(func() int64 { return c.dateNow() + 20_000_000 })
		c.requireRefused("once the doubt has ended", date)
		c.awaitAccepted(before)
	})
}

// Nothing could record the doubt.
func TestWritesWaitWhileTheClocksAreWrongAndTheMetaRangeIsDown(t *testing.T) {
	play(t, steady(12), func(c *cluster) {
		before := c.dateBeforeTrouble()
		down := c.metaMachines()[:3]
		key := c.keyWithout(down)
		start := c.onAll(down, c.powerOff)
		c.write(key)
		c.mislead()
		c.stepEach(c.machines, 20*time.Second)
		c.requireNoWrite("with no doubt on record", key)
		start()
		c.driver.Sleep(5 * time.Second)
		c.requireRefused("after the restart", c.hideByAFullStop(key))
		c.awaitAccepted(before)
	})
}

func TestOneWrongClockLeavesNoDoubtAfterAFullStop(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.dateBeforeTrouble()
		back := c.step(c.replicasOf("a")[0], 20*time.Second)
		date := c.write("a")
		start := c.onAll(c.machines, c.powerOff)
		back()
		start()
		c.driver.Sleep(10 * time.Second)
		c.awaitAccepted(fixed(date))
	})
}

func TestOutageLeavesNoDoubt(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		c.dateBeforeTrouble()
		start := c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(time.Minute)
		date := c.dateNow() - 30_000_000
		start()
		c.driver.Sleep(10 * time.Second)
		c.awaitAccepted(fixed(date))
	})
}

func TestWrongClockOfACopyFromOneNodeDoesNotMoveTime(t *testing.T) {
	play(t, steady(1), func(c *cluster) {
		first, restore := c.growPastACopy()
		c.nodes = len(c.machines) // which puts them in --join
		defer c.step(first, time.Hour)()
		restore()
		c.driver.Sleep(5 * time.Second)
		if err := c.stampIsTrue(); err != nil {
			c.fail("wrong time", "%v", err)
		}
	})
}

// Three of five return, and the wall clock of one has stood still. The other two follow later.
func TestClockThatStoodStillDoesNotSetTheTime(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		holders := c.replicasOf("a")
		c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(40 * time.Second)
		defer c.step(holders[0], -38*time.Second)()
		for _, m := range holders {
			c.start(m)
		}
		c.driver.Sleep(8 * time.Second)
		for _, m := range c.machines {
			c.start(m)
		}
		if err := c.stampIsTrue(); err != nil {
			c.fail("wrong time", "%v", err)
		}
	})
}
