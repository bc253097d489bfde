package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/pb"
)

var (
	noZones    = []string{""}
	threeZones = []string{"a", "b", "c"}
)

func eachZoning(t *testing.T, test func(t *testing.T, zones []string)) {
	for _, zones := range [][]string{noZones, threeZones} {
		t.Run(fmt.Sprint(len(zones), "zones"), func(t *testing.T) {
			t.Parallel()
			test(t, zones)
		})
	}
}

func TestGrowToTwelveAndBackToFive(t *testing.T) {
	eachZoning(t, func(t *testing.T, zones []string) {
		c := newCluster(t, 3, zones, 1)
		c.lossPercent = 10
		for i := range 120 {
			c.split(1)
			if i%10 == 9 && len(c.nodes) < 12 {
				c.addNodes(1, zones)
			}
			if i%25 == 24 { // the meta range changes leader with moves in flight
				c.planner = NewPlanner()
			}
			c.step()
		}
		c.settle(time.Minute)
		c.wantWhole(5, len(zones))
		c.wantEven(replicas, leaders)

		for _, n := range c.nodes[5:] {
			n.State = pb.Node_DECOMMISSIONING
		}
		c.settle(time.Minute)
		c.wantWhole(5, len(zones))
		c.wantEven(leaders)
		if len(zones) == 1 { // five nodes in three zones cannot be even
			c.wantEven(replicas)
		}
	})
}

func TestZoneLostAndRegained(t *testing.T) {
	c := newCluster(t, 12, threeZones, 400)
	c.kill(func(n Node) bool { return n.Zone == "a" })
	c.settle(time.Minute)
	c.wantWhole(5, 2)
	c.wantEven(replicas, leaders)

	for i := range c.nodes {
		c.nodes[i].Live, c.nodes[i].Dead = true, false
	}
	c.settle(time.Minute)
	c.wantWhole(5, 3)
	c.wantEven(replicas, leaders)
}

