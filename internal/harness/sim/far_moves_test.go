package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// moveFarAway makes the messages between some nodes and all others take 150 ms each way.
func (c *timed) moveFarAway(far func(*machine) bool) {
	isFar := map[string]bool{}
	for _, m := range c.machines {
		isFar[m.address] = far(m)
	}
	c.network.Divert = func(from, to string, _ any) (delay time.Duration, _ bool) {
		_, fromNode := isFar[from]
		if _, toNode := isFar[to]; fromNode && toNode && (isFar[from] || isFar[to]) {
			delay = 150 * time.Millisecond
		}
		return delay, false
	}
	c.network.Sturdy, c.network.Weather.Latency = true, 10*time.Microsecond // a stream keeps its packets in order
	c.driver.Sleep(3 * time.Second)
}

// decommissionUnderWrites removes one of a range's nodes while it is written.
func decommissionUnderWrites(t *testing.T, leader bool, far func(m, spare *machine) bool) {
	t.Parallel()
	runTimed(t, 4, func(c *timed) {
		key := string(inRange(0, "k"))
		holders := c.replicasOf(key)[:3]
		spare := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return !slices.Contains(holders, m) })]
		leaving := holders[slices.IndexFunc(holders, func(m *machine) bool { return m.id == c.routeOf(key).Leader == leader })]
		c.moveFarAway(func(m *machine) bool { return far(m, spare) })
		defer c.repeat(20, func(db *client.Client, worker, _ int) error {
			c.driver.Sleep(c.world.Between(0, 200*time.Millisecond))
			_, err := db.Put(c.ctx, inRange(0, fmt.Sprint(worker)), nil)
			return err
		})()
		c.must(c.client().SetNodeState(c.ctx, leaving.id, client.Decommissioning))
		c.within(40*time.Second, "the range to move", func() error {
			if voters := c.routeOf(key).Range.Voters(); slices.Contains(voters, leaving.id) {
				return fmt.Errorf("its voters are %v", voters)
			}
			return nil
		})
	})
}

func TestBusyLeaderHandsOverToAFarNode(t *testing.T) {
	decommissionUnderWrites(t, true, func(_, _ *machine) bool { return true })
}

func TestFarLearnerOfABusyRangeBecomesAVoter(t *testing.T) {
	decommissionUnderWrites(t, false, func(m, spare *machine) bool { return m == spare })
}

func TestFarNodesAreNotCalledDown(t *testing.T) {
	t.Parallel()
	runTimed(t, 3, func(c *timed) {
		c.moveFarAway(func(*machine) bool { return true })
		status, err := c.client().Status(c.ctx)
		if c.must(err); len(status.Problems) > 0 {
			c.must(fmt.Errorf("the problems are %v", status.Problems))
		}
	})
}
