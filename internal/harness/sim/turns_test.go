//go:build integration

package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// These tests mix the kinds of caller at a busy key. Each kind alone is served fairly by simpler rules.

// update writes keys with a function that takes a while, and returns how often that ran.
func (c *timed) update(ctx context.Context, db *client.Client, work time.Duration, keys ...[]byte) (runs int, err error) {
	_, err = db.Update(ctx, keys, func([]client.Version) (writes []client.Write, _ error) {
		runs++
		c.driver.Sleep(work)
		for _, key := range keys {
			writes = append(writes, client.Put(key, []byte("0")))
		}
		return writes, nil
	})
	return runs, err
}

func (c *timed) add(db *client.Client, keys ...[]byte) error {
	// Without a condition, a simulated node would pace it as a batch.
	txn := client.Txn{If: []client.Condition{client.CompareWrittenAt(keys[0], client.NotEqual, 1)}}
	for _, key := range keys {
		txn.Then = append(txn.Then, client.Add(key, 1))
	}
	_, err := db.Txn(c.ctx, txn)
	return err
}

// timing wraps a call for repeat, and keeps the longest that it has taken. No call may fail.
func (c *timed) timing(longest *time.Duration, call func(db *client.Client, worker, i int) error) func(*client.Client, int, int) error {
	return func(db *client.Client, worker, i int) error {
		began := c.world.Now()
		c.must(call(db, worker, i))
		*longest = max(*longest, c.world.Now()-began)
		return nil
	}
}

func TestUpdateGetsItsTurn(t *testing.T) {
	t.Parallel()
	hot, warm := inRange(0, "hot"), inRange(1, "warm")
	own := func(in, worker int) []byte { return inRange(in, fmt.Sprint(worker)) }
	transfer := func(c *timed, db *client.Client, worker int) error { return c.add(db, own(2, worker), hot) }
	for _, scene := range []struct {
		name  string
		keys  [][]byte
		work  time.Duration
		other func(c *timed, db *client.Client, worker int) error
	}{
		{"beside transfers across two ranges", [][]byte{hot}, 30 * time.Millisecond, transfer},
		{"beside transfers across three", [][]byte{warm}, 30 * time.Millisecond, func(c *timed, db *client.Client, worker int) error {
			return c.add(db, own(2, worker), hot, warm)
		}},
		{"of two keys beside transfers", [][]byte{hot, warm}, 30 * time.Millisecond, func(c *timed, db *client.Client, worker int) error {
			return c.add(db, own(2, worker), [][]byte{hot, warm}[worker%2])
		}},
		{"with a slow function beside transfers", [][]byte{hot}, time.Second, transfer},
		{"with a slow function beside updates", [][]byte{hot}, 300 * time.Millisecond, func(c *timed, db *client.Client, _ int) error {
			_, err := c.update(c.ctx, db, 0, hot)
			return err
		}},
	} {
		t.Run(scene.name, func(t *testing.T) {
			t.Parallel()
			runTimed(t, 3, func(c *timed) {
				var longest time.Duration
				stop := c.repeat(8, c.timing(&longest, func(db *client.Client, worker, _ int) error { return scene.other(c, db, worker) }))
				for range 3 {
					c.driver.Sleep(300 * time.Millisecond)
					if runs, err := c.update(c.ctx, c.client(), scene.work, scene.keys...); err != nil || runs > 4 {
						t.Errorf("the function ran %d times, and the update ended with %v", runs, err)
					}
				}
				if stop(); longest > 2*scene.work+500*time.Millisecond {
					t.Errorf("another call took %v", longest)
				}
			})
		})
	}
}

