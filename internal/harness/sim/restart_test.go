package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// restartCleanly stops a machine and starts it, after which every range must take a write within three seconds.
func (c *cluster) restartCleanly(m *machine) {
	c.stopCleanly(m)()
	began := c.world.Now()
	c.within(3*time.Second, "a write to every range", c.admin.writeEverywhere)
	if took := c.world.Now() - began; took > 3*time.Second {
		c.fail("scenario", "writes came back after %v", took)
	}
}

// refuses fails the run if a key can be read within some seconds.
func (c *cluster) refuses(key string) {
	for end := c.world.Now() + 6*time.Second; c.world.Now() < end; {
		c.require("a read", &c.admin.get(0, key).Call, check.Failed)
	}
}

func TestCleanRestartsBesideADeadNode(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.transfers()()
		r := c.replicasOf("a")
		c.crash(r[2])
		c.driver.Sleep(2 * time.Second)
		for i := range 4 {
			c.restartCleanly(r[i%2])
		}
	})
}

// The stopping node has logged a split, and has not heard that it is committed.
func TestCleanRestartInTheMiddleOfASplit(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r, logged := c.replicasOf("a"), false
		c.drain(r[1])
		c.driver.Sleep(2 * time.Second)
		c.crash(r[2])
		c.driver.Sleep(2 * time.Second)
		c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool {
			if !logged && slices.ContainsFunc(m.Entries, isSplit) {
				logged = true
				c.driver.After(c.weather.Latency/2, func() { c.cut([]string{r[0].address}, []string{r[1].address}) })
			}
			return false
		})
		c.eventually("a split", func() error { return c.admin.split("c") })
		start := c.stopCleanly(r[1])
		c.network.Heal()
		c.network.Divert = nil
		start()
		c.within(5*time.Second, "a write to every range", c.admin.writeEverywhere)
	})
}

func isSplit(e *pb.LogEntry) bool {
	return slices.ContainsFunc(commandsOf(e), func(c *pb.Command) bool { return c.Right != nil })
}

// The node has the left half of a split that it missed, and is told to stop before the right half arrives.
func TestStopWaitsForAMissingHalf(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		c.drain(r[2]) // so that its stop has nothing else to wait for
		mend, right := c.missSplit(r[2]), c.routeOf("d").Range.Id
		c.loseRequests(func(_ string, req *pb.Request) bool { return req.GetSnapshotChunk().GetRange().GetId() == right })
		mend()
		c.driver.Sleep(5 * time.Second)
		c.driver.After(400*time.Millisecond, func() { c.network.Divert = nil })
		c.crash(r[1])
		c.restartCleanly(r[2])
	})
}

// The node that takes a dead one's place restarts before it has its copy, and so has neither birth nor token.
func TestLearnerRestartsBesideADeadVoter(t *testing.T) {
	s := calm(4)
	s.settings.RepairAfter = 2 * time.Second
	play(t, s, func(c *cluster) {
		c.driver.Sleep(5 * time.Second) // for the balancer to come to rest
		r, id := c.replicasOf("a"), c.routeOf("a").Range.Id
		spare, dead := c.at(c.others(r...)[0]), r[2].id
		c.drain(spare) // a new leader of the meta range would start the repair again anyway
		c.driver.Sleep(3 * time.Second)
		isCopy := func(req *pb.Request) bool { return req.GetSnapshotChunk().GetRange().GetId() == id }
		c.loseRequests(func(_ string, req *pb.Request) bool { return isCopy(req) })
		c.crash(r[2])
		if _, to := c.await(time.Minute, isCopy); to != spare {
			c.fail("scenario", "the range was not sent to the spare node")
		}
		c.stopCleanly(spare)()
		c.network.Divert = nil
		c.eventually("a repair", func() error {
			if route := c.routeOf("a"); route.Range.Member(dead) != nil {
				return fmt.Errorf("%v", route)
			}
			return nil
		})
	})
}

func TestCrashBesideADeadNodeWaitsForTrust(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		c.write("a")
		c.crash(r[2])
		c.powerOff(r[1])()
		c.refuses("a")
		advice := fmt.Sprintf("`ebb nodes trust %d`", r[1].id)
		for _, m := range r[:2] {
			if resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: toBytes([]string{"a"})}}}); !strings.Contains(resp.Error.GetMessage(), advice) {
				c.fail("scenario", "%s answers %v", m.address, resp)
			}
		}
		if !c.trust(r[1], c.stopped) {
			c.fail("scenario", "the node could not be trusted")
		}
		c.within(2*time.Second, "a write to every range", c.admin.writeEverywhere)
	})
}

