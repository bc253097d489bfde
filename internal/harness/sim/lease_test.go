package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

func TestPausedLeaderWakesAmongLateMessages(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.watchers("a")()
		c.network.Weather.DuplicateOdds, c.network.Weather.StragglerOdds, c.network.Weather.MaxDelay = 4, 20, 2*time.Second
		for range 2 {
			resume := c.pause(c.replicasOf("a")[0])
			c.write("a")
			resume()
			c.driver.Sleep(time.Second)
		}
	})
}

func TestIsolatedLeaderStopsServing(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.watchers("a")()
		c.during(c.isolate(c.replicasOf("a")[0]), 2*time.Second)
	})
}

func TestLeaderThatCannotHearLosesItsRanges(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		leader := c.replicasOf("a")[0]
		c.cut(c.others(leader), []string{leader.address})
		c.write("a")
	})
}

func TestLeaderWithAStalledDiskLosesItsRanges(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.transfers()()
		c.stall(c.replicasOf("a")[0])
		c.succeed(8*time.Second, "a write", func() *check.Call { return &c.admin.put("", "b").Call })
	})
}

// A follower that has lost sight of the leader stands, and the one that still supports it must not vote.
func TestSupporterDoesNotVoteAgainstItsLeader(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.watchers("a")()
		r := c.replicasOf("a")
		mend := c.separate([]string{r[0].address}, []string{r[1].address})
		c.driver.Sleep(time.Second)
		c.during(c.isolate(r[0]), 2*time.Second)
		mend()
	})
}

// Nothing is written, so only the promise stands between the candidate and a vote. The supporter's echoes would not show one.
func TestSupporterRefusesACandidateWithTheWholeLog(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.write("a")
		c.driver.Sleep(time.Second)
		r, id, stood := c.replicasOf("a"), c.routeOf("a").Range.Id, false
		c.onRangeMessage(id, func(m *pb.RangeMessage) bool {
			stood = stood || isType(m, raftpb.MsgPreVote)
			return consensus.NodeOf(m.To) == r[0].id
		})
		defer c.separate([]string{r[0].address}, []string{r[1].address})()
		if c.driver.Sleep(2 * time.Second); !stood {
			c.fail("scenario", "nobody stood")
		}
		c.require("a read at the leader", &c.admin.probe(r[0], "a", 0).Call, check.OK)
		if c.admin.probe(r[1], "a", 0).Outcome == check.OK {
			c.fail("wrong answer", "two leaders answer current reads")
		}
		c.network.Divert = nil
	})
}

// The leader's only supporter forgets its promise in a restart, and must wait it out.
func TestRestartedSupporterKeepsItsPromise(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.watchers("a")()
		r := c.replicasOf("a")
		mend := c.separate([]string{r[0].address}, []string{r[1].address})
		c.driver.Sleep(time.Second)
		c.during(c.powerOff(r[2]), time.Millisecond)
		c.driver.Sleep(c.world.Spread(10*time.Millisecond, 100*time.Millisecond))
		c.during(c.isolate(r[0]), 2*time.Second)
		mend()
	})
}

// The old leader is cut off as it hands over, so it cannot know whether its transferee has won.
func TestLeaderHandsOverAndHearsNoMore(t *testing.T) {
	play(t, calm(3), func(c *cluster) { c.handOverAndLose(func(bool) bool { return true }) })
}

// A handover ends no promise, so echoes go on confirming the old leader. Only its resignation keeps it from answering.
func TestLeaderHandsOverAndHearsOnlyEchoes(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		passed := 0
		c.handOverAndLose(func(aboutRange bool) bool {
			if !aboutRange {
				passed++
			}
			return aboutRange
		})
		if passed == 0 {
			c.fail("scenario", "no echo reached the old leader")
		}
	})
}

