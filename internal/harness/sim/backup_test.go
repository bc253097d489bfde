package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// retire decommissions a machine, and returns once the cluster has let it go.
func (c *cluster) retire(m *machine) {
	c.decommission(m)
	c.eventually("a node to be removed", func() error {
		ctx, cancel := c.admin.context()
		defer cancel()
		nodes, err := c.admin.client.Nodes(ctx)
		if !slices.ContainsFunc(nodes, func(n client.Node) bool { return n.ID == m.id && n.State == client.Removed }) {
			return fmt.Errorf("%+v: %w", nodes, err)
		}
		return nil
	})
}

// A disk is so old that both its fellow replicas have since left the cluster. With nobody left to
// ask, it must not take itself for up to date, and elect a member that lacks a write.
func TestOldDiskWhoseWitnessesHaveLeft(t *testing.T) {
	play(t, calm(7), func(c *cluster) {
		was := c.replicasOf("a")
		old, id := was[0], c.routeOf("a").Range.Id
		restore := c.rollBackLater(old)
		c.retire(was[1])
		c.retire(was[2])
		transferees := slices.DeleteFunc(c.replicasOf("a"), func(m *machine) bool { return m == old })
		c.onRangeMessage(id, func(m *pb.RangeMessage) bool {
			return consensus.NodeOf(m.To) == transferees[1].id && len(m.Entries) > 0
		})
		c.write("a")
		c.crash(transferees[0])
		restore()
		c.network.Divert = nil
		for range 3 {
			c.require("a read", &c.admin.get(0, "a").Call, check.Failed)
		}
	})
}

// An old disk meets a replica that was replaced while it was down, and the third has left the
// cluster. The two are a majority of a membership that is long gone.
func TestOldDiskMeetsAReplacedReplica(t *testing.T) {
	t.Parallel()
	t.Run("decommissioned", func(t *testing.T) { meetReplaced(t, (*cluster).retire) })
	t.Run("lost", func(t *testing.T) {
		meetReplaced(t, func(c *cluster, m *machine) {
			id := m.id
			start := c.wipe(m)
			c.eventually("a node to be declared lost", func() error { return c.declareLost(id) })
			c.driver.Sleep(8 * time.Second) // for its replicas to be rebuilt
			start()
		})
	})
}

func meetReplaced(t *testing.T, leave func(*cluster, *machine)) {
	s := calm(7)
	s.settings.RepairAfter = 2 * time.Second
	play(t, s, func(c *cluster) {
		was := c.replicasOf("a")
		old, replaced, id := was[0], was[1], c.routeOf("a").Range.Id
		restore, start := c.rollBackLater(old), c.powerOff(replaced)
		c.awaitRebuilt("a", replaced.id)
		leave(c, was[2])
		c.write("a")
		c.meetApart(id, old, replaced, together(restore, start), func(string, *pb.Request) bool { return false })
	})
}

// An old disk meets a replica that was replaced while it was down, and the third has been lost and rebuilt.
// Their first reports fail, so they hear of the loss from other nodes. That must not excuse the third.
func TestOldDiskHearsOfALossFromAPeer(t *testing.T) {
	t.Parallel()
	for name, unreported := range map[string]time.Duration{"briefly": 300 * time.Millisecond, "for long": time.Minute} {
		t.Run(name, func(t *testing.T) { hearOfALoss(t, unreported) })
	}
}

func hearOfALoss(t *testing.T, unreported time.Duration) {
	s := calm(7)
	s.settings.RepairAfter = 2 * time.Second
	play(t, s, func(c *cluster) {
		was := c.replicasOf("a")
		old, replaced, lost, id := was[0], was[1], was[2], c.routeOf("a").Range.Id
		restore, start := c.rollBackLater(old), c.powerOff(replaced)
		c.awaitRebuilt("a", replaced.id)
		lostID := lost.id
		defer c.wipe(lost)()
		c.eventually("a node to be declared lost", func() error { return c.declareLost(lostID) })
		c.driver.Sleep(8 * time.Second) // for its replicas to be rebuilt
		c.write("a")

		until := c.world.Now() + unreported
		c.meetApart(id, old, replaced, together(restore, start), func(from string, req *pb.Request) bool {
			return req.GetReport() != nil && (from == old.address || from == replaced.address) && c.world.Now() < until
		})
	})
}

