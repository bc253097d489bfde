package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func (c *cluster) knowsTheTime(m *machine) bool {
	return c.admin.ask(m, &pb.Request{Op: &pb.Request_ReadClock{ReadClock: &pb.ReadClock{}}}).GetClockReading().GetPhysical() != 0
}

// startByTrust has an operator vouch for one of a few machines that have all restarted, and returns once they know the time.
func (c *cluster) startByTrust(few []*machine, stopped func(node uint32) bool) {
	trusted := false
	c.within(10*time.Second, "the few nodes to know the time", func() error {
		for _, m := range few {
			status := c.admin.ask(m, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus()
			trusted = trusted || status.GetStore().GetElections() > 0 && c.trust(m, stopped)
		}
		if slices.ContainsFunc(few, func(m *machine) bool { return !c.knowsTheTime(m) }) {
			return errors.New("some do not")
		}
		return nil
	})
}

// No replica need be waiting, since the three may share no range with any other node.
func TestFewNodesThatReturnAloneAskForTrust(t *testing.T) {
	s := steady(9)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		c.write("a")
		holders := c.replicasOf("a")[:3]
		c.onAll(c.machines, c.powerOff)
		for _, m := range holders {
			c.start(m)
		}
		for range 3 {
			c.driver.Sleep(10 * time.Second)
			c.require("a read", &c.admin.get(0, "a").Call, check.Failed)
		}
		if !slices.ContainsFunc(holders, func(m *machine) bool { return len(c.waiting(m).GetUnreachable()) == 6 }) {
			c.fail("scenario", "no node names all that are off")
		}
		ctx, cancel := c.admin.context()
		defer cancel()
		status, err := c.admin.client.Status(ctx)
		if !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return strings.Contains(p.Message, "ebb nodes trust") }) {
			c.fail("scenario", "status gives %+v: %v", status.Problems, err)
		}
		c.startByTrust(holders, c.stopped)
		c.requireTrueTimeOfARead(10 * time.Second)
	})
}

func TestMinorityNeedsTrustEvenWithTheKeepersOrTheMetaRange(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(*cluster) []uint32{
		"four timekeepers": func(c *cluster) []uint32 { return c.epochOn(c.machines[0]).KeeperIDs()[:4] },
		"the meta range": func(c *cluster) []uint32 {
			return c.admin.ask(c.machines[0], &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}).GetLookup().Meta.Range.Voters()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, steady(18), func(c *cluster) {
				back := slices.Concat(c.having(choose(c)), c.replicasOf("a"))
				c.onAll(c.machines, c.powerOff)
				for _, m := range back {
					c.start(m)
				}
				c.driver.Sleep(15 * time.Second)
				c.require("a read", &c.admin.get(0, "a").Call, check.Failed)
				c.startByTrust(back, c.stopped)
				c.requireTrueTimeOfARead(15 * time.Second)
			})
		})
	}
}

// The first nodes to start wait for the other clocks.
func TestMajorityThatStartsFirstHasSomeWrongClocks(t *testing.T) {
	s := steady(9)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		late := append(c.having(c.metaRoute().Range.Voters()[:1]), c.replicasOf("a")[0])
		first := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(late, m) })[:5]
		c.onAll(c.machines, c.powerOff)
		c.driver.Sleep(time.Minute)
		defer c.stepEach(first[:2], -4*time.Second)()
		for _, m := range first {
			c.start(m)
		}
		c.driver.Sleep(10 * time.Second)
		c.heal()
		c.requireTrueTime()
	})
}

func TestKeepersThatStartFirstHaveWrongClocks(t *testing.T) {
	s := steady(12)
	s.splitKeys = nil
	play(t, s, func(c *cluster) {
		holders := c.replicasOf("a")[:2]
		first := slices.DeleteFunc(c.having(c.epochOn(c.machines[0]).KeeperIDs()), func(m *machine) bool { return slices.Contains(holders, m) })[:4]
		c.onAll(c.machines, c.powerOff)
		defer c.stepEach(first, day)()
		for _, m := range first {
			c.start(m)
		}
		c.driver.Sleep(20 * time.Second)
		c.heal()
		c.requireTrueTime()
	})
}
