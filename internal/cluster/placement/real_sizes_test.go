package placement

import (
	"fmt"
	"testing"
	"time"
)

const realRange = 500e6

// withRealSizes returns a settled cluster whose ranges are so large that balancing gives a node one at a time.
func withRealSizes(t *testing.T, nodes, replicasEach int) *cluster {
	c := newCluster(t, nodes, threeZones, nodes*replicasEach/userVoters)
	for i := 1; i < len(c.ranges); i++ {
		c.edit(i).Bytes = realRange
	}
	c.settle(time.Hour)
	return c
}

func (c *cluster) replicasOn(id uint32) (count int) {
	for _, r := range c.ranges {
		if r.Route.Range.Member(id) != nil {
			count++
		}
	}
	return count
}

func fillAddedNodes(t *testing.T, replicasEach int) {
	for _, added := range []int{1, 3} {
		t.Run(fmt.Sprint(added), func(t *testing.T) {
			t.Parallel()
			c := withRealSizes(t, 300, replicasEach)
			c.addNodes(added, threeZones)
			began, copies, wanted := c.now, c.copies, replicasEach*85/100
			const oneMove = realRange*time.Second/copyRate + 3*tick
			for _, n := range c.nodes[300:] {
				for c.replicasOn(n.Id) < wanted {
					if c.now-began > time.Duration(wanted)*oneMove*5/4 {
						t.Fatalf("node %d has %d replicas after %v and %d copies", n.Id, c.replicasOn(n.Id), c.now-began, c.copies-copies)
					}
					for range 10 {
						c.step()
					}
				}
			}
			t.Logf("85%% full after %v and %d copies", c.now-began, c.copies-copies)
			c.settle(time.Duration(replicasEach) * oneMove * 2)
			c.wantEven(replicas)
			c.wantNeighbours(stretchedNeighbours)
		})
	}
}

func TestAddedNodesFillAtTheirPace(t *testing.T) { fillAddedNodes(t, 100) }
