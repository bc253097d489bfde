package sim

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// forgetful commits a write on only two replicas, stops the first, and has the second forget it.
// The second and third are then a majority that knows nothing of the write. They must not serve.
func forgetful(c *cluster, forget func(m *machine) func()) {
	r := c.replicasOf("a")
	mend, doForget := c.isolate(r[2]), forget(r[1])
	c.write("a")
	c.crash(r[0])
	doForget()
	mend()
	for range 2 {
		c.require("a read", &c.admin.get(0, "a").Call, check.Failed)
		c.require("a write", &c.admin.put("", "b").Call, check.Failed, check.Unknown)
	}
	c.start(r[0])
}

func TestOldDiskDoesNotVote(t *testing.T) {
	play(t, calm(3), func(c *cluster) { forgetful(c, c.rollBackLater) })
}

func TestEmptyDiskAtAnOldAddress(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		forgetful(c, func(m *machine) func() { return func() { c.wipe(m)() } })
	})
}

// The leader outlives the restart, and believes that its follower has entries that it no longer has.
func TestOldDiskUnderALiveLeader(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.transfers()()
		r := c.replicasOf("a")
		c.during(c.rollBackLater(r[1]), 2*time.Second)
		c.driver.Sleep(2 * time.Second)
		c.crash(r[0])
		c.write("a")
	})
}

// Of four voters, one is removed and the leader is wiped. The other two restart without knowing
// that the removal committed, and must learn it from the removed one.
func TestOnlyTheRemovedMemberKnowsOfItsRemoval(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		r, removed := c.replicasOf("a"), c.driver.NewSignal()
		c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool {
			if m.Kind == pb.RangeMessage_REMOVED {
				removed.Notify()
			}
			return false
		})
		c.driver.Go(func() { c.decommission(r[1]) })
		if !removed.Wait(context.Background(), 10*time.Second) {
			c.fail("scenario", "no member was removed")
		}
		c.driver.Sleep(3 * c.weather.Latency)
		c.wipe(r[0])()
		for _, address := range c.others(r[0], r[1]) {
			c.powerOff(c.at(address))()
		}
	})
}

func TestPowerLossEverywhereKeepsAcknowledgedWrites(t *testing.T) {
	s := calm(3)
	s.syncTime = 20 * time.Millisecond
	play(t, s, func(c *cluster) {
		defer c.transfers()()
		for range 3 {
			c.write("b", "g")
			c.write("c")
			c.onAll(c.machines, c.powerOff)()
			c.succeed(10*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "b", "c", "g").Call })
		}
	})
}

// Until a heartbeat shows what has happened, the follower rejects every append, and the leader has no earlier one to try.
func TestOldDiskIsNotSentTheSameAppendWithoutEnd(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		follower, rejected := c.replicasOf("a")[1], 0
		restore := c.rollBackLater(follower)
		c.write("a")
		c.write("a")
		c.driver.Sleep(time.Second)
		c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool {
			if m.Reject && raftpb.MessageType(m.Type) == raftpb.MsgAppResp {
				rejected++
			}
			return raftpb.MessageType(m.Type) == raftpb.MsgHeartbeat && consensus.NodeOf(m.To) == follower.id
		})
		restore()
		const writes = 20
		for range writes {
			c.driver.Sleep(130 * time.Millisecond)
			c.write("a")
		}
		if rejected == 0 || rejected > writes {
			c.fail("scenario", "%d appends were rejected", rejected)
		}
	})
}
