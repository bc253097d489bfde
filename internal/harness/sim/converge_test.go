package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A chase is a rewind by tag of the first eight of twelve ranges, whose reading takes time for each write that it must catch up with.
const (
	chasedRanges = 8
	firstReading = 4 * time.Second
	readingSpeed = 2000
)

type chase struct {
	*fleet
	db      *client.Client
	plan    client.RewindPlan
	running *sched.Group
	stopped bool
	// written has a timestamp for each write to the rewind's keys.
	written []int64
	// limited counts the requests that have set a ceiling, and ceiling is that of the last request.
	limited int
	ceiling float64
}

// callers is what some callers have seen.
type callers struct {
	calls   int
	slowest time.Duration
}

func inChase(t *testing.T, script func(*chase)) {
	t.Parallel()
	inFleet(t, 6, 2, 0, func(f *fleet) {
		f.awaitLeaders()
		c := &chase{fleet: f, running: sched.NewGroup(f.driver)}
		c.db = client.Over(f.driver, f.network.Attach("chase", f.driver), client.Options{Endpoints: f.others(), Timeout: 5 * time.Second})
		c.plan = client.RewindPlan{Spans: []client.Span{{Start: []byte(tenant(0)), End: []byte(tenant(chasedRanges))}}, Filter: client.Filter{Tags: []string{"bad"}}}
		for _, tag := range []string{"good", "bad"} {
			for i := range chasedRanges {
				r, err := c.db.Txn(context.Background(), client.Txn{Tag: tag, Then: []client.Write{client.Put([]byte(tenant(i)+"rate"), []byte(tag))}})
				if c.must(err); tag == "good" {
					c.plan.To = r.At
				}
			}
		}
		ends := map[int64]time.Duration{}
		f.network.Lag = func(req *pb.Request) time.Duration {
			if l := req.GetProbe().GetLimit(); l != nil {
				if c.ceiling = l.Rate; l.Rate > 0 {
					c.limited++
				}
			}
			q, at := req.GetPage().GetChains(), req.GetPage().GetAt()
			if q == nil || q.Locate || q.Tally {
				return 0
			}
			ends[at] = cmp.Or(ends[at], f.world.Now()+c.timeToRead(q.Since, at))
			return max(ends[at]-f.world.Now(), 0)
		}
		script(c)
		c.stopped = true
		c.running.Wait()
	})
}

// keepRanges stops the ranges from splitting by their size.
func (c *chase) keepRanges() {
	_, err := c.db.Configure(context.Background(), client.Settings{RangeBytes: 1 << 30})
	c.must(err)
}

func (c *chase) must(err error) {
	if err != nil {
		c.fail("scenario", "%v", err)
	}
}

func (c *chase) timeToRead(since, at int64) (took time.Duration) {
	if since == 0 {
		return firstReading
	}
	for _, w := range c.written {
		if since < w && w <= at {
			took += time.Second / readingSpeed
		}
	}
	return took
}

// call starts some callers, who together want to make so many calls in a second. None may fail.
func (c *chase) call(n, rate int, written func() []string) *callers {
	seen, every := new(callers), time.Duration(n)*time.Second/time.Duration(rate)
	for range n {
		c.running.Go(func() {
			for c.driver.Sleep(c.world.Between(0, every)); !c.stopped; {
				began, keys, t := c.world.Now(), written(), client.Txn{}
				for _, key := range keys {
					t.Then = append(t.Then, client.Put([]byte(key), nil))
				}
				r, err := c.db.Txn(context.Background(), t)
				c.must(err)
				for _, key := range keys {
					if key < tenant(chasedRanges) {
						c.written = append(c.written, int64(r.At))
					}
				}
				seen.calls, seen.slowest = seen.calls+1, max(seen.slowest, c.world.Now()-began)
				c.driver.Sleep(max(began+every-c.world.Now(), 0))
			}
		})
	}
	return seen
}

// keys returns some new ones in one range.
func (c *chase) keys(n, inRange int) (keys []string) {
	for range n {
		keys = append(keys, fmt.Sprint(tenant(inRange), c.world.Rand.Uint32()))
	}
	return keys
}

func (c *chase) start() uint64 {
	job, err := c.db.StartRewind(context.Background(), c.plan)
	c.must(err)
	return job.ID
}

// await returns a job that must commit within a time, and checks what it has done.
func (c *chase) await(id uint64, limit time.Duration) client.Rewind {
	ctx, cancel := c.driver.WithTimeout(context.Background(), limit)
	defer cancel()
	job, err := c.db.WaitRewind(ctx, id, nil)
	if err != nil {
		c.fail("scenario", "the rewind has not committed after %v: %v", limit, err)
	}
	for i := range chasedRanges {
		v, err := c.db.Get(context.Background(), []byte(tenant(i)+"rate"))
		if c.must(err); string(v.Value) != "good" {
			c.fail("scenario", "range %d has %q", i, v.Value)
		}
	}
	return job
}

