package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// askingFirst returns a client that m has just answered, and so is asked first.
func (c *cluster) askingFirst(m *machine) *actor {
	a := c.newActor()
	a.timeout = 20 * time.Second
	a.client = client.Over(a.process, a, client.Options{Endpoints: []string{m.address}, Timeout: a.timeout})
	ctx, cancel := a.context()
	defer cancel()
	if _, err := a.client.NodeClock(ctx); err != nil {
		c.fail("scenario", "the node does not answer: %v", err)
	}
	return a
}

// requireClock fails unless a client's ages count from the true time and lead.
func (c *cluster) requireClock(a *actor, lead time.Duration) {
	ctx, cancel := a.context()
	defer cancel()
	began := c.dateNow()
	now, err := a.client.Ago(ctx, 0)
	if off := time.Duration(int64(now)-began)*time.Microsecond - lead; err != nil || off.Abs() > time.Second {
		c.fail("wrong time", "ages are %v off: %v", off, err)
	}
}

func TestAgesDoNotCountFromANodeThatIsStarting(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(time.Minute)
		c.start(c.machines[0])
		c.driver.Sleep(time.Second)
		c.driver.After(3*time.Second, c.startAll)
		c.requireClock(c.askingFirst(c.machines[0]), 0)
	})
}

func TestAgesDoNotCountFromANodeThatMissedAStep(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		defer c.isolate(c.machines[0])()
		c.driver.Sleep(5 * time.Second)
		c.mislead()
		c.stepEach(c.machines, time.Minute)
		c.eventually("the operator's step", func() error { return c.stepClock(time.Minute) })
		a := c.askingFirst(c.machines[0])
		c.requireClock(a, time.Minute)

		defer c.separate([]string{a.address}, c.others(c.machines[0]))()
		ctx, cancel := a.context()
		defer cancel()
		if _, err := a.client.Ago(ctx, 0); !errors.Is(err, client.ErrClocksDisagree) {
			c.fail("wrong time", "an age through that node alone gives %v", err)
		}
	})
}

func TestNodesThatAreCutOffVouchForNoDate(t *testing.T) {
	t.Parallel()
	for _, few := range []int{1, 2} {
		t.Run(fmt.Sprint(few, " of 7"), func(t *testing.T) {
			play(t, steady(7), func(c *cluster) {
				before := c.dateBeforeTrouble()()
				c.driver.Sleep(7 * time.Second)
				rest := c.others(c.machines[:few]...)
				defer c.separate(c.others(c.machines[few:]...), rest)()
				c.driver.Sleep(5 * time.Second)
				c.mislead()
				defer c.stepEach(c.machines[few:], 30*time.Second)()
				c.driver.Sleep(5 * time.Second)
				date := c.dateNow()
				for _, clientToo := range []bool{false, true} {
					a := c.askingFirst(c.machines[0])
					check := func(date int64) error {
						ctx, cancel := a.context()
						defer cancel()
						return a.client.CheckDate(ctx, client.Timestamp(date))
					}
					if clientToo {
						defer c.separate([]string{a.address}, rest)()
					}
					if check(date) == nil {
						c.fail("wrong time", "a date is accepted that most nodes have in doubt")
					}
					if clientToo && check(before) != nil {
						c.fail("scenario", "a date from before the cut is refused")
					}
				}
			})
		})
	}
}

// Only those that it cannot hear know that the time is sound.
func TestDateIsCheckedBeyondAPairThatIsCutOff(t *testing.T) {
	play(t, steady(7), func(c *cluster) {
		defer c.separate(c.others(c.machines[2:]...), c.others(c.machines[:2]...))()
		c.driver.Sleep(10 * time.Second)
		a := c.askingFirst(c.machines[0])
		ctx, cancel := a.context()
		defer cancel()
		if err := a.client.CheckDate(ctx, client.Timestamp(c.dateNow())); err != nil {
			c.fail("scenario", "a sound date is refused: %v", err)
		}
	})
}

func (a *actor) checkDate(date int64) error {
	ctx, cancel := a.context()
	defer cancel()
	return a.client.CheckDate(ctx, client.Timestamp(date))
}

