package sim

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func (a *actor) checkAge(age time.Duration) error {
	ctx, cancel := a.context()
	defer cancel()
	_, err := a.client.Ago(ctx, age)
	return err
}

// requireAgesAfter fails unless ages are right again once the time and the wall clocks have been made to agree.
func (c *cluster) requireAgesAfter(mend func()) {
	mend()
	c.driver.Sleep(10 * time.Second)
	written, then := c.write("a"), c.world.Now()
	c.driver.Sleep(2 * time.Second)
	if err := errors.Join(c.admin.checkAge(2*time.Second), c.admin.checkAgeOf(written, c.world.Now()-then)); err != nil {
		c.fail("scenario", "an age since the mending gives %v", err)
	}
}

// stepAfterAWhile has every wall clock a minute ahead for 12 s, and then steps cluster time to them.
func (c *cluster) stepAfterAWhile() {
	c.dateBeforeTrouble()
	c.mislead()
	c.stepEach(c.machines, time.Minute)
	c.driver.Sleep(12 * time.Second)
	if err := c.admin.checkAge(6 * time.Second); !errors.Is(err, client.ErrClocksDisagree) {
		c.fail("wrong time", "before the step, an age gives %v", err)
	}
	c.eventually("the operator's step", func() error { return c.stepClock(time.Minute) })
}

func TestAgeIsRefusedJustAfterAStep(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.stepAfterAWhile()
		if err := c.admin.checkAge(6 * time.Second); !errors.Is(err, client.ErrClocksDisagree) {
			c.fail("wrong time", "an age that the step has skipped gives %v", err)
		}
	})
}

// Nothing could record a doubt. After the step the clocks would agree with the time, so none would be recorded later either.
func TestStepWaitsForItsDoubtWhileTheMetaRangeIsDown(t *testing.T) {
	play(t, steady(12), func(c *cluster) {
		c.dateBeforeTrouble()
		start := c.onAll(c.metaMachines()[:3], c.powerOff)
		c.mislead()
		c.stepEach(c.machines, time.Minute)
		c.driver.Sleep(2 * time.Second)
		skipped := c.dateNow() + 30_000_000
		if err := c.stepClock(time.Minute); err == nil || !strings.Contains(err.Error(), "meta range") {
			c.fail("wrong time", "a step with no doubt on record gives %v", err)
		}
		start()
		c.eventually("the operator's step", func() error { return c.stepClock(time.Minute) })
		c.driver.Sleep(5 * time.Second)
		c.requireRefused("after the step", skipped)
		if err := c.admin.checkAge(20 * time.Second); !errors.Is(err, client.ErrClocksDisagree) {
			c.fail("wrong time", "an age that the step has skipped gives %v", err)
		}
	})
}

func TestAgeStaysRefusedWhileHalfOfTheNodesAreDown(t *testing.T) {
	play(t, steady(4), func(c *cluster) {
		c.stepAfterAWhile()
		c.driver.Sleep(4 * time.Second)
		defer c.onAll(c.machines[2:], c.powerOff)()
		a := c.askingFirst(c.machines[0])
		if err := a.checkAge(20 * time.Second); !errors.Is(err, client.ErrClocksDisagree) {
			c.fail("wrong time", "an age that the step has skipped gives %v", err)
		}
		if err := a.checkAge(time.Millisecond); !errors.Is(err, client.ErrClocksDisagree) || !strings.Contains(err.Error(), "2 of 4 nodes") {
			c.fail("wrong time", "a recent age gives %v", err)
		}
	})
}

// The second doubt begins where the first has ended, so the two are one on record.
func TestOpenDoubtHidesNoEarlierStep(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("after ", wait), func(t *testing.T) {
			play(t, steady(3), func(c *cluster) {
				c.stepAfterAWhile()
				c.driver.Sleep(wait)
				c.stepEach(c.machines, 2*time.Minute)
				for since := wait; since < wait+10*time.Second; since += time.Second {
					if err := c.admin.checkAge(since + 6*time.Second); !errors.Is(err, client.ErrClocksDisagree) {
						c.fail("wrong time", "%v after the step, an age that it has skipped gives %v", since, err)
					}
					c.driver.Sleep(time.Second)
				}
				c.requireAgesAfter(func() { c.eventually("the step", func() error { return c.stepClock(3 * time.Minute) }) })
			})
		})
	}
}

