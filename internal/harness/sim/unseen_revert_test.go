package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// A machine that has gone back to a snapshot is in just the state of one that was paused with its clocks at the moment
// of the snapshot. Only a third knows what the two did meanwhile. These scenarios leave that third dead, and pause the one.
// If the range then serves, it would have served just so after a revert, without the writes that the two had acknowledged.

// servesAfter reports whether a range of three serves once one node has died and the other two have been through something.
func (c *cluster) servesAfter(trouble func(holder, other *machine)) bool {
	c.write("a")
	r := c.replicasOf("a")
	c.crash(r[2])
	c.driver.Sleep(2 * time.Second)
	trouble(r[0], r[1])
	c.driver.Sleep(5 * time.Second)
	return c.admin.put("", "a").Outcome == check.OK
}

func TestRestartedNodeSeesThatItsHolderHasLostTime(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		if c.servesAfter(func(holder, other *machine) {
			start := c.stopCleanly(other)
			c.during(c.freezeMachine(holder), 10*time.Second)
			start()
		}) {
			c.fail("wrong answer", "a holder that may have been reverted has vouched")
		}
	})
}

// The node is stopped before any packet has reached it, and so before its wall clock has been put right.
func TestRestartedNodeSeesThatItHadLostTime(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		if c.servesAfter(func(_, other *machine) {
			mend := c.isolate(other)
			c.driver.Sleep(100 * time.Millisecond)
			other.incarnation.process.Freeze()
			c.during(other.incarnation.process.Resume, 10*time.Second)
			c.behind += 10 * time.Second
			start := c.stopCleanly(other)
			mend()
			start()
		}) {
			c.fail("wrong answer", "an incarnation that may have been reverted has been vouched for")
		}
	})
}

func TestLongStopLosesNoToken(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		if !c.servesAfter(func(_, other *machine) { c.during(c.stopCleanly(other), 50*time.Second) }) {
			c.fail("scenario", "the range waits")
		}
	})
}

// playWakingPair pauses a range's leader and one follower with their clocks, and kills the third node. A call arrives as they wake.
func playWakingPair(t *testing.T, call func(c *cluster, leader *machine)) {
	s := calm(12)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		c.driver.Sleep(40 * time.Second) // until each node has read every keeper's clock
		meta, r := c.metaMachines(), c.replicasOf("a")
		if slices.Contains(meta, r[0]) { // whose other neighbours would give it away
			c.drain(r[0])
			c.driver.Sleep(2 * time.Second)
			r = c.replicasOf("a")
		}
		if slices.Contains(meta, r[1]) {
			r[1], r[2] = r[2], r[1]
		}
		if slices.Contains(meta, r[0]) || slices.Contains(meta, r[1]) {
			c.fail("scenario", "the range shares two nodes with the meta range")
		}
		// A reverted machine finds no messages waiting for it.
		reconnect := c.onAll(r[:2], c.isolate)
		c.driver.Sleep(5 * time.Millisecond)
		thaw := c.onAll(r[:2], c.freezeMachine)
		c.crash(r[2])
		c.during(together(reconnect, thaw), 5*time.Second)
		call(c, r[0])
	})
}

func TestLeaderThatMayHaveBeenRevertedStampsNoWrite(t *testing.T) {
	playWakingPair(t, func(c *cluster, leader *machine) {
		now := c.driver.Wall().UnixMicro()
		write := &pb.Txn{Client: 1, Sequence: 1, Start: now, Sent: now, Then: []*pb.Write{{Key: []byte("a")}}}
		began := c.world.Now()
		if c.admin.ask(leader, &pb.Request{Op: &pb.Request_Txn{Txn: write}}).GetTxn() != nil {
			c.fail("wrong answer", "the write is acknowledged")
		}
		// Any later, and the write would race with the renewal of the leader's lease.
		if took := c.world.Now() - began; took > 30*time.Millisecond {
			c.fail("scenario", "the leader took %v to notice", took)
		}
	})
}

func TestLeaderThatMayHaveBeenRevertedAnswersNoRead(t *testing.T) {
	playWakingPair(t, func(c *cluster, leader *machine) {
		if c.admin.ask(leader, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{[]byte("a")}}}}).GetGet() != nil {
			c.fail("wrong answer", "the read is answered")
		}
	})
}

// The two have no other neighbour, and have lost the same time. Only the timekeepers' clocks have run on.
func TestRevertBesideAPausedMachineIsNoticedByTheKeepersClocks(t *testing.T) {
	s := calm(12)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		c.driver.Sleep(40 * time.Second) // until each node has read every keeper's clock
		meta, holders := c.metaMachines(), c.replicasOf("a")
		pair := slices.DeleteFunc(slices.Clone(holders), func(m *machine) bool { return slices.Contains(meta, m) })
		if len(pair) < 2 {
			c.fail("scenario", "the range shares two nodes with the meta range")
		}
		pair = pair[len(pair)-2:]
		elections := c.electionsOn(pair)
		thaw := c.onAll(pair, c.freezeMachine)
		c.crash(holders[slices.IndexFunc(holders, func(m *machine) bool { return !slices.Contains(pair, m) })])
		c.during(thaw, 10*time.Second)
		c.driver.Sleep(5 * time.Second)
		if c.admin.put("", "a").Outcome == check.OK || c.electionsOn(pair) != elections {
			c.fail("wrong answer", "the range serves, though one of its two nodes may have been reverted")
		}
	})
}
