package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/disk"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// In these scenarios only some files of a folder go back to an earlier state, and the rest are the latest.

// folderParts are the files and folders that a running node changes.
var folderParts = []string{"store/data", "store/raft", "store/backlog", "epoch", "cluster", "vouched", "notices", "stopped"}

// endings are the ways to end a process that leave tokens for the next.
var endings = map[string]func(*cluster, *machine) (start func()){"a kill": (*cluster).kill, "a clean stop": (*cluster).stopCleanly}

// restoreParts makes some parts of a stopped machine's folder as they are on an old disk, which may lack them.
func (c *cluster) restoreParts(m *machine, old *disk.Disk, parts ...string) {
	c.logf("sim", "%s gets back its old %q", m.address, parts)
	for _, part := range parts {
		path := dataDir + "/" + part
		_ = m.disk.RemoveAll(path)
		if _, err := vfs.Clone(old, m.disk, path, path, vfs.CloneSync); err != nil {
			c.fail("scenario", "copying %s: %v", part, err)
		}
	}
	c.forgot, c.restored = true, m
}

// A node is away while ranges split and move and the logs turn over. Another then gets back old files, each from one of two
// copies or from neither, and those two nodes are left alone with each other.
func TestAnyPartsOfAFolderGoBack(t *testing.T) {
	t.Parallel()
	for name, end := range endings {
		for _, nodes := range []int{3, 4} {
			t.Run(fmt.Sprint(name, " among ", nodes), func(t *testing.T) {
				s := calm(nodes)
				s.settings.RepairAfter = 3 * time.Second
				play(t, s, func(c *cluster) { c.restoreAnyParts(end) })
			})
		}
	}
}

func (c *cluster) restoreAnyParts(end func(*cluster, *machine) func()) {
	w := c.world
	order := w.Rand.Perm(c.nodes)
	restored, away := c.machines[order[0]], c.machines[order[1]]
	defer c.traffic(w.Now() + 14*time.Second).Wait()
	turnLogs := func() {
		c.during(c.meanwhile(pick(w, 20*time.Millisecond, time.Second), func(a *actor) { a.putLarge("f") }), w.Between(time.Second, 3*time.Second))
	}
	copies := []*disk.Disk{restored.disk.Synced()}
	mend := c.isolate(pick(w, restored, away))
	turnLogs()
	if mend(); w.OneIn(2) {
		c.join(nil)
	}
	c.driver.Sleep(2 * time.Second)
	copies = append(copies, restored.disk.Synced())
	mend = c.isolate(away)
	turnLogs()

	start := end(c, restored)
	for _, part := range folderParts {
		if w.OneIn(2) {
			c.restoreParts(restored, pick(w, copies...), part)
		}
	}
	defer c.separate([]string{restored.address, away.address}, c.others(restored, away))()
	mend()
	start()
	c.driver.Sleep(5 * time.Second)
}

// The node that is cut off never hears that the small epoch has ended, and could vouch for the one that forgets its seal.
func TestOlderEpochFileGetsNoToken(t *testing.T) {
	t.Parallel()
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			play(t, steady(3), func(c *cluster) {
				c.driver.Sleep(5 * time.Second)
				leader := c.having([]uint32{c.metaRoute().Leader})
				forgetful, unaware := c.except(leader)[0], c.except(leader)[1]
				old := forgetful.disk.Synced()
				// It is still heard, so that a clean stop can choose it as holder.
				mend := c.cut(append(c.others(unaware), "n4:7100"), []string{unaware.address})
				added := c.addMachine()
				c.start(added)
				c.awaitEpoch(forgetful, 15*time.Second, func(e *pb.Epoch) bool { return !e.Small })
				c.onAll(append(leader, added), c.powerOff)
				c.driver.Sleep(time.Second)

				start := end(c, forgetful)
				c.restoreParts(forgetful, old, "epoch")
				c.requireNoWriteInTheSmallEpoch(together(mend, start))
			})
		})
	}
}

// The record of a clean stop names both neighbours as holders. The next incarnation is sealed having met only one of them,
// so the other would still vouch for a copy of the whole folder.
func TestSealIsNotForgottenWithATokenThatWasNeverUsed(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.driver.Sleep(5 * time.Second)
		leader := c.having([]uint32{c.metaRoute().Leader})
		forgetful, unaware := c.except(leader)[0], c.except(leader)[1]
		start := c.stopCleanly(forgetful)
		old := forgetful.disk.Synced()
		added := c.addMachine()
		mend := c.isolate(unaware)
		start()
		c.driver.Sleep(3 * time.Second)
		c.start(added)
		c.driver.Sleep(5 * time.Second)
		if !c.epochOn(forgetful).Small {
			c.onAll(append(leader, added), c.powerOff)
			c.requireNoWriteInTheSmallEpoch(together(c.replaceDisk(forgetful, old), mend))
			return
		}
		if !slices.ContainsFunc(keySpace, func(key string) bool { return c.admin.put("", key).Err == nil }) {
			c.fail("no progress", "the ranges whose holder is there take no writes")
		}
		mend()
		c.awaitEpoch(forgetful, 15*time.Second, func(e *pb.Epoch) bool { return !e.Small })
	})
}

