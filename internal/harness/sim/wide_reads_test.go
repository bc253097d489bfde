//go:build integration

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

// empty deletes every key, and waits until every range serves.
func (c *cluster) empty() {
	for _, key := range keySpace {
		c.succeed(20*time.Second, "a delete", func() *check.Call { return &c.admin.dequeue(key).Call })
	}
	c.succeed(20*time.Second, "a first scan", func() *check.Call { return &c.admin.scan(0, 0).Call })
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
				c.empty()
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

// An idle range is written between the two surveys. The read must begin again, and hold that range too.
func TestAWideReadNoticesAWriteToAnIdleRange(t *testing.T) {
	s, gap := withGap(3)
	play(t, s, func(c *cluster) {
		c.empty()
		c.driver.Sleep(11 * time.Second) // until no range has been written lately
		c.record.Keys = slices.Sorted(slices.Values(slices.Concat(keySpace, gap[:9])))
		c.write(gap[:9]...) // these ranges have several leaders, so that some hold crosses the network
		holds := func(req *pb.Request) bool { return req.GetHold() != nil }
		defer c.interpose(holds, func(a *actor) *check.Txn { return a.put("", "a") }, "a")()
		c.require("a scan", &c.admin.scan(0, 0).Call, check.OK)
	})
}

func TestAScanWithALimitNeedsOnlyItsHead(t *testing.T) {
	s, gap := withGap(3)
	play(t, s, func(c *cluster) {
		c.record.Keys = slices.Sorted(slices.Values(slices.Concat(keySpace, gap)))
		c.empty()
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

// The first row is deleted after the scan has looked where it is. The next lies beyond the keys that the scan then holds.
func TestAHeadThatMovesIsHeldAgain(t *testing.T) {
	s, _ := withGap(3)
	play(t, s, func(c *cluster) {
		c.empty()
		c.write("a", "k")
		picks := func(req *pb.Request) bool { return req.GetInstant().GetLinearizable() }
		defer c.interpose(picks, func(a *actor) *check.Txn { return a.dequeue("a") }, "k")()
		c.require("a scan", &c.admin.head(1, false).Call, check.OK)
	})
}

// interpose delays the first chosen request, and has a write pass it. Its result fails the run unless a read has held a key since.
func (c *cluster) interpose(chosen func(*pb.Request) bool, write func(*actor) *check.Txn, key string) (wantHeld func()) {
	writer, writing, begun, held := c.newActor(), sched.NewGroup(c.driver), false, false
	c.require("a read", &writer.get(0, "a").Call, check.OK)
	c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
		req, _ := message.(*pb.Request)
		held = held || keys.Has(req.GetHold().GetWhole(), []byte(key)) || begun && req.GetInstant().GetLinearizable() && keys.Has(req.GetInstant().Spans, []byte(key))
		if begun || !chosen(req) {
			return 0, false
		}
		begun = true
		writing.Go(func() { c.require("a write", &write(writer).Call, check.OK) })
		return 100 * time.Millisecond, false
	}
	return func() {
		if writing.Wait(); !begun || !held {
			c.fail("scenario", "the read was overtaken: %t, and then held %q: %t", begun, key, held)
		}
	}
}
