package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// The tests here are of who waits for whom. They time plain clients in virtual time, and keep no record.
type timed struct {
	*cluster
	t       testing.TB
	ctx     context.Context
	clients int
}

// timedRanges is how many ranges a timed cluster has. Range i holds the keys inRange(i, ...).
const timedRanges = 18

func inRange(i int, name string) []byte { return fmt.Appendf(nil, "%02d/%s", i, name) }

func runTimed(t testing.TB, nodes int, script func(c *timed)) {
	s := calm(nodes)
	s.weather, s.syncTime, s.splitKeys = simnet.Weather{Latency: time.Millisecond}, time.Millisecond, nil
	s.settings.Retention, s.settings.RepairAfter, s.settings.RangeBytes = time.Hour, time.Hour, 1<<30
	for i := 1; i < timedRanges; i++ {
		s.splitKeys = append(s.splitKeys, fmt.Sprintf("%02d", i))
	}
	c := newCluster(world.New(1), Options{}, s)
	if err := c.world.Run(c.driver, 20*maxEvents, func() {
		c.found()
		c.driver.Sleep(5 * time.Second)
		script(&timed{cluster: c, t: t, ctx: context.Background()})
		c.shutDown()
	}); err != nil {
		t.Fatal(err)
	}
}

func (c *timed) client() *client.Client {
	c.clients++
	endpoint := c.network.Attach(fmt.Sprint("timed", c.clients), c.driver)
	return client.Over(c.driver, endpoint, client.Options{Endpoints: c.others(), Timeout: 10 * time.Second})
}

func (c *timed) must(err error) {
	if err != nil {
		c.fail("scenario", "%v", err)
	}
}

// repeat has n clients make a call over and over. stop returns how many a second succeeded.
func (c *timed) repeat(n int, call func(db *client.Client, worker, i int) error) (stop func() (rate int)) {
	group, began, done, stopped := sched.NewGroup(c.driver), c.world.Now(), 0, false
	for worker := range n {
		db := c.client()
		group.Go(func() {
			for i := 0; !stopped; i++ {
				if call(db, worker, i) == nil {
					done++
				}
			}
		})
	}
	return func() int {
		rate := float64(done) / (c.world.Now() - began).Seconds()
		stopped = true
		group.Wait()
		return int(rate)
	}
}

// slowest makes a call every 20 ms for a while, whether or not the last has ended, and returns the longest that one took.
func (c *timed) slowest(d time.Duration, call func(db *client.Client) error) (longest time.Duration) {
	db, group := c.client(), sched.NewGroup(c.driver)
	c.must(call(db)) // it learns the way
	for end := c.world.Now() + d; c.world.Now() < end; c.driver.Sleep(20 * time.Millisecond) {
		group.Go(func() {
			began := c.world.Now()
			c.must(call(db))
			longest = max(longest, c.world.Now()-began)
		})
	}
	group.Wait()
	return longest.Round(100 * time.Microsecond)
}

func (c *timed) prompt(what string, d time.Duration, call func(db *client.Client) error) {
	took := c.slowest(d, call)
	if c.t.Logf("%s took up to %v", what, took); took > 150*time.Millisecond {
		c.t.Errorf("%s was held up", what)
	}
}

// strand leaves a lock on the key "locked" of one healthy range, whose anchor's range has lost its
// majority. It returns that range and another healthy one.
func (c *timed) strand() (locked, other int, dead []*machine) {
	dead = c.replicasOf(string(inRange(0, "")))[:2]
	var healthy []int
	for i := 1; i < timedRanges; i++ {
		if r := c.replicasOf(string(inRange(i, ""))); !slices.Contains(r, dead[0]) && !slices.Contains(r, dead[1]) {
			healthy = append(healthy, i)
		}
	}
	release := c.hold(0, isResolve)
	_, err := c.client().Txn(c.ctx, client.Txn{Then: []client.Write{client.Put(inRange(0, "anchor"), nil), client.Put(inRange(healthy[0], "locked"), nil)}})
	c.must(err)
	c.crash(dead[0])
	c.crash(dead[1])
	release()
	c.driver.Sleep(5 * time.Second)
	ctx, cancel := c.driver.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if _, err := c.client().Get(ctx, inRange(healthy[0], "locked")); !errors.Is(err, client.ErrUnavailable) {
		c.fail("scenario", "the lock is not stuck: %v", err)
	}
	return healthy[0], healthy[1], dead
}

