package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// withGap returns a cluster that has more empty ranges between "f" and "g" than a read may hold, and their first keys.
func withGap(nodes int) (s shape, gap []string) {
	for i := range keys.MaxCurrentRanges + 20 {
		gap = append(gap, fmt.Sprintf("f/%03d", i))
	}
	s = longMemory(nodes)
	s.splitKeys = slices.Concat([]string{"e"}, gap, []string{"g", "j"})
	return s, gap
}

func (a *actor) head(limit int, reverse bool) *check.Read {
	return a.read(&check.Read{Query: check.Scan, Spans: everything, Limit: limit, Reverse: reverse}, 0)
}

func (a *actor) dequeue(key string) *check.Txn {
	return a.txn(&check.Txn{Then: check.Branch{Writes: []check.Write{{Key: key, Delete: true}}}})
}

// hop keeps a few keys coming and going on both sides of the gap, so that the first row often moves across it.
func (c *cluster) hop() (stop func()) {
	var stops []func()
	for _, key := range []string{"a", "f", "g", "k"} {
		stops = append(stops, c.meanwhile(50*time.Millisecond, func(a *actor) {
			if c.world.OneIn(3) {
				a.put("", key)
			} else {
				a.dequeue(key)
			}
			a.get(0, pick(c.world, "a", "f", "g", "k"))
		}))
	}
	return together(stops...)
}

func TestCurrentScansCrossEmptiedRanges(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			s, _ := withGap(nodes)
			play(t, s, func(c *cluster) {
				c.succeed(20*time.Second, "a first scan", func() *check.Call { return &c.admin.scan(0, 0).Call })
				defer c.hop()()
				for i := range 12 {
					c.require("a scan", &c.admin.head(i%3, i%2 == 0).Call, check.OK)
				}
				defer c.meanwhile(200*time.Millisecond, func(a *actor) { a.head(c.world.Rand.IntN(3), c.world.OneIn(2)) })()
				for _, harm := range []func(*machine) func(){c.powerOff, c.isolate, c.pause} {
					c.during(harm(pick(c.world, c.machines...)), 1500*time.Millisecond)
					c.driver.Sleep(time.Second)
				}
			})
		})
	}
}

// Between the surveys, an idle range is written and then one that will be held. A read must not pick a time that only
// an unheld range's word supports, so it has to begin again.
func TestAWideReadNoticesAWriteToAnIdleRange(t *testing.T) {
	s, _ := withGap(3)
	play(t, s, func(c *cluster) {
		c.succeed(20*time.Second, "a first scan", func() *check.Call { return &c.admin.scan(0, 0).Call })
		c.write("k")
		writer, writing, begun, held := c.newActor(), sched.NewGroup(c.driver), false, false
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			if held = held || keys.Has(req.GetHold().GetSpans(), []byte("a")); req.GetHold() == nil || begun {
				return 0, false
			}
			begun = true
			writing.Go(func() { c.require("a write", &writer.put("", "a").Call, check.OK) })
			return 100 * time.Millisecond, false
		}
		c.require("a scan", &c.admin.scan(0, 0).Call, check.OK)
		if writing.Wait(); begun && !held {
			c.fail("scenario", "the read did not try again")
		}
	})
}

func TestAScanWithALimitNeedsOnlyItsHead(t *testing.T) {
	s, gap := withGap(3)
	play(t, s, func(c *cluster) {
		c.record.Keys = slices.Sorted(slices.Values(slices.Concat(keySpace, gap)))
		c.succeed(20*time.Second, "a first scan", func() *check.Call { return &c.admin.scan(0, 0).Call })
		c.write(gap...)
		var stops []func()
		for range 8 {
			stops = append(stops, c.meanwhile(0, func(a *actor) { a.put("", some(c.world, gap, 4)...) }))
		}
		defer together(stops...)()
		c.require("the first rows", &c.admin.head(3, false).Call, check.OK)
		c.require("the last rows", &c.admin.head(3, true).Call, check.OK)
		c.within(20*time.Second, "a refusal of all the rows", func() error {
			ctx, cancel := c.admin.context()
			defer cancel()
			if _, _, err := c.admin.client.Count(ctx, spansOf(everything), client.Current); !errors.Is(err, client.ErrLimit) {
				return errors.Join(errors.New("it was not refused as too wide"), err)
			}
			return nil
		})
	})
}