func (c *cluster) requireNoWriteInTheSmallEpoch(begin func()) {
	// The meta range would tell of the later epoch, unless it had moved away or was slower to elect.
	c.onRangeMessage(pb.MetaRange, func(m *pb.RangeMessage) bool { return m.Kind == pb.RangeMessage_RAFT })
	begin()
	for _, key := range keySpace {
		if c.driver.Sleep(time.Second); c.admin.put("", key).Err == nil {
			c.fail("stamps reversed", "a write is acknowledged in an epoch that has ended")
		}
	}
	c.network.Divert = nil
}

// The latest "vouched" says that the node knows of every doubt until lately, but the doubts are in "cluster".
func TestOlderClusterFileHidesNoDoubt(t *testing.T) {
	play(t, steady(3), func(c *cluster) {
		c.dateBeforeTrouble()
		m := c.machines[0]
		old := m.disk.Synced()
		c.stepAfterAWhile()
		skipped := c.write("a") - 30_000_000
		c.driver.Sleep(10 * time.Second)
		c.requireRefused("after the step", skipped)

		start := c.kill(m)
		c.restoreParts(m, old, "cluster")
		// The node learns the time, and nothing from the meta range.
		c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			p, _ := message.(*pb.Packet)
			return 0, (from == m.address || to == m.address) && (p != nil || req.GetControl() != nil || req.GetReport() != nil)
		}
		start()
		c.driver.Sleep(4 * time.Second)
		a := c.askingFirst(m)
		ctx, cancel := a.context()
		defer cancel()
		if a.client.CheckDate(ctx, client.Timestamp(skipped)) == nil {
			c.fail("wrong time", "a date that the step has skipped is accepted")
		}
		c.network.Divert = nil
	})
}

// The engine is from when the replica had moved away, so the node deletes the log of the member that has moved in since.
func TestOlderEngineWithATombstoneGetsNoToken(t *testing.T) {
	s := calm(4)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		c.driver.Sleep(5 * time.Second)
		m := c.replicasOf("a")[1]
		c.moveOff(m, "a")
		c.driver.Sleep(15 * time.Second) // until the tombstone has been flushed
		old := m.disk.Synced()
		m.disk.Free.Store(0)
		full := c.replicasOf("a")[1]
		c.moveOff(full, "a")
		defer full.disk.Free.Store(0)
		c.drain(m)
		c.driver.Sleep(5 * time.Second)

		third := slices.DeleteFunc(c.replicasOf("a"), func(other *machine) bool { return other == m })[1]
		defer c.separate([]string{m.address}, []string{third.address})()
		c.withholdEntries(m)
		c.restartWithEngineOf(old, m)
		c.driver.Sleep(15 * time.Second)
		c.network.Divert = nil
		c.driver.Sleep(10 * time.Second)
		id, acknowledged := c.routeOf("a").Range.Id, false
		c.onRangeMessage(id, func(sent *pb.RangeMessage) bool {
			acknowledged = acknowledged || consensus.NodeOf(sent.From) == m.id && sent.Kind == pb.RangeMessage_RAFT && raftpb.MessageType(sent.Type) == raftpb.MsgAppResp
			return false
		})
		c.write("a")
		c.driver.Sleep(time.Second)
		if c.network.Divert = nil; acknowledged {
			c.fail("scenario", "the replica has lost its log, and takes part without having heard from every voter")
		}
	})
}

// moveOff moves a key's replica off a machine, and leaves that too little room for it to move back.
func (c *cluster) moveOff(m *machine, key string) {
	m.disk.Free.Store(100 << 20)
	c.eventually("a decommission", func() error { return c.setState(m.id, client.Decommissioning) })
	c.eventually("the replica to move", func() error {
		if desc := c.routeOf(key).Range; desc.Member(m.id) != nil {
			return fmt.Errorf("the range is %v", desc)
		}
		return nil
	})
	c.eventually("an end to the decommission", func() error { return c.setState(m.id, client.Active) })
}