func TestRewindBehindAStuckLockStallsNothing(t *testing.T) {
	t.Parallel()
	runTimed(t, 9, func(c *timed) {
		db := c.client()
		to, err := db.Now(c.ctx)
		c.must(err)
		locked, other, dead := c.strand()
		_, err = db.Put(c.ctx, inRange(other, "k"), nil)
		c.must(err)
		job, err := db.StartRewind(c.ctx, client.RewindPlan{To: to, Spans: []client.Span{client.Prefix(inRange(locked, "")), client.Prefix(inRange(other, ""))}})
		c.must(err)
		c.prompt("a get in the rewind's spans", 15*time.Second, func(db *client.Client) error {
			_, err := db.Get(c.ctx, inRange(other, "k"))
			return err
		})
		c.start(dead[0])
		c.start(dead[1])
		c.within(30*time.Second, "the rewind's commit", func() error {
			if job, err = db.GetRewind(c.ctx, job.ID); err == nil && job.At == 0 {
				return fmt.Errorf("%+v", job)
			}
			return err
		})
	})
}

func TestRequestsBehindAStuckLockStallNoOtherKey(t *testing.T) {
	t.Parallel()
	runTimed(t, 9, func(c *timed) {
		locked, other, _ := c.strand()
		free, elsewhere := inRange(locked, "free"), inRange(other, "free")
		put := func(keys ...[]byte) func(*client.Client) error {
			return func(db *client.Client) error {
				var txn client.Txn
				for _, key := range keys {
					txn.Then = append(txn.Then, client.Put(key, nil))
				}
				if len(keys) > 1 { // or a simulated node would pace it as a batch
					txn.If = []client.Condition{client.CompareWrittenAt(keys[0], client.NotEqual, 1)}
				}
				_, err := db.Txn(c.ctx, txn)
				return err
			}
		}
		scan := func(spans ...client.Span) func(*client.Client) error {
			return func(db *client.Client) error {
				_, err := db.Scan(c.ctx, spans, client.ScanOptions{}).Collect()
				return err
			}
		}
		for _, stuck := range []struct {
			name string
			call func(*client.Client) error
		}{
			{"a scan", scan(client.Prefix(inRange(locked, "")))},
			{"a scan across ranges", scan(client.Prefix(inRange(locked, "")), client.Prefix(inRange(other, "")))},
			{"a transaction", put(free, inRange(locked, "locked"))},
			{"a transaction across ranges", put(inRange(other, "anchor"), free, inRange(locked, "locked"))},
			{"a transaction anchored there", put(inRange(locked, "locked"), free, elsewhere)},
		} {
			stop := c.repeat(1, func(db *client.Client, _, _ int) error { return stuck.call(db) })
			c.prompt("a put beside "+stuck.name, 2*time.Second, put(free))
			c.prompt("a transaction beside "+stuck.name, 2*time.Second, put(elsewhere, free))
			if stop() > 0 {
				c.fail("scenario", "%s was not stuck", stuck.name)
			}
		}
	})
}

func TestAKeyThatIsOnlyReadSerializesNobody(t *testing.T) {
	t.Parallel()
	runTimed(t, 5, func(c *timed) {
		flag := inRange(0, "flag")
		_, err := c.client().Put(c.ctx, flag, nil)
		c.must(err)
		stop := c.repeat(64, func(db *client.Client, worker, i int) error {
			row := inRange(1+(worker+i)%(timedRanges-1), fmt.Sprint(worker, "-", i))
			_, err := db.Txn(c.ctx, client.Txn{If: []client.Condition{client.Exists(flag)}, Then: []client.Write{client.Put(row, nil)}})
			return err
		})
		c.prompt("a get of the key", time.Second, func(db *client.Client) error {
			_, err := db.Get(c.ctx, flag)
			return err
		})
		c.prompt("a put of the key", time.Second, func(db *client.Client) error {
			_, err := db.Put(c.ctx, flag, nil)
			return err
		})
		if rate := stop(); rate < 500 {
			t.Errorf("%d transactions a second", rate)
		} else {
			t.Logf("%d transactions a second", rate)
		}
	})
}

// The transaction has read every key, and is slow to let go of them.
func TestATransactionThatOnlyReadsStallsNoGet(t *testing.T) {
	t.Parallel()
	runTimed(t, 5, func(c *timed) {
		defer c.hold(400*time.Millisecond, isResolve)()
		stop := c.repeat(1, func(db *client.Client, _, _ int) error {
			_, err := db.Txn(c.ctx, client.Txn{Reads: []client.Span{client.All()}})
			return err
		})
		c.prompt("a read", 3*time.Second, func(db *client.Client) error {
			_, _, err := db.GetMany(c.ctx, [][]byte{inRange(3, "k"), inRange(7, "k"), inRange(11, "k")}, client.Current)
			return err
		})
		if stop() == 0 {
			c.fail("scenario", "no transaction committed")
		}
	})
}