// The age lands where the time was right, but counts from where it is not.
func TestAgeDoesNotCountFromWrongTime(t *testing.T) {
	t.Parallel()
	follow := func(how func(*cluster)) func(*cluster) {
		return func(c *cluster) {
			mend := c.stepEach(c.machines, time.Minute)
			c.driver.Sleep(4 * time.Second)
			how(c)
			c.driver.Sleep(12 * time.Second)
			mend()
		}
	}
	for name, trouble := range map[string]func(*cluster){
		"after a step":      follow(func(c *cluster) { c.eventually("the step", func() error { return c.stepClock(time.Minute) }) }),
		"after a full stop": follow(func(c *cluster) { c.during(c.onAll(c.machines, c.powerOff), time.Second) }),
		"after a pause": func(c *cluster) {
			c.during(c.onAll(c.machines, c.freezeMachine), time.Minute)
			for _, m := range c.machines {
				m.clock.Missed = 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, steady(3), func(c *cluster) {
				c.driver.Sleep(70 * time.Second) // so that an age which is a minute early still lands after the start
				wanted := c.world.Now()
				c.driver.Sleep(70 * time.Second)
				c.mislead()
				trouble(c)
				for range 8 {
					if err := c.admin.checkAge(c.world.Now() - wanted); !errors.Is(err, client.ErrClocksDisagree) {
						c.fail("wrong time", "an age that is a minute off gives %v", err)
					}
					c.driver.Sleep(time.Second)
				}
				c.requireAgesAfter(func() {
					ctx, cancel := c.admin.context()
					defer cancel()
					clocks, err := c.admin.client.Clocks(ctx)
					if err != nil {
						c.fail("scenario", "the clocks do not answer: %v", err)
					}
					c.stepEach(c.machines, -clocks.Ahead())
				})
			})
		})
	}
}

// Every wall clock is an hour ahead throughout, so the time runs fast to follow them, and none of them can measure the age.
func TestAgeInsideAnOpenDoubtIsNotOff(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cluster){
		"by the slew": func(c *cluster) { c.driver.Sleep(100 * time.Second) },
		"by a pause":  func(c *cluster) { c.during(c.onAll(c.machines, c.freezeMachine), 40*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, steady(3), func(c *cluster) {
				c.dateBeforeTrouble()
				c.mislead()
				defer c.stepEach(c.machines, time.Hour)()
				c.driver.Sleep(time.Minute)
				written, then := c.write("a"), c.world.Now()
				meanwhile(c)
				c.driver.Sleep(5 * time.Second)
				if err := c.admin.checkAgeOf(written, c.world.Now()-then); err != nil {
					c.fail("wrong time", "%v", err)
				}
			})
		})
	}
}

// checkAgeOf returns an error unless the true age of a timestamp is refused, or names it to a second.
func (a *actor) checkAgeOf(written int64, age time.Duration) error {
	ctx, cancel := a.context()
	defer cancel()
	at, err := a.client.Ago(ctx, age)
	switch off := time.Duration(int64(at)-written) * time.Microsecond; {
	case errors.Is(err, client.ErrClocksDisagree):
		return nil
	case err != nil || off.Abs() <= time.Second:
		return err
	case off > 0:
		return fmt.Errorf("the age lands %v after the write", off.Round(time.Second))
	default:
		return fmt.Errorf("the age lands %v before the write", -off.Round(time.Second))
	}
}

// pauseAndMend pauses machines for 20 s. They wake with right wall clocks, but for the late ones.
func (c *cluster) pauseAndMend(machines, late []*machine) (mendLate func()) {
	c.during(c.onAll(machines, c.freezeMachine), 20*time.Second)
	for _, m := range machines {
		m.clock.Missed = 0
	}
	return c.stepEach(late, -20*time.Second)
}

func TestNoAgeMissesAPauseThatTheWallClocksShow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ nodes, up, mended int }{
		"all of them": {3, 3, 3}, "all but one": {3, 3, 2}, "while half are down": {4, 2, 2}, "one, while half are down": {4, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, steady(test.nodes), func(c *cluster) {
				c.driver.Sleep(time.Minute)
				up := c.machines[:test.up]
				c.onAll(c.except(up), c.powerOff)
				c.mislead()
				paused := c.world.Now()
				c.pauseAndMend(up, up[test.mended:])
				c.driver.Sleep(8 * time.Second)
				a := c.askingFirst(up[0])
				for back := -20 * time.Second; back < 20*time.Second; back += 500 * time.Millisecond {
					if err := a.checkAge(c.world.Now() - paused + back); !errors.Is(err, client.ErrClocksDisagree) {
						c.fail("wrong time", "an age that reaches into the pause or past it gives %v", err)
					}
				}
			})
		})
	}
}

