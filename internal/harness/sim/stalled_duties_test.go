package sim

import (
	"errors"
	"testing"
	"time"
)

// A node can join only through a leader that has begun its duties.
func TestMetaLeaderWhoseDutiesHangIsReplaced(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		var hung *incarnation
		c.onLog = func(l *incarnation, message string) {
			if message == "leading the meta range" && (hung == nil || hung == l) {
				for hung = l; c.onLog != nil; {
					l.process.Sleep(time.Second)
				}
			}
		}
		for _, m := range c.machines {
			if hung == nil {
				c.restartCleanly(m)
			}
		}
		if hung == nil {
			c.fail("scenario", "the meta range kept its leader")
		}
		c.driver.Sleep(4 * time.Second) // after which the records that it has read are too old
		joiner := c.addMachine()
		c.start(joiner)
		c.within(6*time.Second, "a node to join", func() error {
			if joiner.registered().GetId() == 0 {
				return errors.New("it has no id")
			}
			return nil
		})
		c.onLog = nil
	})
}
