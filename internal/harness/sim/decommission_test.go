package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// replace starts three new machines, and asks the old ones to leave.
func (c *cluster) replace(old []*machine) (added []*machine) {
	for range 3 {
		m := c.addMachine()
		c.start(m)
		c.eventually("a join", func() error {
			if m.id == 0 {
				return fmt.Errorf("%s has no id", m.address)
			}
			return nil
		})
		added = append(added, m)
	}
	for _, m := range old {
		c.leaving = append(c.leaving, m)
		c.eventually("a decommission", func() error { return c.setState(m.id, client.Decommissioning) })
	}
	return added
}

func votersAre(desc *pb.Range, machines []*machine) error {
	if len(desc.GetMembers()) != len(machines) || slices.ContainsFunc(machines, func(m *machine) bool { return !slices.Contains(desc.Voters(), m.id) }) {
		return fmt.Errorf("the range is %v", desc)
	}
	return nil
}

// Storms lack three things that this needs: a node that is off for two generations of members, a copy that
// takes long enough for a crash to fall within a decommission, and machines that boot far apart.
func TestAncientReplicaEndsNoDecommission(t *testing.T) {
	s := calm(3)
	s.splitKeys, s.settings.RepairAfter = nil, 2*time.Second
	play(t, s, func(c *cluster) {
		c.write("a")
		c.driver.Sleep(time.Second)
		first := slices.Clone(c.machines)
		startAncient := c.powerOff(first[0])
		metaIsOn := func(machines []*machine) error {
			return votersAre(c.admin.ask(machines[0], &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}).GetLookup().GetMeta().GetRange(), machines)
		}
		second := c.replace(first[1:])
		c.within(time.Minute, "the meta range to move", func() error { return metaIsOn(second) })
		c.within(time.Minute, "the keys to move", func() error { return votersAre(c.routeOf("a").Range, second) })
		c.write("a")

		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetSnapshotChunk().GetRange().GetId() > pb.MetaRange
		}
		third := c.replace(second)
		c.within(time.Minute, "the meta range to move again", func() error { return metaIsOn(third) })
		c.driver.Sleep(time.Second)
		startSecond, startThird := c.onAll(second, c.powerOff), c.onAll(third, c.powerOff)
		c.network.Divert = nil
		startAncient()
		startThird()
		c.startByTrust(third, func(uint32) bool { return true })
		c.driver.Sleep(20 * time.Second)
		for _, n := range c.admin.ask(third[0], &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{WithNodes: true}}}).GetLookup().GetNodes() {
			if n.Gone() && slices.ContainsFunc(second, func(m *machine) bool { return m.id == n.Id }) {
				c.fail("lost write", "node %d was removed while it had one of the only copies", n.Id)
			}
		}
		startSecond()
	})
}

// A node that has left still names the others, as they were when it did.
func TestClientLeavesTheRemovedNodeThatAnsweredIt(t *testing.T) {
	play(t, calm(5), func(c *cluster) {
		c.write("a")
		c.driver.Sleep(time.Second)
		var asked *machine
		c.ambush = func(_, to string, message any) {
			if req, _ := message.(*pb.Request); req.GetLookup().GetWithNodes() {
				asked = c.at(to)
			}
		}
		ctx, cancel := c.admin.context()
		defer cancel()
		_, err := c.admin.client.Nodes(ctx)
		if c.ambush = nil; err != nil {
			c.fail("scenario", "listing the nodes: %v", err)
		}
		// Another client has the node removed, and then a second one drained.
		drained, operator := c.at(c.others(asked)[0]).id, c.admin
		c.admin = c.newActor()
		c.retire(asked)
		c.driver.Sleep(3 * time.Second)
		c.eventually("a drain", func() error { return c.setState(drained, client.Draining) })
		c.driver.Sleep(3 * time.Second)
		ctx, cancel = operator.context()
		defer cancel()
		if nodes, err := operator.client.Nodes(ctx); !slices.ContainsFunc(nodes, func(n client.Node) bool { return n.State == client.Draining }) {
			c.fail("scenario", "the nodes are listed as %+v: %v", nodes, err)
		}
	})
}
