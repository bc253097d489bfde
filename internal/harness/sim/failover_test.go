package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// The client gives up on a try that is still replicating, and its retry reaches the same leader.
func TestRetryMeetsItsFirstTryInFlight(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool { return len(m.Entries) > 0 })
		c.driver.After(3500*time.Millisecond, func() { c.network.Divert = nil })
		c.admin.timeout = 10 * time.Second
		c.require("the write", &c.admin.put("", "a").Call, check.OK)
	})
}

// Every write that a paused leader swallowed is retried. They must not take a round of replication each.
func TestRetriesOfAHotKeyShareAnEntry(t *testing.T) {
	s := calm(3)
	s.syncTime = 20 * time.Millisecond
	play(t, s, func(c *cluster) {
		const writers = 60
		leader, actors := c.replicasOf("a")[0], make([]*actor, writers)
		for i := range actors {
			actors[i] = c.newActor()
			actors[i].timeout = lease.Duration + 700*time.Millisecond
			actors[i].get(0, "a")
		}
		defer c.pause(leader)()
		sched.Parallel(c.driver, writers, writers, func(i int) { c.require("a write", &actors[i].put("", "a").Call, check.OK) })
	})
}

// A cut-off leader that clients still reach is the slowest case, since it must send them away itself.
func TestWritesResumeSoonAfterTheLease(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*cluster, *machine) func(){
		"crash": (*cluster).powerOff, "pause": (*cluster).pause, "isolation": (*cluster).isolate,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, calm(3), func(c *cluster) {
				c.write("a")
				c.driver.Sleep(c.world.Between(time.Second, 2*time.Second))
				defer harm(c, c.replicasOf("a")[0])()
				c.admin.timeout = lease.Duration + 150*time.Millisecond
				c.require("a write", &c.admin.put("", "a").Call, check.OK)
			})
		})
	}
}

// Promises lapse in each of these pauses, but no follower has reason to think its leader dead.
func TestStallsThatNeedNoElection(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		from, to int // of the range's replicas, its leader first
		length   time.Duration
	}{
		"every node, as on a stalled host": {0, 3, 2 * time.Second},
		"one follower":                     {1, 2, 2 * time.Second},
		"the leader, for most of a lease":  {0, 1, lease.Duration - 3*lease.Interval/2},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, calm(3), func(c *cluster) {
				c.driver.Sleep(c.world.Between(time.Second, 2*time.Second))
				called := false
				c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool {
					// A vote with a context is a handover, as when a paused node is given its share of leaders back.
					called = called || raftpb.MessageType(m.Type) == raftpb.MsgVote && len(m.Context) == 0
					return false
				})
				c.during(c.onAll(c.replicasOf("a")[tc.from:tc.to], c.pause), tc.length)
				c.driver.Sleep(500 * time.Millisecond)
				if c.write("a"); called {
					c.fail("scenario", "an election was called")
				}
			})
		})
	}
}

// The transferee's first word is slow to come, and the leader that voted for it must not stand meanwhile.
func TestLeaderDoesNotStandAgainstItsHeir(t *testing.T) {
	s := calm(3)
	s.weather.Latency = 20 * time.Millisecond
	play(t, s, func(c *cluster) {
		route, handedOver, stood := c.routeOf("a"), false, false
		c.onRangeMessage(route.Range.Id, func(m *pb.RangeMessage) bool {
			handedOver = handedOver || raftpb.MessageType(m.Type) == raftpb.MsgTimeoutNow
			stood = stood || handedOver && raftpb.MessageType(m.Type) == raftpb.MsgPreVote
			return false
		})
		c.eventually("a drain", func() error { return c.setState(route.Leader, client.Draining) })
		c.driver.Sleep(2 * time.Second)
		c.eventually("the drain's end", func() error { return c.setState(route.Leader, client.Active) })
		if c.driver.Sleep(10 * time.Second); !handedOver || stood {
			c.fail("scenario", "handed over: %v; someone stood: %v", handedOver, stood)
		}
	})
}