// checkAmong cuts a few machines and a client off, has the other wall clocks go wrong, and returns an error if the few then accept a date.
func (c *cluster) checkAmong(few []*machine, meanwhile func(*actor)) error {
	c.dateBeforeTrouble()
	most := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(few, m) })
	a := c.askingFirst(few[0])
	defer c.separate(append(c.others(most...), a.address), c.others(few...))()
	c.mislead()
	defer c.stepEach(most, 30*time.Second)()
	c.driver.Sleep(5 * time.Second)
	date := c.dateNow()
	c.driver.Sleep(20 * time.Second)
	meanwhile(a)
	if a.checkDate(date) == nil {
		return errors.New("a date is accepted that most nodes have in doubt")
	}
	return nil
}

func TestMinorityWithTheMetaRangeVouchesForNoDate(t *testing.T) {
	play(t, steady(8), func(c *cluster) {
		meta := c.admin.ask(c.machines[0], &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}).GetLookup().Meta.Range
		few := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return meta.Member(m.id) == nil })[:3]
		if err := c.checkAmong(few, func(*actor) {}); err != nil {
			c.fail("wrong time", "%v", err)
		}
	})
}

func TestRestartedMinorityVouchesForNoDate(t *testing.T) {
	play(t, steady(8), func(c *cluster) {
		few, before := c.replicasOf("a"), c.dateBeforeTrouble()()
		if err := c.checkAmong(few, func(a *actor) {
			c.during(c.onAll(few, c.powerOff), time.Second)
			c.driver.Sleep(10 * time.Second)
			c.startByTrust(few, func(uint32) bool { return true }) // untrue, but they would otherwise refuse every date
			if err := a.checkDate(before); err != nil {
				c.fail("scenario", "a date from before the cut gives %v", err)
			}
		}); err != nil {
			c.fail("wrong time", "%v", err)
		}
	})
}

// hideByAFullStop writes just after most wall clocks have gone 30 s ahead, restarts every node, and returns a date from between the stamp and those clocks.
// The late ones follow during the stop.
func (c *cluster) hideByAFullStop(key string, late ...*machine) (date int64) {
	date = c.write(key) + 15_000_000
	c.onAll(slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.incarnation == nil }), c.powerOff)
	c.stepEach(late, 30*time.Second)
	c.driver.Sleep(time.Second)
	c.startAll()
	c.driver.Sleep(10 * time.Second)
	return date
}

// powerOffInTurn leaves the timekeepers the time to change after each machine.
func (c *cluster) powerOffInTurn(machines []*machine) {
	for _, m := range machines {
		c.powerOff(m)
		c.driver.Sleep(4 * time.Second)
	}
}

// leaveHalf powers off all but two replicas of a range, in a cluster of four.
func (c *cluster) leaveHalf(key string) (left []*machine) {
	c.dateBeforeTrouble()
	left = c.replicasOf(key)[:2]
	c.powerOffInTurn(c.except(left))
	c.mislead()
	return left
}

func TestDatesAreRefusedAfterHalfOfTheNodesSawWrongTime(t *testing.T) {
	play(t, steady(4), func(c *cluster) {
		c.leaveHalf("a")
		c.stepEach(c.machines, 30*time.Second)
		c.requireRefused("after the restart", c.hideByAFullStop("a"))
	})
}

// The wall clocks step while reports that bear the time out are on their way to the meta range's leader.
func TestLateConfirmationEndsNoNewDoubt(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		c.dateBeforeTrouble()
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetReport() != nil {
				return 900 * time.Millisecond, false
			}
			return 0, false
		}
		c.await(10*time.Second, func(req *pb.Request) bool { return req.GetReport() != nil })
		c.driver.Sleep(50 * time.Millisecond)
		c.mislead()
		c.stepEach(c.machines, 30*time.Second)
		c.write(keySpace...)
		c.driver.Sleep(2500 * time.Millisecond)
		c.network.Divert = nil
		c.requireRefused("after the restart", c.hideByAFullStop("a"))
	})
}

// except returns the machines but for some.
func (c *cluster) except(some []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(some, m) })
}