// Each writer wants twice the reading's speed.
func TestRewindCatchesUpWithAWriterThatIsFaster(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*chase) *callers{
		"small writes in every range": func(c *chase) *callers {
			return c.call(20, 2*readingSpeed/10, func() []string { return c.keys(10, c.world.Rand.IntN(chasedRanges-1)) })
		},
		"small writes in one range": func(c *chase) *callers {
			return c.call(20, 2*readingSpeed/10, func() []string { return c.keys(10, 3) })
		},
		"batches": func(c *chase) *callers {
			return c.call(2, 2*readingSpeed/100, func() []string { return c.keys(100, chasedRanges-1-c.world.Rand.IntN(2)) })
		},
		"transactions anchored in other keys": func(c *chase) *callers {
			return c.call(20, 2*readingSpeed/10, func() []string {
				return slices.Concat(c.keys(1, chasedRanges+1), c.keys(10, c.world.Rand.IntN(chasedRanges-1)))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inChase(t, func(c *chase) { c.keepRanges(); c.catchUpWith(t, start(c)) })
		})
		t.Run(name+", while ranges split", func(t *testing.T) {
			inChase(t, func(c *chase) { c.catchUpWith(t, start(c)) })
		})
	}
}

// catchUpWith runs the rewind beside some busy callers, none of whom may wait for over a second. Others must not be slowed.
func (c *chase) catchUpWith(t *testing.T, busy *callers) {
	gentle := c.call(1, 20, func() []string { return c.keys(1, chasedRanges-1) })
	outside := c.call(2, 100, func() []string { return c.keys(1, chasedRanges) })
	began, id := c.world.Now(), c.start()
	for c.limited == 0 && c.world.Now() < began+4*firstReading {
		c.driver.Sleep(100 * time.Millisecond)
	}
	c.driver.Sleep(2 * time.Second)
	if slowest := max(gentle.slowest, outside.slowest); slowest > 40*time.Millisecond {
		c.fail("scenario", "a gentle writer, or one of other keys, waited %v", slowest)
	}
	job := c.await(id, 40*time.Second)
	t.Logf("it took %v, and the slowest call %v", c.world.Now()-began, busy.slowest)
	if c.driver.Sleep(50 * time.Millisecond); job.Attempt != 1 || busy.slowest > time.Second || c.ceiling != 0 {
		c.fail("scenario", "attempt %d committed, a call took %v, and the ceiling is now %v", job.Attempt, busy.slowest, c.ceiling)
	}
}

func TestRewindDoesNotSlowAWriterBelowItsShare(t *testing.T) {
	inChase(t, func(c *chase) {
		c.keepRanges()
		c.call(10, readingSpeed*4/10/10, func() []string { return c.keys(10, 3) })
		if c.await(c.start(), 15*time.Second); c.limited > 0 {
			c.fail("scenario", "%d requests set a ceiling", c.limited)
		}
	})
}

func TestLimitOnWritesLapsesWithoutItsCoordinator(t *testing.T) {
	inChase(t, func(c *chase) {
		c.keepRanges()
		busy := c.call(20, 2*readingSpeed/10, func() []string { return c.keys(10, 3) })
		id := c.start()
		c.driver.Sleep(3 * firstReading)
		inASecond := func() int { before := busy.calls; c.driver.Sleep(time.Second); return busy.calls - before }
		slowed := inASecond()
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetProbe().GetLimit() != nil
		}
		_, err := c.db.CancelRewind(context.Background(), id)
		c.must(err)
		c.driver.Sleep(3 * time.Second)
		if free := inASecond(); slowed > 200 || free < 380 {
			c.fail("scenario", "the writer made %d calls in a second under the limit, and %d afterwards", slowed, free)
		}
	})
}

func TestRewindCatchesUpThroughSplitsAndNewLeaders(t *testing.T) {
	inChase(t, func(c *chase) {
		c.keepRanges()
		c.call(20, 2*readingSpeed/10, func() []string { return c.keys(10, 3) })
		id := c.start()
		for i := range 6 {
			c.driver.Sleep(2 * time.Second)
			c.must(c.db.Split(context.Background(), fmt.Append(nil, tenant(3), 15+4*i)))
		}
		job, err := c.db.GetRewind(context.Background(), id)
		c.must(err)
		for r, err := range c.db.Ranges(context.Background(), client.Prefix([]byte(tenant(3)))) {
			if c.must(err); r.Leader != job.Coordinator {
				c.during(c.pause(c.machines[r.Leader-1]), 2*time.Second)
				break
			}
		}
		c.await(id, 40*time.Second)
	})
}

// Each job has half of the keys of the same ranges, and the writer's transactions meet both limits.
func TestTwoRewindsCatchUpAtOnce(t *testing.T) {
	inChase(t, func(c *chase) {
		c.keepRanges()
		c.call(20, 2*readingSpeed/10, func() []string { return c.keys(10, c.world.Rand.IntN(chasedRanges)) })
		var halves [2][]client.Span
		for i := range chasedRanges {
			middle := []byte(tenant(i) + "3")
			halves[0], halves[1] = append(halves[0], client.Span{Start: []byte(tenant(i)), End: middle}), append(halves[1], client.Span{Start: middle, End: []byte(tenant(i + 1))})
			_, err := c.db.Txn(context.Background(), client.Txn{Tag: "bad", Then: []client.Write{client.Put([]byte(tenant(i)+"0"), nil)}})
			c.must(err)
		}
		c.plan.Spans = halves[0]
		first := c.start()
		c.plan.Spans = halves[1]
		c.await(c.start(), time.Minute)
		c.await(first, time.Minute)
	})
}
