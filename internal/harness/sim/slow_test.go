package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// putLarge writes a value of about a simulated snapshot's piece.
func (a *actor) putLarge(key string) *check.Txn { return a.putBytes(key, 1<<10) }

// ledElsewhere returns one of keys whose range has another leader than the anchor's, so that its prepares cross the network.
func (c *cluster) ledElsewhere(anchor string, keys ...string) string {
	for _, key := range keys {
		if c.routeOf(key).Leader != c.routeOf(anchor).Leader {
			return key
		}
	}
	c.fail("scenario", "one node leads every range")
	return ""
}

// The range is idle but for one write, which lands while the follower is stopped for a snapshot.
func TestWriteWhileASnapshotIsInstalled(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.withoutBacklogs()
		follower := c.replicasOf("a")[1]
		c.onRangeMessage(c.routeOf("a").Range.Id, func(m *pb.RangeMessage) bool {
			return consensus.NodeOf(m.To) == follower.id && len(m.Entries) > 0
		})
		c.write("a")
		stop := c.meanwhile(10*time.Millisecond, func(a *actor) { a.putLarge("f") }) // to shorten the log
		if _, to := c.await(10*time.Second, func(r *pb.Request) bool { return r.GetSnapshotChunk().GetLast() }); to != follower {
			c.fail("scenario", "no snapshot went to the follower")
		}
		c.driver.Sleep(5 * time.Millisecond)
		at := c.write("a")
		for range 20 {
			c.driver.Sleep(25 * time.Millisecond)
			c.admin.probe(follower, "a", at)
		}
		stop()
		c.network.Divert = nil
	})
}

// Sending a snapshot takes longer than the writes meanwhile take to fill the log.
func TestSnapshotSlowerThanTheLog(t *testing.T) {
	s := calm(3)
	s.settings.Retention = 3 * time.Second
	play(t, s, func(c *cluster) {
		c.withoutBacklogs()
		follower := c.replicasOf("a")[1]
		defer c.meanwhile(30*time.Millisecond, func(a *actor) { a.putLarge("a") })()
		c.during(c.isolate(follower), 4*time.Second)
		defer c.hold(25*time.Millisecond, func(r *pb.Request) bool { return r.GetSnapshotChunk() != nil })()
		c.succeed(20*time.Second, "the follower to catch up", func() *check.Call {
			return &c.admin.probe(follower, "a", c.witness.clock-250_000).Call
		})
	})
}

// One range always answers long after the other has grown tired of its lock.
func TestTransactionWithOneSlowRange(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		slow := c.ledElsewhere("a", "f", "k")
		defer c.hold(700*time.Millisecond, func(r *pb.Request) bool {
			spans := r.GetPrepare().GetLock().GetSpans()
			return len(spans) > 0 && string(spans[0].Start) == slow
		})()
		c.admin.timeout = 20 * time.Second
		c.require("the transaction", &c.admin.put("", "a", "f", "k").Call, check.OK)
	})
}

// A range says that it has prepared only after it has had the attempt aborted: first while the
// anchor remembers that, and then when it has forgotten and only the deadline is left to stop the commit.
func TestPrepareAnsweredAfterTheAbort(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		other := c.ledElsewhere("a", "f", "k")
		c.admin.timeout = 10 * time.Second
		for _, delay := range []time.Duration{1300 * time.Millisecond, 2700 * time.Millisecond} {
			c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
				if resp, _ := message.(*pb.Response); resp.GetPrepare() == nil {
					return 0, false
				}
				c.network.Divert = nil
				return delay, false
			}
			c.require("the transaction", &c.admin.put("", "a", other).Call, check.OK)
			c.require("a read", &c.admin.get(0, "a", other).Call, check.OK)
		}
	})
}

// The transferee of an idle range never hears that it is to stand, and the leader has given up its lease.
func TestHandoverThatTheHeirNeverHearsOf(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		route, handedOver := c.routeOf("a"), false
		c.onRangeMessage(route.Range.Id, func(m *pb.RangeMessage) bool {
			lose := raftpb.MessageType(m.Type) == raftpb.MsgTimeoutNow
			handedOver = handedOver || lose
			return lose
		})
		c.eventually("a drain", func() error { return c.setState(route.Leader, client.Draining) })
		if c.driver.Sleep(2 * time.Second); !handedOver {
			c.fail("scenario", "the leader did not hand over")
		}
		c.write("a")
		c.network.Divert = nil
	})
}

// The leader still has the deletion in its cache when the other replicas have collected it.
func TestCollectedDeletionReadsAsNeverWritten(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		at := c.admin.txn(&check.Txn{Then: check.Branch{Writes: []check.Write{{Key: "a", Delete: true}}}}).At
		for _, m := range r {
			c.eventually("collection", func() error { return c.collectedPast(m, "a", at-1) })
		}
		for _, m := range r {
			read := c.admin.probe(m, "a", c.witness.clock-500_000)
			if c.require("a read", &read.Call, check.OK); read.Rows[0].At != 0 {
				c.fail("wrong answer", "%v shows a deletion that has been collected", read)
			}
		}
	})
}
