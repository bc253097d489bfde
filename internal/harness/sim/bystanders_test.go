//go:build integration

package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Calls that wait for a dead range or a stuck lock must cost only themselves, however many they are.

// flood starts calls at a rate a second, whether or not the earlier ones have ended. stop cancels them.
func (c *timed) flood(rate int, call func(c *timed, db *client.Client, i int)) (stop func()) {
	flooding, db, group := *c, c.client(), sched.NewGroup(c.driver)
	ctx, cancel := c.driver.WithCancel(c.ctx)
	flooding.ctx = ctx
	group.Go(func() {
		for i := 0; sched.Sleep(ctx, c.driver, time.Second/time.Duration(rate)); i++ {
			group.Go(func() { call(&flooding, db, i) })
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func TestStuckTransfersLeaveRoomAtTheirCoordinator(t *testing.T) {
	t.Parallel()
	for name, target := range map[string]func(locked, i int) []byte{
		"to a dead range": func(_, i int) []byte { return inRange(0, string(rune('a'+i))) },
		"to a stuck key":  func(locked, _ int) []byte { return inRange(locked, "locked") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTimed(t, 9, func(c *timed) {
				locked, other, _ := c.strand()
				defer c.flood(1500, func(c *timed, db *client.Client, i int) {
					_ = c.add(db, inRange(other, string(rune('a'+i))), target(locked, i))
				})()
				c.prompt("a transfer between sound keys", 4*time.Second, func(db *client.Client) error {
					return c.add(db, inRange(other, "from"), inRange(locked, "to"))
				})
			})
		})
	}
}

func TestWaitersForAStuckLockLeaveRoomInTheQueue(t *testing.T) {
	t.Parallel()
	runTimed(t, 9, func(c *timed) {
		locked, _, _ := c.strand()
		defer c.flood(1500, func(c *timed, db *client.Client, _ int) { _, _ = db.Get(c.ctx, inRange(locked, "locked")) })()
		c.prompt("a deletion of another span", 4*time.Second, func(db *client.Client) error {
			_, err := db.Txn(c.ctx, client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix(inRange(locked, "other")))}})
			return err
		})
	})
}

func TestScansOfADeadRangeHoldNoWriterOff(t *testing.T) {
	t.Parallel()
	runTimed(t, 9, func(c *timed) {
		_, other, _ := c.strand()
		defer c.flood(2, func(c *timed, db *client.Client, _ int) {
			_, _ = db.Scan(c.ctx, []client.Span{client.Prefix(inRange(0, "")), client.Prefix(inRange(other, ""))}, client.ScanOptions{}).Collect()
		})()
		c.driver.Sleep(1500 * time.Millisecond) // the first scan may be the one that finds the range dead
		c.prompt("a put", 12*time.Second, func(db *client.Client) error {
			_, err := db.Put(c.ctx, inRange(other, "k"), nil)
			return err
		})
	})
}