func TestEveryNodeStopsAndTwoReturn(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.transfers()()
		c.driver.Sleep(time.Second)
		for _, m := range c.machines {
			c.stopCleanly(m)
		}
		back := some(c.world, c.machines, 2)
		c.onAll(back, func(m *machine) func() { return func() { c.start(m) } })()
		c.refuses("a")
		for _, m := range back {
			c.trust(m, c.stopped)
		}
		c.within(2*time.Second, "a write to every range", c.admin.writeEverywhere)
	})
}

// The operator's word is held up until the node has started again from an old disk.
func TestTrustIsForOneIncarnation(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		mend, restore := c.isolate(r[2]), c.rollBackLater(r[1])
		c.write("a")
		c.crash(r[0])
		c.powerOff(r[1])()
		mend()
		c.refuses("a")
		w := c.waiting(r[1])
		restore()
		c.driver.Sleep(4 * time.Second)
		c.admin.ask(r[1], &pb.Request{Op: &pb.Request_Trust{Trust: &pb.Trust{Incarnation: w.Incarnation, Stopped: w.Unreachable}}})
		c.refuses("a")
	})
}

// The holder is cut off, and the operator does not say that it has stopped. If the node were trusted all
// the same, the holder would later vouch for a copy of its disk.
func TestTrustBesideAHolderThatIsCutOff(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.lostUnlessRefused(func(stopped *machine) {
			c.driver.Sleep(2 * time.Second)
			c.admin.ask(stopped, &pb.Request{Op: &pb.Request_Trust{Trust: &pb.Trust{Incarnation: c.waiting(stopped).GetIncarnation()}}})
		})
	})
}

// The third replica saw the node stop too, but may not vouch for it.
func TestOnlyTheHolderVouches(t *testing.T) {
	play(t, calm(3), func(c *cluster) { c.lostUnlessRefused(func(*machine) {}) })
}

// lostUnlessRefused stops a follower, copies its disk, and starts it while its holder is cut off. If it
// then helps to commit a write, the write is lost, for the copy is started beside the holder alone.
func (c *cluster) lostUnlessRefused(meanwhile func(stopped *machine)) {
	c.driver.Sleep(5 * time.Second) // for the balancer to come to rest
	stopped := c.replicasOf("a")[1]
	start := c.stopCleanly(stopped)
	holder := c.holderFor(stopped, c.routeOf("a").Range.Id)
	third := c.at(c.others(stopped, holder)[0])
	restore, mend := c.rollBackLater(stopped), c.isolate(holder)
	start()
	meanwhile(stopped)
	for range 3 {
		c.admin.put("", "a")
	}
	c.crash(third)
	restore()
	mend()
	c.succeed(10*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
}

// The copy has a token that the holder has already honoured.
func TestTokenIsGoodOnce(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		start := c.stopCleanly(r[1])
		restore := c.rollBackLater(r[1])
		start()
		c.driver.Sleep(3 * time.Second)
		c.forgetBeside(r[0], r[2], restore)
	})
}

// forgetBeside commits a write without one machine, crashes the leader, and has the other holder of the write
// forget it. The two that are left must not serve.
func (c *cluster) forgetBeside(without, leader *machine, forget func()) {
	mend := c.isolate(without)
	c.write("a")
	c.crash(leader)
	forget()
	mend()
	c.refuses("a")
}

// An old disk hears from both others, and stops cleanly before it has the write that they told it of.
func TestNoTokenBelowTheFloor(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r, id := c.replicasOf("a"), c.routeOf("a").Range.Id
		restore := c.rollBackLater(r[1])
		starved := []uint32{r[2].id}
		c.onRangeMessage(id, func(m *pb.RangeMessage) bool {
			return len(m.Entries) > 0 && slices.Contains(starved, consensus.NodeOf(m.To))
		})
		c.write("a")
		starved = append(starved, r[1].id)
		restore()
		c.driver.Sleep(4 * time.Second)
		c.crash(r[0])
		c.driver.Sleep(time.Second)
		c.refuses("a")
		c.stopCleanly(r[1])()
		c.network.Divert = nil
		c.refuses("a")
	})
}

