package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func (c *cluster) storeOf(m *machine) *pb.StoreState {
	return c.admin.ask(m, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus().GetStore()
}

func (c *cluster) awaitStore(m *machine, what string, holds func(*pb.StoreState) bool) {
	c.within(30*time.Second, what, func() error {
		if state := c.storeOf(m); state == nil || !holds(state) {
			return fmt.Errorf("%v", state)
		}
		return nil
	})
}

func (a *actor) remove(key string) *check.Txn {
	return a.txn(&check.Txn{Then: check.Branch{Writes: []check.Write{{Key: key, Delete: true}}}})
}

func TestOneBadDiskIsNoWorseThanADeadNode(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*cluster, *machine) func(){
		"full":    func(c *cluster, m *machine) func() { return c.leaveFree(m, fullDisk) },
		"failing": (*cluster).failDisk,
		"hung":    (*cluster).stall,
	} {
		for place, role := range []string{"leader", "follower"} {
			t.Run(name+" "+role, func(t *testing.T) {
				s := calm(4)
				s.settings.RepairAfter = 2 * time.Second
				play(t, s, func(c *cluster) {
					m := c.replicasOf("a")[place]
					defer harm(c, m)()
					c.driver.Sleep(time.Second)
					c.doWithout(m)
				})
			})
		}
	}
}

// With no node to take its replicas, a full one must neither take more data nor stay stuck once the data has shrunk.
func TestFullMemberIsLeftBehindAndThenShrinks(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		for _, key := range []string{"a", "b", "c"} {
			c.require("a put", &c.admin.putBytes(key, 4<<10).Call, check.OK)
		}
		full := c.replicasOf("a")[0]
		defer c.leaveFree(full, fullDisk)()
		c.awaitStore(full, "it to hand over its users' ranges", func(s *pb.StoreState) bool { return len(s.Problems) > 0 && s.Leaders <= 1 })
		c.driver.Sleep(time.Second)
		before := c.storeOf(full).Bytes
		c.require("a put", &c.admin.putBytes("d", 16<<10).Call, check.OK)
		if c.driver.Sleep(time.Second); c.storeOf(full).Bytes > before+8<<10 {
			c.fail("scenario", "the full node grew from %d bytes to %d", before, c.storeOf(full).Bytes)
		}
		for _, key := range []string{"a", "b", "c", "d"} {
			c.require("a delete", &c.admin.remove(key).Call, check.OK)
		}
		c.awaitStore(full, "it to shrink", func(s *pb.StoreState) bool { return s.Snapshots > 0 && s.Bytes < before-4<<10 })
	})
}

func TestFullMajorityTakesDeletes(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.require("a put", &c.admin.putBytes("a", 16<<10).Call, check.OK)
		defer c.onAll(c.machines, func(m *machine) func() { return c.leaveFree(m, fullDisk) })()
		c.driver.Sleep(time.Second)
		if err := c.admin.put("", "b").Err; !errors.Is(err, client.ErrDiskFull) {
			c.fail("scenario", "a put ended with %v", err)
		}
		c.require("a delete", &c.admin.remove("a").Call, check.OK)
		for _, m := range c.machines {
			c.awaitStore(m, "collection", func(s *pb.StoreState) bool { return s.CollectedBytes > 16<<10 })
		}
	})
}

func TestSettlingWaitsForRoom(t *testing.T) {
	s := calm(3)
	s.settings.Retention = 20 * time.Second
	play(t, s, func(c *cluster) {
		m := c.machines[0]
		defer c.leaveFree(m, shortOfRoom)()
		c.require("a put", &c.admin.putBytes("a", 16<<10).Call, check.OK)
		c.write("a")
		c.driver.Sleep(15 * time.Second)
		good := c.write("a")
		c.write("a")
		c.require("a rewind", &c.admin.rewind(rewindOf(points("a"), good, "")).Call, check.OK)
		rewound := c.admin.now()
		c.awaitStore(m, "older history to be collected under the marker", func(s *pb.StoreState) bool { return s.CollectedBytes > 16<<10 && s.Markers == 1 })
		c.require("a read", &c.admin.probe(m, "a", rewound).Call, check.OK)
		c.awaitStore(m, "the marker to be settled once it holds collection up", func(s *pb.StoreState) bool { return s.Markers == 0 })
	})
}

