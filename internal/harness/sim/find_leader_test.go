package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestProbeIsToldOfAnotherRangesLeader(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.write("a", "e", "j")
		c.driver.Sleep(5 * time.Second)
		probe := func(m *machine, others ...uint64) *pb.Response {
			return c.admin.ask(m, &pb.Request{Op: &pb.Request_FindLeader{FindLeader: &pb.FindLeader{Key: []byte("a"), Others: others}}})
		}
		const unknown = 999
		other := c.routeOf("j")
		for _, m := range c.machines {
			if resp := probe(m, unknown, other.Range.Id); resp.LeadsAnother != (m.id == other.Leader) || !pb.GateOtherRanges.OpenAt(resp.ClusterVersion) {
				c.fail("scenario", "node %d leads, and node %d answers %v", other.Leader, m.id, resp)
			}
		}
		if resp := probe(c.machines[0], make([]uint64, kinds.MostOthers+1)...); resp.Error.GetCode() != pb.Code_LIMIT {
			c.fail("scenario", "too long a list is answered with %v", resp)
		}
	})
}