// handOverAndLose drains a range's leader. From its handover on, it loses the packets for it that lose picks.
func (c *cluster) handOverAndLose(lose func(aboutRange bool) bool) {
	defer c.watchers("a")()
	const appendEntries, timeoutNow = 3, 14 // raftpb.MsgApp and MsgTimeoutNow
	id, leader, handedOver := c.routeOf("a").Range.Id, c.replicasOf("a")[0], false
	// The watchers' writer may stay with the old leader, and then leaves nothing for a stale read to miss.
	// So the old leader is also asked as soon as its successor could have written.
	succeeded, asked, asking := c.driver.NewSignal(), false, sched.NewGroup(c.driver)
	asking.Go(func() {
		if asked = succeeded.Wait(context.Background(), 2*time.Second); asked {
			if read := c.newActor().probe(leader, "a", 0); read.Outcome == check.OK {
				c.fail("wrong answer", "%v was answered by the old leader after the next had been elected", read)
			}
		}
	})
	c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
		p, ok := message.(*pb.Packet)
		handedOver = handedOver || ok && slices.ContainsFunc(p.Messages, func(m *pb.RangeMessage) bool { return m.Range == id && m.Type == timeoutNow })
		if handedOver && from != leader.address && slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return m.Range == id && m.Type == appendEntries }) {
			succeeded.Notify()
		}
		return 0, ok && handedOver && to == leader.address && lose(slices.ContainsFunc(p.Messages, func(m *pb.RangeMessage) bool { return m.Range == id }))
	}
	_ = c.setState(leader.id, client.Draining) // the leader may be cut off before this is answered
	c.driver.Sleep(2 * time.Second)
	if asking.Wait(); !handedOver || !asked {
		c.fail("scenario", "the leader did not hand over")
	}
}

func TestLeadersMoveOntoAStallingDisk(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer together(c.transfers(), c.watchers("a"))()
		for i := range 2 {
			_ = c.setState(c.machines[i].id, client.Draining) // the disk may hold this up
			c.during(c.stall(c.machines[2]), c.world.Between(time.Second, 3*time.Second))
			c.driver.Sleep(c.world.Between(0, time.Second))
		}
	})
}

// A follower sleeps through a lease, and is then the only possible transferee.
func TestHeirWithAnOldViewOfTheLease(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.watchers("a")()
		r := c.replicasOf("a")
		resume := c.pause(r[1])
		c.driver.Sleep(1500 * time.Millisecond)
		start := c.powerOff(r[2])
		resume()
		_ = c.setState(r[0].id, client.Draining) // the meta range may have no leader yet
		c.during(start, time.Second)
		c.driver.Sleep(time.Second)
	})
}

func TestSlowNodeDoesNotDelayOthersClosedTime(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		c.write("a")
		c.slowDown(r[2], 5*time.Second)
		for range 30 {
			c.driver.Sleep(500 * time.Millisecond)
			c.require("a healthy follower's read of half a second ago", &c.admin.probe(r[1], "a", c.witness.clock-500_000).Call, check.OK)
		}
	})
}

func TestReplicaThatMissedItsRemoval(t *testing.T) {
	s := calm(4)
	s.settings.RepairAfter = time.Second
	play(t, s, func(c *cluster) {
		gone := c.replicasOf("a")[1]
		mend := c.isolate(gone)
		c.eventually("its replica to be rebuilt elsewhere", func() error {
			if r := c.routeOf("a"); r.Range.Member(gone.id) != nil {
				return fmt.Errorf("%+v", r)
			}
			return nil
		})
		at := c.write("a")
		c.admin.probe(gone, "a", at)
		mend()
		a := c.newActor()
		a.client = client.Over(a.process, a, client.Options{Endpoints: []string{gone.address}})
		c.succeed(3*time.Second, "a read through that node", func() *check.Call { return &a.scan(c.witness.clock, 0).Call })
		c.succeed(3*time.Second, "a rewind through that node", func() *check.Call {
			return &a.rewind(rewindOf(everything, c.witness.clock-1_000_000, "")).Call
		})
	})
}

// The range is idle before and after a move, so nothing but the closed set tells the old member to stop.
func TestRemovedReplicaLeavesTheClosedSet(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		gone := c.replicasOf("a")[1]
		c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool { return m.Kind == pb.RangeMessage_REMOVED })
		c.decommission(gone)
		for range 20 {
			c.driver.Sleep(100 * time.Millisecond)
			if c.routeOf("a").Range.Member(gone.id) == nil {
				at := c.write("a")
				c.driver.Sleep(200 * time.Millisecond)
				c.admin.probe(gone, "a", at)
			}
		}
	})
}

func TestOneWallClockADayAhead(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		before, leader := c.write("a"), c.replicasOf("a")[0]
		c.step(leader, 24*time.Hour)
		c.driver.Sleep(time.Second)
		c.during(c.powerOff(leader), time.Second)
		c.driver.Sleep(3 * time.Second)
		if after := c.write(keySpace...); after-before > time.Minute.Microseconds() {
			c.fail("scenario", "cluster time went from %d to %d", before, after)
		}
	})
}
