package placement

import (
	"testing"
	"time"
)

// Most ranges still have one voter when the balancer first looks at them.
func TestGrowFromOneNode(t *testing.T) {
	for added := 1; added <= 6; added++ {
		c := newCluster(t, 1, noZones, 100)
		c.addNodes(added, noZones)
		c.settle(10 * time.Minute)
		for _, r := range c.ranges[1:] {
			if len(r.Route.Range.Members) != min(1+added, userVoters) {
				t.Fatalf("with %d more nodes: %v", added, r.Route)
			}
		}
	}
}

func TestNoZoneGetsTheMetaRangesMajority(t *testing.T) {
	c := newCluster(t, 3, threeZones, 10)
	c.addNodes(2, threeZones[:1])
	c.settle(time.Minute)
	c.wantWhole(3, 3)
	c.addNodes(1, threeZones[1:2])
	c.settle(time.Minute)
	c.wantWhole(5, 3)
}
