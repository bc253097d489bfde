package placement

import (
	"fmt"
	"testing"
	"time"
)

// upheaval takes a new cluster through losing one node in a hundred and growing by a fifth.
func upheaval(t testing.TB, nodes int, zones []string, ranges int) {
	c := newCluster(t, nodes, zones, ranges)
	for _, change := range []func(){
		func() {},
		func() { c.kill(func(n Node) bool { return n.Id%100 == 7 }) },
		func() { c.addNodes(nodes/5, zones) },
	} {
		change()
		c.settle(20 * time.Minute)
		c.wantWhole(5, len(zones))
		c.wantEven(replicas, leaders)
		c.wantNeighbours(maxNeighbours + 1)
	}
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector, and the planner has no concurrency")
	}
}

func TestLargeClusters(t *testing.T) {
	skipIfShort(t)
	for _, nodes := range []int{300, 1000} {
		eachZoning(t, func(t *testing.T, zones []string) { upheaval(t, nodes, zones, 10*nodes) })
	}
}

// Every range starts on the first three nodes, which must not end up the neighbours of all.
func TestGrowFromOneRange(t *testing.T) {
	skipIfShort(t)
	eachZoning(t, func(t *testing.T, zones []string) {
		c := newCluster(t, 100, zones, 1)
		for len(c.ranges) < 2000 {
			c.split(1 + len(c.ranges)/50)
			c.step()
		}
		c.settle(5 * time.Minute)
		c.wantWhole(5, len(zones))
		c.wantEven(replicas, leaders)
		c.wantNeighbours(maxNeighbours + 1)
	})
}

// BenchmarkUpheaval is TestLargeClusters at full size. Its log has the moves that each step took.
func BenchmarkUpheaval(b *testing.B) {
	for _, nodes := range []int{300, 1000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			for b.Loop() {
				upheaval(b, nodes, threeZones, 80_000)
			}
		})
	}
}

func BenchmarkPlan(b *testing.B) {
	for name, upset := range map[string]func(*cluster){
		"calm":      func(*cluster) {},
		"zone lost": func(c *cluster) { c.kill(func(n Node) bool { return n.Zone == "a" }) },
		"growing":   func(c *cluster) { c.addNodes(200, threeZones) },
	} {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, 1000, threeZones, 80_000)
			c.step()
			upset(c)
			c.planning = 0
			for b.Loop() {
				c.step()
			}
			b.ReportMetric(float64(c.planning.Nanoseconds())/float64(b.N), "ns/op")
		})
	}
}
