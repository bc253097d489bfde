package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// growPastACopy copies the disk of a cluster's only node, grows the cluster to three, and writes again.
func (c *cluster) growPastACopy() (first *machine, restore func()) {
	first = c.machines[0]
	c.write("a")
	restore = c.rollBackLater(first)
	c.start(c.addMachine())
	c.start(c.addMachine())
	lookup := &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}
	c.eventually("every range to have three voters", func() error {
		for _, key := range []string{"a", "f", "k"} {
			c.votersOf(key)
		}
		if meta := c.admin.ask(first, lookup).GetLookup().GetMeta().GetRange(); len(meta.GetMembers()) < 3 {
			return fmt.Errorf("the meta range is %v", meta)
		}
		return nil
	})
	c.driver.Sleep(time.Second)
	c.write("a")
	return first, restore
}

func (c *cluster) keepProbing(m *machine, key string) {
	for range 60 {
		c.driver.Sleep(50 * time.Millisecond)
		c.admin.probe(m, key, 0)
	}
}

// A folder is copied while its node is the whole cluster, and restored once there are three. By its own
// records it is the only voter of every range, and it must not elect itself.
func TestCopyFromWhenTheClusterHadOneNode(t *testing.T) {
	play(t, calm(1), func(c *cluster) {
		first, restore := c.growPastACopy()
		restore()
		c.keepProbing(first, "a")
		c.succeed(10*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
	})
}

// After a full stop nobody calls it.
func TestCopyFromOneNodeStartsFirst(t *testing.T) {
	play(t, calm(1), func(c *cluster) {
		first, restore := c.growPastACopy()
		c.nodes = len(c.machines) // which puts them in --join
		start := c.onAll(c.machines[1:], c.powerOff)
		restore()
		c.keepProbing(first, "a")
		c.keepProbing(first, "a")
		start()
		c.succeed(10*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
	})
}

// Behind a partition the copy is wrongly trusted, and leads. It splits a range, and fills log positions that the others fill too.
func TestCopyThatRanAloneIsRebuilt(t *testing.T) {
	play(t, calm(1), func(c *cluster) {
		first, restore := c.growPastACopy()
		mend := c.separate([]string{first.address}, slices.DeleteFunc(c.others(first), func(a string) bool { return a == c.admin.address }))
		restore()
		c.network.Watch = func(string, string, any) {} // what it logs alone is no part of the cluster's history
		c.eventually("the copy to lead", func() error {
			c.admin.ask(first, &pb.Request{Op: &pb.Request_Trust{Trust: &pb.Trust{Incarnation: c.waiting(first).GetIncarnation()}}})
			if e := c.admin.ask(first, &pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: []byte("b")}}}).Error; e != nil {
				return e
			}
			return nil
		})
		c.driver.Sleep(3 * time.Second)
		c.network.Watch = c.watch
		mend()
		c.driver.Sleep(5 * time.Second)
		c.write("a", "c", "f", "k")
		c.driver.Sleep(time.Second)
		c.within(20*time.Second, "the node to be rebuilt", func() error { return c.caughtUp(first, "a", "c", "f", "k") })
	})
}

// A third node joins just before the other two lose power, and one of those comes back with a wrong clock.
// That is one clock of three, but one of two to a node that has not heard of the third.
func TestWrongClockAtARestartJustAfterAJoin(t *testing.T) {
	play(t, steady(2), func(c *cluster) {
		founders, third := c.machines[:2:2], c.addMachine()
		c.start(third)
		for third.incarnation.node == nil || third.incarnation.node.Router() == nil {
			c.driver.Sleep(time.Millisecond)
		}
		start := c.onAll(founders, c.powerOff)
		back := c.powerOff(third)
		c.driver.Sleep(3 * time.Second)
		defer c.step(founders[0], -4*time.Second)()
		start()
		c.driver.Sleep(time.Second)
		back()
		c.requireTrueTime()
	})
}

// Nothing in the copy, its flags or its network tells it from a cluster of one that has restarted.
func TestCopyFromOneNodeWaitsOutOfReach(t *testing.T) {
	play(t, calm(1), func(c *cluster) {
		first, restore := c.growPastACopy()
		defer c.separate([]string{first.address}, slices.DeleteFunc(c.others(first), func(a string) bool { return a == c.admin.address }))()
		restore()
		c.keepProbing(first, "a")
		c.keepProbing(first, "a")
	})
}
