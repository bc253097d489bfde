package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/disk"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// killAndRestart demands a write to every range within three seconds of the start.
func (c *cluster) killAndRestart(m *machine) {
	c.kill(m)()
	began := c.world.Now()
	c.within(3*time.Second, "a write to every range", c.admin.writeEverywhere)
	if took := c.world.Now() - began; took > 3*time.Second {
		c.fail("scenario", "writes came back after %v", took)
	}
}

func TestKillsBesideADeadNode(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.transfers()()
		r := c.replicasOf("a")
		c.crash(r[2])
		for i := range 4 {
			c.driver.Sleep(2500 * time.Millisecond)
			c.killAndRestart(r[i/2])
		}
	})
}

func TestKillJustAfterASplit(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		c.crash(r[2])
		for i, key := range []string{"b", "c", "d"} {
			c.driver.Sleep(2500 * time.Millisecond)
			c.eventually("a split", func() error { return c.admin.split(key) })
			c.driver.Sleep(time.Duration(i) * time.Second)
			c.killAndRestart(r[1])
		}
	})
}

// withholdEntries keeps the entries and the snapshots of the range of "a" from some machines.
func (c *cluster) withholdEntries(from ...*machine) {
	id := c.routeOf("a").Range.Id
	c.network.Divert = func(_, to string, message any) (time.Duration, bool) {
		p, _ := message.(*pb.Packet)
		req, _ := message.(*pb.Request)
		for _, starved := range from {
			for _, m := range p.GetMessages() {
				if m.Range == id && len(m.Entries) > 0 && consensus.NodeOf(m.To) == starved.id {
					return 0, true
				}
			}
			if to == starved.address && req.GetSnapshotChunk().GetRange().GetId() == id {
				return 0, true
			}
		}
		return 0, false
	}
}

// playForgetting has a leader and one follower commit a write. The leader then dies, and the follower forgets the write.
func playForgetting(t *testing.T, prepare func(c *cluster, follower *machine) (forget func())) {
	play(t, calm(3), func(c *cluster) {
		c.driver.Sleep(5 * time.Second) // for the balancer to come to rest
		r := c.replicasOf("a")
		c.drain(r[1])
		c.drain(r[2])
		c.driver.Sleep(2 * time.Second)
		forget := prepare(c, r[1])
		c.driver.Sleep(2 * time.Second)
		c.withholdEntries(r[2])
		c.write("a")
		c.pause(r[0])
		forget()
		c.crash(r[0])
		c.network.Divert = nil
		c.refuses("a")
	})
}

func TestRunRecordBesideAnOlderDisk(t *testing.T) {
	playForgetting(t, (*cluster).rollBackWithoutRebootLater)
}

func TestRunRecordOfANodeThatHasRunElsewhere(t *testing.T) {
	playForgetting(t, (*cluster).runElsewhereForAWhile)
}

// The log is the latest, but no longer reaches back to the engine's files.
func TestRunRecordBesideAnOlderEngine(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.driver.Sleep(5 * time.Second)
		r := c.replicasOf("a")
		old := r[1].disk.Synced()
		c.withholdEntries(r[2])
		c.write("a")
		c.during(c.meanwhile(20*time.Millisecond, func(a *actor) { a.putLarge("f") }), 4*time.Second)
		c.crash(r[0])
		c.network.Divert = nil
		c.restartWithEngineOf(old, r[1])
		c.refuses("a")
	})
}

func (c *cluster) restartWithEngineOf(old *disk.Disk, m *machine) {
	start := c.kill(m)
	c.restoreParts(m, old, "store/data")
	start()
}

// The older engine has a replica that has since moved away, and whose log has been deleted. A voter that missed the move could vouch for it.
func TestRunRecordDoesNotReviveARemovedReplica(t *testing.T) {
	s := calm(5)
	s.splitKeys, s.settings.RepairAfter = nil, 5*time.Second
	play(t, s, func(c *cluster) {
		c.write("a")
		c.driver.Sleep(5 * time.Second)
		r := c.replicasOf("a")
		leaver, cutOff := r[1], r[2]
		c.restartCleanly(leaver) // which flushes its engine
		c.driver.Sleep(5 * time.Second)
		old := leaver.disk.Synced()
		mend := c.isolate(cutOff)
		c.moveOff(leaver, "a")
		c.driver.Sleep(15 * time.Second) // until its log has been deleted, and the other replica rebuilt
		leaver.disk.Free.Store(0)
		last := c.write("a")
		rest := slices.DeleteFunc(c.others(leaver), func(address string) bool { return address == cutOff.address })
		mend()
		c.separate([]string{leaver.address, cutOff.address}, rest)
		c.restartWithEngineOf(old, leaver)
		for range 10 {
			c.driver.Sleep(time.Second)
			for _, m := range r[1:] {
				resp := c.admin.ask(m, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: toBytes([]string{"a"})}}})
				if resp.Error == nil && resp.GetGet().Versions[0].At < last {
					c.fail("scenario", "%s has answered without the last write: %v", m.address, resp)
				}
			}
		}
	})
}

func TestNoRunRecordBelowTheFloor(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		restore := c.rollBackLater(r[1])
		c.withholdEntries(r[2])
		c.write("a")
		c.withholdEntries(r[1], r[2])
		restore()
		c.driver.Sleep(5 * time.Second)
		c.crash(r[0])
		c.kill(r[1])()
		c.network.Divert = nil
		c.refuses("a")
	})
}

// Otherwise the run record could admit one later incarnation by one voter, and a copy of the disk another by its holder.
func TestCleanStopVoidsTheRunRecord(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		m := c.machines[1]
		incarnation := &m.incarnation.record.Counters().Incarnation
		before := incarnation.Load()
		if c.stopCleanly(m); before == 0 || incarnation.Load() != 0 {
			c.fail("scenario", "the record named incarnation %x, and now names %x", before, incarnation.Load())
		}
	})
}

// A snapshot of the machine has the run record too, so a revert lets a second incarnation use it. The first has met only the node that then dies.
func TestRunRecordThatIsRevertedWithItsMachine(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.driver.Sleep(5 * time.Second)
		r := c.replicasOf("a")
		mend := c.isolate(r[2])
		c.driver.Sleep(time.Second)
		snapshot := &remains{copyOf(r[1].incarnation.record), c.world.NewProcess(new(r[1].clock))}
		snapshot.process.Succeed(r[1].incarnation.process)
		snapshot.process.Freeze()
		start := c.kill(r[1])
		old := r[1].disk.Synced()
		start()
		c.write("a")

		c.crash(r[0])
		start = c.replaceDisk(r[1], old)
		snapshot.process.Resume()
		r[1].remains = snapshot
		start()
		mend()
		c.refuses("a")
	})
}

// The reverted process runs cut off, and keeps its run record up to date. It is killed before any neighbour can show it the revert.
func TestKillAfterAnUnnoticedRevert(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.driver.Sleep(5 * time.Second)
		r := c.replicasOf("a")
		mendOther := c.isolate(r[2])
		s := c.takeSnapshot(r[1])
		c.kill(r[1])
		// The machine goes on from the run record, so that the node which is cut off knows no later incarnation.
		r[1].remains = &remains{copyOf(s.incarnation.record), r[1].remains.process}
		r[1].disk = s.disk.Synced()
		r[1].remains.process.Succeed(s.incarnation.process)
		c.start(r[1])
		c.write("a")
		c.driver.Sleep(2 * time.Second)

		c.crash(r[0])
		c.revert(r[1], s, false)
		c.driver.Sleep(2 * time.Second)
		c.kill(r[1])()
		mendOther()
		c.refuses("a")
	})
}
