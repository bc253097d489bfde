package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Each of the four replicas in a swap loses its disk, or has it rolled back, at the swap's beginning and at its end,
// with a write behind that entry. How much each had heard, and who else restarts or is silent, goes by the seed.
func TestDiskIsLostInASwap(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "stayer", "in", "out"} {
		for _, atEnd := range []bool{false, true} {
			t.Run(fmt.Sprint(role, ",atEnd=", atEnd), func(t *testing.T) {
				play(t, calm(5), func(c *cluster) { loseDiskInASwap(c, role, atEnd) })
			})
		}
	}
}

func loseDiskInASwap(c *cluster, role string, atEnd bool) {
	w, id := c.world, c.routeOf("a").Range.Id
	leaver, copies := c.replicasOf("a")[1], c.copyDisks()
	c.driver.Go(func() { c.decommission(leaver) })
	var swap *pb.Swap
	var victim *machine
	ch := c.interrupt(time.Minute, w.Between(0, 50*time.Millisecond), func(ch *change) bool {
		if ch.desc.Id != id {
			return false
		}
		swap = cmp.Or(ch.desc.Swap, swap)
		return swap != nil && atEnd == (ch.desc.Swap == nil)
	}, func(ch *change, m *machine) reach {
		roles := map[string]bool{"leader": m == ch.leader, "in": m.id == swap.In, "out": m.id == swap.Out}
		roles["stayer"] = ch.desc.Member(m.id) != nil && !slices.Contains([]uint32{ch.leader.id, swap.In, swap.Out}, m.id)
		if roles[role] {
			victim = m
			return pick[reach](w, missesCommit, acksTogether, missesNothing)
		}
		return pick[reach](w, missesChange, missesRestAndCommit, missesRest, missesCommit, acksTogether, missesNothing)
	})
	if victim == nil {
		c.fail("scenario", "no swap")
	}
	c.writeBehind(ch)
	undo := c.forget(victim, copies[victim], ch.leader)
	c.network.Divert = nil
	c.during(c.watchers("a"), 4*time.Second)
	undo()
}