// As in TestOldDiskMeetsAReplacedReplica, the third replica is lost and the range has rebuilt it. But another range
// has not, so the meta range, which the two can reach, says of that node only that it is lost.
func TestOldDiskWhileALostNodeIsStillBeingRebuilt(t *testing.T) {
	s := calm(7)
	s.settings.RepairAfter = 2 * time.Second
	s.splitKeys = []string{"b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"}
	play(t, s, func(c *cluster) {
		was := c.replicasOf("a")
		old, replaced, lost, id := was[0], was[1], was[2], c.routeOf("a").Range.Id
		restore, start := c.rollBackLater(old), c.powerOff(replaced)
		for _, key := range append([]string{"a"}, s.splitKeys...) { // no node is given up while a range lacks two
			c.awaitRebuilt(key, replaced.id)
		}

		lostID := lost.id
		i := slices.IndexFunc(s.splitKeys, func(key string) bool { return c.routeOf(key).Range.Member(lostID) != nil })
		if i < 0 {
			c.fail("scenario", "node %d has only one range", lostID)
		}
		other := c.routeOf(s.splitKeys[i]).Range.Id
		isCopy := func(_ string, req *pb.Request) bool { return req.GetSnapshotChunk().GetRange().GetId() == other }
		c.loseRequests(isCopy)
		defer c.wipe(lost)()
		c.eventually("a node to be declared lost", func() error { return c.declareLost(lostID) })
		c.awaitRebuilt("a", lostID)
		c.write("a")
		c.meetApart(id, old, replaced, together(restore, start), isCopy)

		// The other range may have both the old disk and the lost one. No rule brings that back, so once the rest has
		// recovered the operator takes the risk, and the record must show that it was none.
		c.driver.Sleep(10 * time.Second)
		c.require("a read before anyone has trusted the old disk", &c.admin.get(0, "a").Call, check.OK)
		c.restored = nil
	})
}

// One replica moves while another hears nothing of it, and the node that it left then loses its disk. An old disk
// and the replica that is behind get no news, and cannot reach the newcomer, which alone has the range's last write.
func TestOldDiskWhileOnlyANewcomerKnowsOfAMove(t *testing.T) {
	play(t, calm(7), func(c *cluster) {
		was := c.replicasOf("a")
		old, behind, leaver, id := was[0], was[1], was[2], c.routeOf("a").Range.Id
		restore := c.rollBackLater(old)
		// It stays up, so that the move is not held back, and only hears nothing of this range.
		c.onRangeMessage(id, func(m *pb.RangeMessage) bool { return consensus.NodeOf(m.To) == behind.id && len(m.Entries) > 0 })
		leaverID := leaver.id
		c.decommission(leaver)
		c.awaitRebuilt("a", leaverID)
		c.write("a")
		c.meetApart(id, old, behind, together(c.wipe(leaver), restore), func(_ string, req *pb.Request) bool {
			return req.GetReport() != nil || req.GetControl().GetMeet() != nil
		})
	})
}

// awaitRebuilt returns once the range that holds a key no longer has a replica on a node.
func (c *cluster) awaitRebuilt(key string, node uint32) {
	c.eventually("a repair", func() error {
		if r := c.routeOf(key); r.Range.Member(node) != nil {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

// loseRequests loses some requests, on top of whatever is being lost already.
func (c *cluster) loseRequests(lose func(from string, req *pb.Request) bool) {
	before := c.network.Divert
	c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
		if req, _ := message.(*pb.Request); req != nil && lose(from, req) {
			return 0, true
		}
		if before == nil {
			return 0, false
		}
		return before(from, to, message)
	}
}

// meetApart keeps two machines' replicas of a range from the others, does begin, and then keeps reading from the two.
func (c *cluster) meetApart(id uint64, a, b *machine, begin func(), lose func(from string, req *pb.Request) bool) {
	stale := func(member uint64) bool { return slices.Contains([]uint32{a.id, b.id}, consensus.NodeOf(member)) }
	c.onRangeMessage(id, func(m *pb.RangeMessage) bool { return stale(m.From) != stale(m.To) })
	c.loseRequests(lose)
	begin()
	for range 60 {
		c.driver.Sleep(100 * time.Millisecond)
		c.admin.probe(a, "a", 0)
		c.admin.probe(b, "a", 0)
	}
	c.network.Divert = nil
}

// A node is removed, and a replica that restarts beside a lost one has not heard. The removed node will never answer.
func TestRestartBeforeHearingThatANodeWasRemoved(t *testing.T) {
	play(t, calm(4), func(c *cluster) {
		r := c.replicasOf("a")
		restarts, wiped, leaver := r[0], r[1], r[2]
		known := func() *pb.LookupResult {
			return c.admin.ask(restarts, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{WithNodes: true}}}).GetLookup()
		}
		c.decommission(leaver)
		c.awaitRebuilt("a", leaver.id)
		if known().GetMeta().GetLeader() == restarts.id { // which would hear without the network
			restarts, wiped = wiped, restarts
		}
		c.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			resp, _ := message.(*pb.Response)
			return 0, to == restarts.address && slices.ContainsFunc(resp.GetReport().GetUpdate().GetNodes(), (*pb.Node).Gone)
		}
		c.loseRequests(func(_ string, req *pb.Request) bool { return req.GetControl().GetMeet() != nil })
		c.driver.Sleep(6 * time.Second)
		if nodes := known().GetNodes(); !leaver.registered().Gone() || len(nodes) == 0 || slices.ContainsFunc(nodes, (*pb.Node).Gone) {
			c.fail("scenario", "the node that leaves is %v, and the other has heard %v", leaver.registered(), nodes)
		}
		together(c.wipe(wiped), c.powerOff(restarts))()
		c.succeed(10*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
		c.network.Divert = nil
	})
}