func TestUpdatesAndTransfersShareAccounts(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		const accounts = 8
		var longest time.Duration
		stop := c.repeat(64, c.timing(&longest, func(db *client.Client, worker, _ int) error {
			from := int(c.driver.Uint64() % accounts)
			a, b := inRange(from, "account"), inRange((from+1+int(c.driver.Uint64()%(accounts-1)))%accounts, "account")
			if worker%2 == 0 {
				return c.add(db, a, b)
			}
			_, err := c.update(c.ctx, db, 0, a, b)
			return err
		}))
		c.driver.Sleep(8 * time.Second)
		rate := stop()
		if t.Logf("%d transfers a second, of up to %v", rate, longest); longest > 3*time.Second {
			t.Error("a transfer was held up")
		}
	})
}

func TestUpdateWithAShortDeadlineQueues(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		hot, db := inRange(0, "hot"), c.client()
		defer c.repeat(4, func(db *client.Client, _, _ int) error {
			_, err := c.update(c.ctx, db, time.Millisecond, hot)
			return err
		})()
		for range 20 {
			ctx, cancel := c.driver.WithTimeout(c.ctx, 150*time.Millisecond)
			_, err := c.update(ctx, db, time.Millisecond, hot)
			cancel()
			c.must(err)
		}
	})
}

func TestCancelledUpdatesHoldNothing(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		hot, db, group := inRange(0, "hot"), c.client(), sched.NewGroup(c.driver)
		busy := c.repeat(4, func(db *client.Client, _, _ int) error {
			_, err := c.update(c.ctx, db, 5*time.Millisecond, hot)
			return err
		})
		// Some are cancelled in the queue, and some while they have the turn.
		impatient := c.repeat(2, func(db *client.Client, _, i int) error {
			ctx, cancel := c.driver.WithCancel(c.ctx)
			group.Go(func() {
				c.driver.Sleep(time.Duration(i%10) * 5 * time.Millisecond)
				cancel()
			})
			_, err := c.update(ctx, db, 5*time.Millisecond, hot)
			c.driver.Sleep(time.Millisecond)
			return err
		})
		c.prompt("a put beside cancelled updates", 2*time.Second, func(*client.Client) error {
			_, err := db.Put(c.ctx, hot, nil)
			return err
		})
		impatient()
		busy()
		group.Wait()
	})
}

// The claimants never use their turns or give them back, as if their processes had been killed.
func TestDeadClaimantsCostOneTurn(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		hot, db, group := inRange(0, "hot"), c.client(), sched.NewGroup(c.driver)
		at, err := db.Put(c.ctx, hot, nil)
		c.must(err)
		leader := c.replicasOf(string(hot))[0]
		for i := range 20 {
			claim := &pb.Claim{Owner: uint64(i + 1), Age: int64(at)}
			group.Go(func() {
				c.newActor().ask(leader, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{hot}, Claim: claim}}})
			})
		}
		c.driver.Sleep(20 * time.Millisecond)
		began := c.world.Now()
		_, err = c.update(c.ctx, db, 0, hot)
		if took := c.world.Now() - began; err != nil || took < 200*time.Millisecond || took > 400*time.Millisecond {
			t.Errorf("the update ended after %v with %v", took, err)
		}
		group.Wait()
	})
}

// Only one of a payment's busy accounts can be its home, so the others are locked.
func TestPaymentsThroughSeveralBusyAccounts(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		const ranges, busy = 4, 8
		var longest time.Duration
		random := rand.New(c.driver)
		stop := c.repeat(256, c.timing(&longest, func(db *client.Client, _, _ int) error {
			accounts := [][]byte{inRange(random.IntN(ranges), fmt.Sprint("customer", random.Uint64()))}
			for _, i := range random.Perm(busy)[:3] {
				accounts = append(accounts, inRange(i%ranges, fmt.Sprint("busy", i)))
			}
			return c.add(db, accounts...)
		}))
		c.driver.Sleep(5 * time.Second)
		rate := stop()
		if t.Logf("%d payments a second, of up to %v", rate, longest); rate < 300 || longest > 4*time.Second {
			t.Error("a payment was held up")
		}
	})
}
