package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func (a *actor) checkAge(age time.Duration) error {
	ctx, cancel := a.context()
	defer cancel()
	_, err := a.client.Ago(ctx, age)
	return err
}

// stepAfterAWhile has every wall clock a minute ahead for 12 s, and then steps cluster time to them.
func (c *cluster) stepAfterAWhile() {
	c.dateBeforeTrouble()
	c.mislead()
	c.stepEach(c.machines, time.Minute)
	c.driver.Sleep(12 * time.Second)
	if err := c.admin.checkAge(6 * time.Second); err != nil {
		c.fail("scenario", "before the step, an age gives %v", err)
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

func TestAgeStaysRefusedWhileHalfOfTheNodesAreDown(t *testing.T) {
	play(t, steady(4), func(c *cluster) {
		c.stepAfterAWhile()
		c.driver.Sleep(4 * time.Second)
		defer c.onAll(c.machines[2:], c.powerOff)()
		if err := c.askingFirst(c.machines[0]).checkAge(20 * time.Second); !errors.Is(err, client.ErrClocksDisagree) || !strings.Contains(err.Error(), "2 of 4 nodes") {
			c.fail("wrong time", "an age that the step has skipped gives %v", err)
		}
	})
}

// Cluster time and most wall clocks are right throughout.
func TestCutOffPairWithWrongClocksLeavesADoubt(t *testing.T) {
	play(t, steady(5), func(c *cluster) {
		c.dateBeforeTrouble()
		heal := c.separate(c.others(c.machines[2:]...), c.others(c.machines[:2]...))
		c.driver.Sleep(5 * time.Second)
		c.during(c.stepEach(c.machines[:2], 3*time.Second), 5*time.Second)
		c.driver.Sleep(8 * time.Second)
		date := c.dateNow()
		c.driver.Sleep(5 * time.Second)
		heal()
		c.driver.Sleep(15 * time.Second)
		knownbug.Shows(t, "do not bear out", c.checkDate(date))
	})
}
