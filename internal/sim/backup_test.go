package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/consensus"
	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/sim/check"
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
		heirs := slices.DeleteFunc(c.replicasOf("a"), func(m *machine) bool { return m == old })
		c.onRangeMessage(id, func(m *pb.RangeMessage) bool { return consensus.NodeOf(m.To) == heirs[1].id && len(m.Entries) > 0 })
		c.write("a")
		c.crash(heirs[0])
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
		c.eventually("a repair", func() error {
			if r := c.routeOf("a"); r.Range.Member(replaced.id) != nil {
				return fmt.Errorf("%+v", r)
			}
			return nil
		})
		leave(c, was[2])
		c.write("a")
		stale := func(member uint64) bool {
			return slices.Contains([]uint32{old.id, replaced.id}, consensus.NodeOf(member))
		}
		c.onRangeMessage(id, func(m *pb.RangeMessage) bool { return stale(m.From) != stale(m.To) })
		restore()
		start()
		for range 40 {
			c.driver.Sleep(100 * time.Millisecond)
			c.admin.probe(old, "a", 0)
			c.admin.probe(replaced, "a", 0)
		}
		c.network.Divert = nil
	})
}