// A full stop before the others went down lies before the doubt. Every clock steps just before a second one, or during it.
func TestAgeAcrossAFullStopWhileHalfOfTheNodesAreDown(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before", "during"} {
		t.Run(when, func(t *testing.T) {
			play(t, steady(4), func(c *cluster) {
				c.dateBeforeTrouble()
				left := c.replicasOf("a")[:2]
				written, then := c.write("a"), c.world.Now()
				c.during(c.onAll(c.machines, c.powerOff), time.Second)
				c.driver.Sleep(30 * time.Second)
				c.powerOffInTurn(c.except(left))
				c.driver.Sleep(5 * time.Second) // so that no question goes through a dead relay
				a := c.askingFirst(left[0])
				if err := errors.Join(a.checkAge(c.world.Now()-then), a.checkAgeOf(written, c.world.Now()-then)); err != nil {
					c.fail("scenario", "a sound age gives %v", err)
				}
				if c.mislead(); when == "before" {
					c.stepEach(c.machines, 10*time.Second)
					written, then = c.write("a"), c.world.Now()
					c.onAll(left, c.powerOff)
				} else {
					c.onAll(left, c.powerOff)
					c.stepEach(c.machines, 10*time.Second)
				}
				c.startAll()
				c.driver.Sleep(2 * time.Second)
				c.onAll(c.except(left), c.powerOff)
				if err := a.checkAgeOf(written, c.world.Now()-then); err != nil {
					c.fail("wrong time", "%v", err)
				}
			})
		})
	}
}

// The two are all the timekeepers, and start by their own clocks. Those agree with the time, but the other half could outvote them.
func TestAgeIsRefusedAfterHalfOfTheNodesStartAlone(t *testing.T) {
	play(t, steady(4), func(c *cluster) {
		c.dateBeforeTrouble()
		left := c.replicasOf("a")[:2]
		written, then := c.write("a"), c.world.Now()
		c.driver.Sleep(30 * time.Second)
		c.powerOffInTurn(c.except(left))
		c.mislead()
		start := c.onAll(left, c.powerOff)
		c.stepEach(left, 10*time.Second)
		start()
		c.driver.Sleep(5 * time.Second)
		for _, m := range left {
			c.trust(m, c.stopped)
		}
		a := c.askingFirst(left[0])
		for range 10 {
			c.driver.Sleep(time.Second)
			if err := a.checkAgeOf(written, c.world.Now()-then); err != nil {
				c.fail("wrong time", "%v", err)
			}
		}
	})
}

// No node can tell a step of every clock during a full stop from a stop that was so much longer. Once most clocks have
// confirmed the time, an age therefore names the date that they give it. Before that it must be refused.
func TestAgeGoesByClocksThatAllStepInAFullStop(t *testing.T) {
	t.Parallel()
	for name, confirmed := range map[string]bool{"confirmed": true, "unconfirmed": false} {
		t.Run(name, func(t *testing.T) {
			play(t, steady(4), func(c *cluster) {
				const step = 10 * time.Second
				c.dateBeforeTrouble()
				left := c.replicasOf("a")[:2]
				wanted, then := c.write("a"), c.world.Now()
				c.driver.Sleep(30 * time.Second)
				c.powerOffInTurn(c.except(left))
				a := c.askingFirst(left[0])
				c.mislead()
				c.onAll(left, c.powerOff)
				c.stepEach(c.machines, step)
				if confirmed {
					wanted += step.Microseconds()
				} else { // the time is confirmed only in an open epoch
					c.loseRequests(func(_ string, req *pb.Request) bool { return req.GetControl().GetShareEpoch().GetSeal() })
				}
				c.startAll()
				c.driver.Sleep(2 * time.Second)
				c.onAll(c.except(left), c.powerOff)
				c.network.Divert = nil
				for range 10 {
					if err := a.checkAgeOf(wanted, c.world.Now()-then); err != nil {
						c.fail("wrong time", "%v", err)
					}
					c.driver.Sleep(time.Second)
				}
			})
		})
	}
}

