package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/consensus"
	"github.com/ebbkv/ebb/internal/pb"
)

// An old disk meets a replica that was replaced while it was down, and the third has been lost and rebuilt.
// Their first reports fail, so they hear of the loss from other nodes. That must not excuse the third.
func TestOldDiskHearsOfALossFromAPeer(t *testing.T) {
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
		c.eventually("a repair", func() error {
			if r := c.routeOf("a"); r.Range.Member(replaced.id) != nil {
				return fmt.Errorf("%+v", r)
			}
			return nil
		})
		lostID := lost.id
		defer c.wipe(lost)()
		c.eventually("a node to be declared lost", func() error { return c.declareLost(lostID) })
		c.driver.Sleep(8 * time.Second) // for its replicas to be rebuilt
		c.write("a")

		stale := func(member uint64) bool {
			return slices.Contains([]uint32{old.id, replaced.id}, consensus.NodeOf(member))
		}
		c.onRangeMessage(id, func(m *pb.RangeMessage) bool { return stale(m.From) != stale(m.To) })
		apart, until := c.network.Divert, c.world.Now()+unreported
		c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetReport() != nil && stale(uint64(c.at(from).id)) {
				return 0, c.world.Now() < until
			}
			return apart(from, to, message)
		}
		restore()
		start()
		for range 60 {
			c.driver.Sleep(100 * time.Millisecond)
			c.admin.probe(old, "a", 0)
			c.admin.probe(replaced, "a", 0)
		}
		c.network.Divert = nil
	})
}