// A backup is copied over the folder, and leaves the record of a later clean stop in place.
func TestStopRecordBesideOlderFiles(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r, id := c.replicasOf("a"), c.routeOf("a").Range.Id
		old := r[1].disk.Synced()
		c.onRangeMessage(id, func(m *pb.RangeMessage) bool { return len(m.Entries) > 0 && consensus.NodeOf(m.To) == r[2].id })
		c.write("a")
		c.crash(r[0])
		c.onRangeMessage(id, func(*pb.RangeMessage) bool { return true })
		c.driver.Sleep(time.Second)
		c.stopCleanly(r[1])
		if err := vfs.CopyAcrossFS(r[1].disk, dataDir+"/stopped", old, dataDir+"/stopped"); err != nil {
			c.fail("scenario", "copying the record: %v", err)
		}
		c.network.Divert = nil
		c.replaceDisk(r[1], old)()
		c.refuses("a")
	})
}

// With five voters, a restarted one waits even for the last, which may be a frozen candidate that has its vote.
func TestOneOfFiveWaitsForAllTheOthers(t *testing.T) {
	play(t, calm(5), func(c *cluster) {
		c.driver.Sleep(3 * time.Second)
		paused, restarted, spoke := c.machines[0], c.machines[1], false
		defer c.pause(paused)()
		c.powerOff(restarted)()
		c.driver.Sleep(time.Second)
		c.onRangeMessage(pb.MetaRange, func(m *pb.RangeMessage) bool {
			spoke = spoke || consensus.NodeOf(m.From) == restarted.id && m.Kind == pb.RangeMessage_RAFT
			return false
		})
		if c.driver.Sleep(8 * time.Second); spoke || !slices.Equal(c.waiting(restarted).GetUnreachable(), []uint32{paused.id}) {
			c.fail("scenario", "it has taken part: %v; it waits for %v", spoke, c.waiting(restarted))
		}
		c.network.Divert = nil
	})
}

// The split named an earlier incarnation, which is no reason to admit this one.
func TestOldDiskOfAHalf(t *testing.T) {
	s := calm(3)
	s.splitKeys = []string{"j"}
	play(t, s, func(c *cluster) {
		c.eventually("a split", func() error { return c.admin.split("a") })
		c.write("a")
		c.driver.Sleep(time.Second)
		forgetful(c, c.rollBackLater)
	})
}

// The power fails before the leader has synced any of the writes.
func TestWritesGoOnWhileTheLeadersDiskPauses(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.write("a")
		leader, usual := c.replicasOf("a")[0], c.admin.timeout
		resume := c.stall(leader)
		c.admin.timeout = 50 * time.Millisecond
		for range 5 {
			c.require("a write", &c.admin.put("", "a").Call, check.OK)
		}
		c.admin.timeout = usual
		powerOn := c.powerOff(leader)
		resume()
		powerOn()
		c.succeed(10*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
	})
}

// Both followers acknowledge an entry that the leader has yet to sync, but one knows of a later incarnation of the other. If they took it for
// committed, then the leader's crash and one old disk could leave it on one follower alone, after that one had said that it lacked it.
func TestFollowerThatHasRestartedDoesNotStandInForTheLeadersDisk(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.write("a")
		leader := c.replicasOf("a")[0]
		var first, acks uint64
		c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool {
			switch {
			case first == 0 && len(m.Entries) > 0:
				first = m.Entries[0].Index
			case first != 0 && raftpb.MessageType(m.Type) == raftpb.MsgAppResp && m.Index == first:
				if acks++; acks > 1 {
					m.OtherIncarnation++
				}
			case first != 0 && m.Commit >= first:
				c.world.Fail(&check.Violation{Rule: "committed too soon", Detail: m.String()})
			}
			return false
		})
		resume := c.stall(leader)
		c.admin.timeout = 50 * time.Millisecond
		c.admin.put("", "a")
		c.driver.Sleep(1500 * time.Millisecond) // until the followers have asked for news
		if acks < 2 {
			c.fail("scenario", "%d followers acknowledged the entry", acks)
		}
		c.network.Divert = nil
		resume()
	})
}
