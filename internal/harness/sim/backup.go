package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// restoreBackup is a storm that begins as a disk returns from before one or more moves. Another replica of one of its
// ranges has slept through them, and the third has left. For a while the two find each other sooner than the rest.
//
// Only one disk is in doubt at a time: a wiped node has been rebuilt before the old disk returns.
func (c *cluster) restoreBackup(length, gap time.Duration) {
	w := c.world
	c.admin.timeout = time.Second
	c.start(c.addMachine()) // so that the meta range has somewhere to move
	key := pick(w, keySpace...)
	three := c.votersOf(key)
	old, sleeper, leaver := three[0], three[1], three[2]

	backup := old.disk.Synced()
	if w.OneIn(4) {
		c.eventually("a split", func() error { return c.admin.split(pick(w, keySpace...)) })
	}
	wake := pick(w, c.powerOff, c.powerOff, c.isolate, c.pause)(sleeper)
	c.awaitEmptied(sleeper.id, old)
	id := leaver.id
	back := c.leave(leaver)
	c.awaitEmptied(id, old)
	c.eventually("a write", c.admin.writeEverywhere)

	c.counts["fault old disk from before a move"]++
	start := c.replaceDisk(old, backup)
	near := []*machine{old, sleeper}
	for _, m := range c.machines {
		if !slices.Contains(near, m) && (w.OneIn(4) || m == leaver && w.OneIn(2)) {
			near = append(near, m)
		}
	}
	var addresses []string
	for _, m := range near {
		addresses = append(addresses, m.address)
	}
	c.logf("sim", "cutting off %v", addresses)
	mend, beside := c.separate(addresses, c.others(near...)), sched.NewGroup(c.driver)
	together(start, wake, back)()
	beside.Go(func() { c.storm(length, gap) })
	for end := w.Now() + w.Between(time.Second, 2*length); w.Now() < end; c.driver.Sleep(100 * time.Millisecond) {
		c.admin.probe(pick(w, old, sleeper), key, 0)
	}
	mend()
	beside.Wait()
}

// leave stops, decommissions or wipes a machine, and returns what starts it again.
func (c *cluster) leave(m *machine) (start func()) {
	id := m.id
	switch c.world.Rand.IntN(4) {
	case 0:
		start = c.powerOff(m)
	case 1:
		c.leaving = append(c.leaving, m)
		c.eventually("a decommission", func() error { return c.setState(id, client.Decommissioning) })
		start = func() {}
	default:
		if start = c.wipe(m); c.world.OneIn(2) {
			start()
		}
	}
	return start
}

// votersOf returns three of the machines that vote in the range that holds a key, in any order.
func (c *cluster) votersOf(key string) (three []*machine) {
	c.eventually("three voters", func() error {
		ranges, err := c.rangesAt(c.machines[0], keys.Point([]byte(key)))
		three = slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool {
			return err != nil || ranges[0].Member(m.id) == nil || ranges[0].Member(m.id).Learner
		})
		if len(three) < 3 {
			return errors.Join(err, fmt.Errorf("the range is %v", ranges))
		}
		return nil
	})
	c.world.Rand.Shuffle(len(three), func(i, j int) { three[i], three[j] = three[j], three[i] })
	return three[:3]
}

// awaitEmptied returns once a sound machine says that no range has a replica on a node.
func (c *cluster) awaitEmptied(id uint32, sound *machine) {
	c.eventually("a node's replicas to be rebuilt", func() error {
		ranges, err := c.rangesAt(sound, keys.All())
		meta := c.admin.ask(sound, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}).GetLookup().GetMeta().GetRange()
		for _, rg := range append(ranges, meta) {
			if rg.GetId() == 0 || rg.Member(id) != nil {
				return errors.Join(err, fmt.Errorf("a range is %v", rg))
			}
		}
		return err
	})
}

// rangesAt returns the ranges of a span, as one machine lists them.
func (c *cluster) rangesAt(m *machine, span *pb.Span) (ranges []*pb.Range, err error) {
	resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_ListRanges{ListRanges: &pb.ListRanges{Span: span}}})
	for _, state := range resp.GetRanges().GetRanges() {
		ranges = append(ranges, state.Route.Range)
	}
	if len(ranges) == 0 {
		return nil, fmt.Errorf("%s lists no ranges: %v", m.address, resp)
	}
	return ranges, nil
}
