package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// Every disk is slow for as long as the scenario lasts, so nothing is spare. The floors and the debts must get a rewind
// settled and history collected, and let batches through.
func TestWorkIsDoneWithNothingToSpare(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		report := func(m *machine) *budget.Report {
			_, r := m.incarnation.node.Timings()
			return r
		}
		c.write("a", "b", "f", "k")
		// A node that leads no user range has no requests to give way to.
		leaders := []*machine{c.replicasOf("c")[0], c.replicasOf("g")[0], c.replicasOf("l")[0]}
		for _, m := range c.machines {
			m.extraSync = 60 * time.Millisecond
			defer func() { m.extraSync = 0 }()
		}
		for i := range 48 {
			defer c.meanwhile(time.Millisecond, func(a *actor) { a.put("", []string{"c", "g", "l"}[i%3]) })()
		}
		c.within(5*time.Second, "a budget with nothing to spare", func() error {
			for _, m := range leaders {
				if r := report(m); r.Level > 0.05 {
					return fmt.Errorf("%s has %.2f cores", m.address, r.Level)
				}
			}
			return nil
		})
		to := c.write("a", "b")
		c.write("a", "b", "f", "k")
		c.admin.timeout = 10 * time.Second
		c.require("the rewind", &c.admin.rewind(rewindOf(points("a", "b"), to, "")).Call, check.OK)
		c.within(time.Minute, "settling and collection", func() error {
			for _, m := range c.machines {
				if s := c.admin.ask(m, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus().GetStore(); s.GetMarkers() > 0 || s.GetCollectedBytes() == 0 {
					return fmt.Errorf("%s has %d markers, and has collected %d bytes", m.address, s.GetMarkers(), s.GetCollectedBytes())
				}
			}
			return nil
		})
	})
}