// No disk is full. The markers stack up to their limit long before the threshold passes them.
func TestLowDisksDoNotStopRewinds(t *testing.T) {
	s := calm(3)
	s.settings.Retention = 20 * time.Second
	play(t, s, func(c *cluster) {
		defer c.onAll(c.machines, func(m *machine) func() { return c.leaveFree(m, shortOfRoom) })()
		c.driver.Sleep(time.Second)
		c.admin.timeout = 10 * time.Second
		for range 20 {
			good := c.write("a")
			c.write("a")
			c.require("a rewind", &c.admin.rewind(rewindOf(points("a"), good, "")).Call, check.OK)
		}
	})
}

func TestDeletingOtherKeysMakesRoomBesideAMarker(t *testing.T) {
	const noneToLend = 200 << 20
	play(t, calm(3), func(c *cluster) {
		c.require("a put", &c.admin.putBytes("b", 16<<10).Call, check.OK)
		good := c.write("a")
		c.write("a")
		if c.routeOf("a").Range.Id != c.routeOf("b").Range.Id {
			c.fail("scenario", "the keys are in two ranges")
		}
		defer c.onAll(c.machines, func(m *machine) func() { return c.leaveFree(m, noneToLend) })()
		c.driver.Sleep(200 * time.Millisecond)
		c.require("a rewind", &c.admin.rewind(rewindOf(points("a"), good, "")).Call, check.OK)
		c.require("a delete", &c.admin.remove("b").Call, check.OK)
		for _, m := range c.machines {
			c.awaitStore(m, "collection beside the marker", func(s *pb.StoreState) bool { return s.CollectedBytes > 16<<10 && s.Markers == 1 })
		}
		c.require("a read", &c.admin.get(0, "a", "b").Call, check.OK)
	})
}

// The log and its spare files are the only room that a node can free without writing.
func TestLogGivesUpItsRoomOnAFullDisk(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		m := c.replicasOf("a")[1]
		for range 100 {
			c.admin.putLarge("a")
		}
		c.driver.Sleep(6 * time.Second)
		for range 16 {
			c.admin.putLarge("a")
		}
		m.disk.Full.Store(true)
		defer m.disk.Full.Store(false)
		c.within(5*time.Second, "the log to shrink", func() error {
			if files, _ := m.disk.List(logDir); len(files) > 6 {
				return fmt.Errorf("it has %d files", len(files))
			}
			return nil
		})
	})
}

func TestLargeRewindSettlesOnAFullDisk(t *testing.T) { settleOnAFullDisk(t, 1) }

// The later rewinds hold all that lies beneath the first.
func TestStackedRewindsSettleOnAFullDisk(t *testing.T) { settleOnAFullDisk(t, 3) }

// settleOnAFullDisk makes rewinds that each bring back seven times what the disk can lend.
func settleOnAFullDisk(t *testing.T, rewinds int) {
	const halfReserve, toLend = 256 << 20, 32 << 10
	s := calm(3)
	s.splitKeys, s.settings.RangeBytes = nil, 64<<20
	play(t, s, func(c *cluster) {
		m := c.machines[0]
		defer c.onAll(c.machines, func(m *machine) func() { return c.leaveFree(m, shortOfRoom) })()
		for _, key := range keySpace {
			c.require("a put", &c.admin.putBytes(key, 16<<10).Call, check.OK)
		}
		good := c.write("a")
		for range rewinds {
			c.write(keySpace...)
			c.require("a rewind", &c.admin.rewind(rewindOf(everything, good, "")).Call, check.OK)
		}
		size := halfReserve + toLend + c.storeOf(m).Bytes
		// The others have as little, so that the node is not left behind.
		c.awaitStore(m, "the markers to be settled", func(s *pb.StoreState) bool {
			for _, each := range c.machines {
				each.disk.Free.Store(size - c.storeOf(each).Bytes)
			}
			return s.Markers == 0
		})
	})
}