// writeInAPausedPair cuts off and pauses two replicas of a range, puts one's wall clock right, and has them write.
// Once they are back, it returns an error if a date from 10 s before the write is accepted.
func (c *cluster) writeInAPausedPair(mended int, meanwhile func(pair []*machine, heal func())) error {
	c.dateBeforeTrouble()
	pair := c.replicasOf("a")[:2]
	heal := sync.OnceFunc(c.separate(c.others(pair...), c.others(c.except(pair)...)))
	c.driver.Sleep(5 * time.Second)
	c.mislead()
	mend := c.pauseAndMend(pair, pair[1-mended:][:1])
	c.driver.Sleep(2 * time.Second)
	date := c.dateNow() - 10_000_000
	if c.write("a") > date {
		c.fail("scenario", "the write is not stamped early")
	}
	c.driver.Sleep(3 * time.Second)
	meanwhile(pair, heal)
	heal()
	c.startAll()
	c.driver.Sleep(5 * time.Second)
	mend()
	c.driver.Sleep(10 * time.Second)
	c.awaitAccepted(c.dateNow)
	if c.checkDate(date) == nil {
		return errors.New("a date from before the write is accepted")
	}
	return nil
}

func TestPausedPairWithOneRightClockLeavesADoubt(t *testing.T) {
	t.Parallel()
	for mended := range 2 {
		t.Run(fmt.Sprint("clock ", mended), func(t *testing.T) {
			play(t, steady(3), func(c *cluster) {
				if err := c.writeInAPausedPair(mended, func([]*machine, func()) {}); err != nil {
					c.fail("wrong time", "%v", err)
				}
			})
		})
	}
}

// Until the third node is back, this is just like TestOneWrongClockBesideADeadNodeLeavesADoubtThatCanBeAttested.
func TestPausedPairWithOneRightClockRefusesDatesMeanwhile(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		_ = c.writeInAPausedPair(0, func(pair []*machine, _ func()) {
			if c.askingFirst(pair[0]).checkDate(c.dateNow()-13_000_000) == nil {
				c.fail("wrong time", "a date from before the write is accepted")
			}
		})
	})
}

// Nothing in memory is left to show that it was the time that was wrong, and not the one wall clock.
func TestRestartHidesNoWrongTimeOfAPausedPair(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		if err := c.writeInAPausedPair(0, func(pair []*machine, _ func()) { c.onAll(pair, c.powerOff) }); err != nil {
			c.fail("wrong time", "%v", err)
		}
	})
}

// It has written nothing, so its leap does not matter.
func TestNodeThatWasPausedAloneLeavesNoDoubt(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.dateBeforeTrouble()
		heal := c.isolate(c.machines[0])
		c.driver.Sleep(5 * time.Second)
		date := c.dateNow() + 10_000_000
		c.pauseAndMend(c.machines[:1], nil)
		c.driver.Sleep(5 * time.Second)
		heal()
		c.driver.Sleep(10 * time.Second)
		if err := c.checkDate(date); err != nil {
			c.fail("scenario", "a sound date is refused: %v", err)
		}
	})
}

func TestFullStopInTheAbsenceOfANodeWithAWrongClockLeavesNoDoubt(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		c.dateBeforeTrouble()
		absent := c.machines[0]
		heal := c.isolate(absent)
		c.driver.Sleep(5 * time.Second)
		c.during(c.step(absent, 3*time.Second), 5*time.Second)
		c.powerOff(absent)
		heal()
		c.driver.Sleep(10 * time.Second)
		date := c.dateNow()
		c.driver.Sleep(10 * time.Second)
		c.during(c.onAll(c.machines[1:], c.powerOff), time.Second)
		c.driver.Sleep(15 * time.Second)
		c.startAll()
		c.driver.Sleep(15 * time.Second)
		if err := c.checkDate(date); err != nil {
			c.fail("scenario", "a sound date is refused: %v", err)
		}
	})
}

