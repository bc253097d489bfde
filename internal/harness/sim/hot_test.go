//go:build integration

package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// With a millisecond for each hop and each sync, a key that is locked for each transfer allows under a hundred a second.
func TestAddsToOneKeyDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	runTimed(t, 5, func(c *timed) {
		hot := inRange(0, "hot")
		_, _, err := c.client().Add(c.ctx, hot, 1_000_000)
		c.must(err)
		sums := map[int64]bool{}
		transfer := func(db *client.Client, worker, i int) error {
			cold := inRange(1+(worker+i)%(timedRanges-1), fmt.Sprint(worker))
			result, err := db.Txn(c.ctx, client.Txn{
				If: []client.Condition{client.AtLeast(hot, 1)}, Then: []client.Write{client.Add(cold, 1), client.Add(hot, -1)},
			})
			if c.must(err); err == nil {
				if sums[result.Sums[1]] {
					c.fail("scenario", "two transfers left %d", result.Sums[1])
				}
				sums[result.Sums[1]] = true
			}
			return err
		}
		stop := c.repeat(64, transfer)
		c.driver.Sleep(2 * time.Second) // each client learns which key is hot
		before, began := len(sums), c.world.Now()
		c.prompt("a get", time.Second, func(db *client.Client) error {
			_, err := db.Get(c.ctx, hot)
			return err
		})
		rate := float64(len(sums)-before) / (c.world.Now() - began).Seconds()
		c.prompt("a read across ranges", time.Second, func(db *client.Client) error {
			_, _, err := db.GetMany(c.ctx, [][]byte{hot, inRange(1, "0")}, client.Current)
			return err
		})
		stop()
		if t.Logf("%.0f transfers a second", rate); rate < 1500 {
			t.Error("that is too few")
		}
		if v, err := c.client().Get(c.ctx, hot); string(v.Value) != fmt.Sprint(1_000_000-len(sums)) {
			t.Errorf("after %d transfers the key holds %s: %v", len(sums), v.Value, err)
		}
	})
}

// Each update reads a key of its own, and adds to one that they all share. Alone, each would lock that in turn.
func TestUpdatesThatAddToOneKeyDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	runTimed(t, 5, func(c *timed) {
		total, made := inRange(0, "total"), 0
		stop := c.repeat(32, func(db *client.Client, worker, i int) error {
			invoice := inRange(1+(worker+i)%(timedRanges-1), fmt.Sprint(worker))
			_, err := db.Update(c.ctx, [][]byte{invoice}, func([]client.Version) ([]client.Write, error) {
				return []client.Write{client.Put(invoice, []byte("paid")), client.Add(total, 1)}, nil
			})
			c.must(err)
			made++
			return err
		})
		c.driver.Sleep(2 * time.Second)
		rate := stop()
		if t.Logf("%d updates a second", rate); rate < 500 {
			t.Error("that is too few")
		}
		if v, err := c.client().Get(c.ctx, total); string(v.Value) != fmt.Sprint(made) {
			t.Errorf("after %d updates the total is %s: %v", made, v.Value, err)
		}
	})
}

// BenchmarkTransfersByAdd has 64 clients transfer without a pause, in virtual time, from one of a few hot
// accounts to another of them or to an account of their own. It shows only what waits for what.
func BenchmarkTransfersByAdd(b *testing.B) {
	for _, load := range []struct{ hot, percentBetweenHot int }{{1, 0}, {2, 0}, {2, 5}, {2, 100}, {8, 100}} {
		b.Run(fmt.Sprintf("%+v", load), func(b *testing.B) {
			runTimed(b, 5, func(c *timed) {
				var measuring bool
				var took []time.Duration
				stop := c.repeat(64, func(db *client.Client, worker, _ int) error {
					hot, began := c.world.Rand.Perm(load.hot), c.world.Now()
					other := inRange(8+worker%10, fmt.Sprint(worker))
					if c.world.Rand.IntN(100) < load.percentBetweenHot {
						other = inRange(hot[1], "hot")
					}
					_, err := db.Txn(c.ctx, client.Txn{
						If: []client.Condition{client.AtLeast(other, -1e9)}, Then: []client.Write{client.Add(other, -1), client.Add(inRange(hot[0], "hot"), 1)},
					})
					if measuring && err == nil {
						took = append(took, c.world.Now()-began)
					}
					return err
				})
				c.driver.Sleep(5 * time.Second)
				measuring = true
				c.driver.Sleep(3 * time.Second)
				measuring = false
				stop()
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(len(took))/3, "transfers/s")
				b.ReportMetric(slices.Max(append(took, 0)).Seconds()*1000, "max-ms")
			})
		})
	}
}

// transferAmongHot has clients transfer without a pause among accounts that are drawn with Zipf's law.
// It returns how long each transfer took, in order, once they had found which are hot.
func transferAmongHot(c *timed, clients, accounts int, d time.Duration) (took []time.Duration) {
	var measuring bool
	draw := func() int { return int(math.Pow(float64(accounts+1), c.world.Rand.Float64())) - 1 }
	account := func(i int) []byte { return inRange(i*7%timedRanges, fmt.Sprint(i)) }
	stop := c.repeat(clients, func(db *client.Client, _, _ int) error {
		from, to, began := draw(), draw(), c.world.Now()
		for to == from {
			to = draw()
		}
		_, err := db.Txn(c.ctx, client.Txn{
			If: []client.Condition{client.AtLeast(account(from), -1e9)}, Then: []client.Write{client.Add(account(from), -1), client.Add(account(to), 1)},
		})
		if c.must(err); measuring {
			took = append(took, c.world.Now()-began)
		}
		return err
	})
	c.driver.Sleep(time.Second)
	measuring = true
	c.driver.Sleep(d)
	stop()
	slices.Sort(took)
	return took
}

// With a queue for each pair of accounts, the p99 is over half a second.
func TestTransfersAmongManyHotKeysShareTheirLocks(t *testing.T) {
	t.Parallel()
	runTimed(t, 5, func(c *timed) {
		took := transferAmongHot(c, 128, 100, time.Second)
		p99 := took[len(took)*99/100]
		if t.Logf("%d transfers, with a p99 of %v", len(took), p99); p99 > 250*time.Millisecond {
			t.Error("that is too slow")
		}
	})
}

func BenchmarkZipfianTransfers(b *testing.B) {
	for _, load := range []struct{ clients, accounts int }{{16, 100}, {128, 100}, {128, 100_000}} {
		b.Run(fmt.Sprintf("%+v", load), func(b *testing.B) {
			runTimed(b, 5, func(c *timed) {
				took := transferAmongHot(c, load.clients, load.accounts, 2*time.Second)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(len(took))/2, "transfers/s")
				b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
			})
		})
	}
}
