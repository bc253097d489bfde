package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/tier"
)

const realRange = 500e6

// withRealSizes returns a settled cluster whose ranges are so large that balancing gives a node one at a time.
func withRealSizes(t testing.TB, nodes, replicasEach int) *cluster {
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

func TestAddedNodesFillAtTheirPace(t *testing.T) { fillAddedNodes(t, tier.Size(40, 100)) }

// BenchmarkDeadNode reports what follows the death of one of 60 nodes of 450 GB each.
func BenchmarkDeadNode(b *testing.B) {
	for b.Loop() {
		c := withRealSizes(b, 60, 900)
		c.kill(func(n Node) bool { return n.Id == 20 })
		b.ReportMetric(100*c.survey().worst[leaders], "%-more-leaders")
		began := c.now
		for c.replicasOn(20) > 0 {
			for range 10 {
				c.step()
			}
		}
		b.ReportMetric((c.now - began).Minutes(), "minutes")
		c.settle(2 * time.Hour)
		b.ReportMetric(float64(c.copies), "copies")
	}
}
