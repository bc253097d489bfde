package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestLoneSurvivorRefusesAReadOfThePast(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		db, key := c.client(), inRange(0, "k")
		at, err := db.Put(c.ctx, key, nil)
		c.must(err)
		c.driver.Sleep(5 * time.Second)
		c.onAll(c.replicasOf(string(key))[:2], c.powerOff)
		c.driver.Sleep(time.Minute)
		_, err = db.GetAt(c.ctx, key, at)
		knownbug.Shows(t, "has no leader", err)
	})
}

func TestNodesServeTheWindowThatStatusGivesAfterAnOutage(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		db, key := c.client(), inRange(0, "k")
		_, err := db.Configure(c.ctx, client.Settings{Retention: 5 * time.Second})
		c.must(err)
		_, err = db.Put(c.ctx, key, nil)
		c.must(err)
		c.driver.Sleep(20 * time.Second)
		c.during(c.onAll(c.machines[:2], c.powerOff), 30*time.Second)
		var status client.Status
		c.eventually("a healthy cluster", func() error {
			if status, err = db.Status(c.ctx); err == nil && len(status.Problems) > 0 {
				return fmt.Errorf("%v", status.Problems)
			}
			return err
		})
		if _, err := db.GetAt(c.ctx, key, status.Earliest.Add(-4*time.Second)); !errors.Is(err, client.ErrTooOld) {
			t.Errorf("a time 4 s before the window at %v gives %v", status.Earliest, err)
		}
		status, err = db.Status(c.ctx)
		if c.must(err); status.Earliest > status.Now.Add(-10*time.Second) {
			t.Errorf("the window begins at %v, and has lost what the outage kept", status.Earliest)
		}
		_, err = db.GetAt(c.ctx, key, status.Earliest.Add(3*time.Second))
		c.must(err)
	})
}