// The node that acknowledges the write sees nothing wrong with its own wall clock, which is stepped only once it is off.
func TestFullStopHidesNoStepOfOtherNodesClocks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodes int
		sound func(*cluster) []*machine
	}{
		"of three":                {3, func(c *cluster) []*machine { return c.replicasOf("a")[:1] }},
		"of five":                 {5, func(c *cluster) []*machine { return c.replicasOf("a")[:2] }},
		"of seven":                {7, func(c *cluster) []*machine { return c.replicasOf("a") }},
		"while half of them rest": {4, func(c *cluster) []*machine { return c.leaveHalf("a")[:1] }},
		"while the third rests": {3, func(c *cluster) []*machine {
			leader := c.replicasOf("a")[:1]
			c.powerOff(c.except(leader)[0])
			return leader
		}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, steady(test.nodes), func(c *cluster) {
				before := c.dateBeforeTrouble()
				sound := test.sound(c)
				c.network.Sturdy = true
				c.network.Divert = func(_, _ string, message any) (time.Duration, bool) { // so that a write that did not wait would come first
					if req, _ := message.(*pb.Request); req.GetReport() != nil || req.GetControl().GetShareEpoch() != nil {
						return 50 * time.Millisecond, false
					}
					return 0, false
				}
				c.mislead()
				c.stepEach(c.except(sound), 30*time.Second)
				c.requireRefused("after the restart", c.hideByAFullStop("a", sound...))
				c.awaitAccepted(func() int64 { return c.dateNow() + 30_000_000 })
				c.awaitAccepted(before)
			})
		})
	}
}

// Here the sound clocks are never stepped, so they are still a minority after the stop.
func TestFullStopHidesNoStepBesideClocksThatStaySound(t *testing.T) {
	t.Parallel()
	for nodes, sound := range map[int]func(*cluster) []*machine{
		7: func(c *cluster) []*machine { return c.replicasOf("a") },
		4: func(c *cluster) []*machine { return c.leaveHalf("a")[:1] },
	} {
		t.Run(fmt.Sprint("of ", nodes), func(t *testing.T) {
			play(t, steady(nodes), func(c *cluster) {
				c.dateBeforeTrouble()
				wrong := c.except(sound(c))
				c.mislead()
				c.stepEach(wrong, 30*time.Second)
				c.requireRefused("after the restart", c.hideByAFullStop("a"))
			})
		})
	}
}

// No clock is stepped as the wrong ones become the majority.
func TestFullStopHidesNoWrongClocksThatHaveJoined(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.mislead()
		c.step(c.replicasOf("a")[1], 30*time.Second)
		c.dateBeforeTrouble()
		for range 2 {
			m := c.addMachine()
			c.step(m, 30*time.Second)
			c.start(m)
			c.eventually("the node to know the time", func() error {
				if c.admin.ask(m, &pb.Request{Op: &pb.Request_ReadClock{ReadClock: &pb.ReadClock{}}}).GetClockReading().GetPhysical() == 0 {
					return errors.New("it does not")
				}
				return nil
			})
		}
		c.requireRefused("after the restart", c.hideByAFullStop("a"))
	})
}

// To every node, a step of the four clocks that are off is just like an outage that was 30 s longer.
// So a write is dated only by the clocks that witness it, and is not made unless those are a quorum of the timekeepers.
func TestClocksOutOfReachDateNoWrite(t *testing.T) {
	t.Parallel()
	for name, atOnce := range map[string]bool{"four of seven go at once": true, "they go in turn": false} {
		t.Run(name, func(t *testing.T) {
			play(t, steady(7), func(c *cluster) {
				c.dateBeforeTrouble()
				off := c.except(c.replicasOf("a"))
				if c.mislead(); atOnce {
					c.onAll(off, c.powerOff)
					c.stepEach(off, 30*time.Second)
					c.requireNoWrite("by three nodes of seven", "a")
					return
				}
				c.powerOffInTurn(off)
				c.stepEach(off, 30*time.Second)
				if err := c.stampIsTrue(); err != nil {
					c.fail("wrong time", "%v", err)
				}
				date := c.dateNow()
				c.hideByAFullStop("a")
				c.awaitAccepted(fixed(date))
			})
		})
	}
}
