//go:build integration

package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// steadily starts a call at a fixed rate, whether or not the last has ended. Its stop waits for them all, and says if over a tenth failed or were slow.
func (c *timed) steadily(perSecond int, slow time.Duration, call func(db *client.Client, n int) error) (stop func() error) {
	db, calls, stopped := c.client(), sched.NewGroup(c.driver), false
	var made, late int
	calls.Go(func() {
		for ; !stopped; c.driver.Sleep(time.Second / time.Duration(perSecond)) {
			n := made
			made++
			calls.Go(func() {
				if began := c.world.Now(); call(db, n) != nil || c.world.Now()-began > slow {
					late++
				}
			})
		}
	})
	return func() error {
		stopped = true
		if calls.Wait(); late > made/10 {
			return fmt.Errorf("%d of %d calls failed or took over %v", late, made, slow)
		}
		return nil
	}
}

// judge makes steady calls for a while.
func (c *timed) judge(d time.Duration, perSecond int, slow time.Duration, call func(db *client.Client, n int) error) error {
	stop := c.steadily(perSecond, slow, call)
	c.driver.Sleep(d)
	return stop()
}

// twoAccounts picks them from different ranges.
func (c *timed) twoAccounts(ranges []int) [][]byte {
	order := c.world.Rand.Perm(len(ranges))
	return [][]byte{inRange(ranges[order[0]], "account"), inRange(ranges[order[1]], "account")}
}

// killRangeZero takes its majority, and returns the ranges that keep theirs.
func (c *timed) killRangeZero() (sound []int) {
	dead := c.replicasOf(string(inRange(0, "")))[:2]
	for i := 1; i < timedRanges; i++ {
		if r := c.replicasOf(string(inRange(i, ""))); !slices.Contains(r, dead[0]) || !slices.Contains(r, dead[1]) {
			sound = append(sound, i)
		}
	}
	c.onAll(dead, c.powerOff)
	c.driver.Sleep(5 * time.Second)
	return sound
}

func TestTransactionsForADeadRangeKeepSoundAccountsLocked(t *testing.T) {
	t.Parallel()
	runTimed(t, 9, func(c *timed) {
		sound := c.killRangeZero()[:8]
		transfer := func(db *client.Client, _ int) error { return c.add(db, c.twoAccounts(sound)...) }
		c.must(c.judge(2*time.Second, 20, time.Second, transfer))
		stop := c.steadily(100, time.Second, func(db *client.Client, n int) error {
			return c.add(db, append(c.twoAccounts(sound), inRange(0, fmt.Sprint("receipt", n)))...)
		})
		knownbug.Shows(t, "failed or took over", c.judge(5*time.Second, 20, time.Second, transfer))
		_ = stop() // They all fail.
	})
}

func TestUpdatesForADeadRangeStopThoseOfASoundKey(t *testing.T) {
	t.Parallel()
	runTimed(t, 9, func(c *timed) {
		sound, db := c.killRangeZero(), c.client()
		balance := inRange(sound[0], "balance")
		billIn := func(invoices int) func(*client.Client, int) error {
			return func(_ *client.Client, n int) error {
				_, err := db.Update(c.ctx, [][]byte{balance}, func([]client.Version) ([]client.Write, error) {
					c.driver.Sleep(3 * time.Millisecond)
					return []client.Write{client.Put(balance, nil), client.Put(inRange(invoices, fmt.Sprint(n)), nil)}, nil
				})
				return err
			}
		}
		beside := func(invoices int) error {
			stop := c.steadily(8, time.Second, billIn(invoices))
			defer func() { _ = stop() }() // Only the others are judged.
			return c.judge(10*time.Second, 10, 3*time.Second, func(_ *client.Client, n int) error {
				burst := make([]error, 4) // They contend for the key.
				sched.Parallel(c.driver, len(burst), len(burst), func(i int) { burst[i] = billIn(sound[1])(db, n) })
				return errors.Join(burst...)
			})
		}
		c.must(beside(sound[2]))
		knownbug.Shows(t, "failed or took over", beside(0))
	})
}

func TestAccountsWithAddsAndUpdatesStayJammed(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		c.network.Weather.Latency = 300 * time.Microsecond
		ranges := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
		update := func(db *client.Client, _ int) error {
			_, err := c.update(c.ctx, db, 0, c.twoAccounts(ranges)...)
			return err
		}
		c.must(c.judge(2*time.Second, 150, time.Second, update))
		stopAdds := c.steadily(600, time.Second, func(db *client.Client, _ int) error { return c.add(db, c.twoAccounts(ranges)...) })
		stopUpdates := c.steadily(150, time.Second, update)
		c.during(c.pause(c.machines[0]), 3*time.Second)
		c.driver.Sleep(10 * time.Second)
		knownbug.Shows(t, "failed or took over", c.judge(time.Second, 10, time.Second, update))
		_, _ = stopAdds(), stopUpdates() // The pause has held some up.
	})
}

// The slow range's leader keeps its lease, but none of its entries reach a follower. It leads no account's range.
func TestSlowRangeOnTheClearingNodeStopsAllBusyTransfers(t *testing.T) {
	t.Parallel()
	runTimed(t, 9, func(c *timed) {
		c.driver.Sleep(30 * time.Second)
		leaderOf := func(i int) *machine { return c.replicasOf(string(inRange(i, "")))[0] }
		clearing := c.replicasOf("clearing")[0]
		besideASlowRange := func(ledThere bool) error {
			slow, accounts := 0, []int{}
			for leaderOf(slow) == clearing != ledThere {
				slow++
			}
			for i := 0; len(accounts) < 8; i++ {
				if leaderOf(i) != leaderOf(slow) {
					accounts = append(accounts, i)
				}
			}
			stop := c.steadily(500, 5*time.Second, func(db *client.Client, _ int) error { return c.add(db, c.twoAccounts(accounts)...) })
			stopReceipts := c.steadily(5, time.Second, func(db *client.Client, n int) error {
				return c.add(db, append(c.twoAccounts(accounts), inRange(slow, fmt.Sprint("receipt", n)))...)
			})
			c.driver.Sleep(time.Second)
			c.onRangeMessage(c.routeOf(string(inRange(slow, ""))).Range.Id, func(m *pb.RangeMessage) bool { return len(m.Entries) > 0 })
			c.driver.Sleep(7 * time.Second)
			if c.network.Divert = nil; stopReceipts() == nil {
				c.fail("scenario", "range %d was not slow", slow)
			}
			return stop()
		}
		c.must(besideASlowRange(false))
		knownbug.Shows(t, "failed or took over", besideASlowRange(true))
	})
}
