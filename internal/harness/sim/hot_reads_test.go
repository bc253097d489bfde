//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// The load has a fixed rate, so the pause leaves a backlog of reads and transfers of the same few keys.
func TestHotKeysRecoverFromAPause(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		const every, pauseAt, pause, patience = 2500 * time.Microsecond, 2 * time.Second, 3 * time.Second, 10 * time.Second
		clients, calls := []*client.Client{c.client(), c.client(), c.client(), c.client()}, sched.NewGroup(c.driver)
		call := func(i int) (err error) {
			var some [][]byte
			for _, k := range c.world.Rand.Perm(36)[:4] {
				some = append(some, inRange(k%12, fmt.Sprint(k)))
			}
			if db := clients[i/2%len(clients)]; i%2 == 0 {
				_, _, err = db.GetMany(c.ctx, some, client.Current)
			} else {
				_, err = db.Txn(c.ctx, client.Txn{Then: []client.Write{client.Add(some[0], -1), client.Add(some[1], 1)}})
			}
			return err
		}
		calls.Go(func() {
			c.driver.Sleep(pauseAt)
			resume := c.pause(c.machines[1])
			c.driver.Sleep(pause)
			resume()
		})
		slow, judged := 0, 0
		for i, at := 0, time.Duration(0); at < pauseAt+pause+patience+time.Second; i, at = i+1, at+every {
			calls.Go(func() {
				began := c.world.Now()
				if err := call(i); at >= pauseAt+pause+patience {
					if judged++; err != nil || c.world.Now()-began > time.Second {
						slow++
					}
				}
			})
			c.driver.Sleep(every)
		}
		if calls.Wait(); slow > 0 {
			t.Errorf("%v after the pause, %d calls of %d failed or took over a second", patience, slow, judged)
		}
	})
}

// At every instant some narrow read is taking holds.
func TestNarrowReadsDoNotStarveAWideOne(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		const customers = 65
		var all []client.Span
		for i := range customers {
			all = append(all, client.Prefix(inRange(0, fmt.Sprint(i, "/"))), client.Prefix(inRange(1, fmt.Sprint(i, "/"))))
		}
		defer c.repeat(customers, func(db *client.Client, i, _ int) error {
			_, err := db.Scan(c.ctx, all[2*i:2*i+2], client.ScanOptions{}).Collect()
			return err
		})()
		c.prompt("a wide scan", time.Second, func(db *client.Client) error {
			_, err := db.Scan(c.ctx, all, client.ScanOptions{}).Collect()
			return err
		})
	})
}

func TestReadersOfAStuckKeyHoldUpNoOtherRead(t *testing.T) {
	t.Parallel()
	runTimed(t, 9, func(c *timed) {
		locked, other, _ := c.strand()
		scan := func(db *client.Client, key string) error {
			_, err := db.Scan(c.ctx, []client.Span{client.Prefix(inRange(other, "common")), client.Prefix(inRange(locked, key))}, client.ScanOptions{}).Collect()
			return err
		}
		defer c.flood(400, func(_ *timed, db *client.Client, _ int) { _ = scan(db, "locked") })()
		c.driver.Sleep(2 * time.Second)
		if took := c.slowest(3*time.Second, func(db *client.Client) error { return scan(db, "free") }); took > 350*time.Millisecond {
			t.Errorf("a scan of free keys took %v", took)
		}
	})
}