// checkAfterACutOffPair has some of a cut-off pair's wall clocks go wrong for a while, and checks a later date once the pair is back.
// Cluster time and most wall clocks are right throughout.
func (c *cluster) checkAfterACutOffPair(wrong int, meanwhile func(pair []*machine)) error {
	c.dateBeforeTrouble()
	pair := c.machines[:2]
	heal := c.separate(c.others(c.except(pair)...), c.others(pair...))
	c.driver.Sleep(5 * time.Second)
	c.during(c.stepEach(pair[:wrong], 3*time.Second), 5*time.Second)
	c.driver.Sleep(8 * time.Second)
	date := c.dateNow()
	c.driver.Sleep(5 * time.Second)
	meanwhile(pair)
	heal()
	c.startAll()
	c.driver.Sleep(15 * time.Second)
	return c.checkDate(date)
}

func TestCutOffPairWithWrongClocksLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		wrong   int
		restart bool
	}{"both": {2, false}, "one": {1, false}, "one, and all restart in turn": {1, true}} {
		t.Run(name, func(t *testing.T) {
			play(t, steady(5), func(c *cluster) {
				if err := c.checkAfterACutOffPair(test.wrong, func(pair []*machine) {
					if test.restart {
						c.onAll(pair, c.powerOff)
						for _, m := range c.except(pair) {
							c.during(c.powerOff(m), time.Second)
							c.driver.Sleep(3 * time.Second)
						}
					}
				}); err != nil {
					c.fail("scenario", "a sound date is refused: %v", err)
				}
			})
		})
	}
}

func TestRestartInACutOffPairWithWrongClocksLeavesNoDoubt(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		if err := c.checkAfterACutOffPair(2, func(pair []*machine) { c.powerOff(pair[0]) }); err != nil {
			c.fail("scenario", "a sound date is refused: %v", err)
		}
	})
}

// attest is the operator's `ebb clock attest` for the doubt that has a date, which must be refused before and accepted after.
func (c *cluster) attest(date int64) {
	c.requireRefused("before it is attested", date)
	ctx, cancel := c.admin.context()
	defer cancel()
	clocks, err := c.admin.client.Clocks(ctx)
	for _, d := range clocks.Doubts {
		if d.Has(client.Timestamp(date)) {
			err = c.admin.client.AttestDates(ctx, d)
		}
	}
	if err := errors.Join(err, c.checkDate(date)); err != nil {
		c.fail("scenario", "an attested date gives %v", err)
	}
}

func TestDoubtOfARestartedPairCanBeAttested(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.dateBeforeTrouble()
		pair := c.replicasOf("a")[:2]
		c.powerOff(c.except(pair)[0])
		defer c.step(pair[0], 3*time.Second)()
		c.driver.Sleep(5 * time.Second)
		date := c.write("a")
		for _, m := range pair {
			c.during(c.powerOff(m), time.Second)
			c.driver.Sleep(3 * time.Second)
		}
		c.startAll()
		c.driver.Sleep(15 * time.Second)
		c.attest(date)
	})
}

// The pair sees what it would if its wall clocks were wrong, until the others lift its time.
func TestCutOffPairWithWrongTimeStampsNothing(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		c.dateBeforeTrouble()
		pair := c.replicasOf("a")[:2]
		heal := c.separate(c.others(c.except(pair)...), c.others(pair...))
		c.mislead()
		c.during(c.onAll(pair, c.freezeMachine), 20*time.Second)
		date := c.dateNow() - 10_000_000
		for _, m := range pair {
			m.clock.Missed = 0
		}
		c.requireNoWrite("by two nodes of five", "a")
		heal()
		c.driver.Sleep(10 * time.Second)
		c.awaitAccepted(fixed(date))
	})
}

// Two of three nodes are up, and cannot tell which of their clocks is right.
func TestOneWrongClockBesideADeadNodeLeavesADoubtThatCanBeAttested(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.dateBeforeTrouble()
		start := c.powerOff(c.machines[0])
		defer c.step(c.machines[1], 20*time.Second)()
		c.driver.Sleep(5 * time.Second)
		date := c.write("a")
		ctx, cancel := c.admin.context()
		defer cancel()
		if err := c.admin.client.AttestDates(ctx, client.Doubt{From: 1, To: client.Timestamp(date)}); !errors.Is(err, client.ErrConflict) {
			c.fail("wrong time", "attesting a doubt that lasts gives %v", err)
		}
		start()
		c.driver.Sleep(10 * time.Second)
		c.attest(date)
		c.during(c.onAll(c.machines, c.powerOff), time.Second)
		c.driver.Sleep(10 * time.Second)
		c.awaitAccepted(fixed(date))
	})
}
