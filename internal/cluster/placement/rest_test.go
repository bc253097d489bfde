//go:build integration

package placement

import (
	"fmt"
	"math"
	"testing"
	"time"
)

// zipfian returns each range's true load under scrambled Zipfian keys, of which none takes over 5,000 requests a second.
func (c *cluster) zipfian(perNode float64) []float64 {
	const keys, hotKeys, exponent = 100e6, 100_000, 0.99
	upTo := func(n float64) float64 { return (math.Pow(n, 1-exponent)-1)/(1-exponent) + 0.58 }
	total, loads := perNode*float64(len(c.nodes)), make([]float64, len(c.ranges))
	rest := total
	for rank := range hotKeys {
		load := min(5000, total*math.Pow(float64(rank+1), -exponent)/upTo(keys))
		loads[1+c.rng.IntN(len(loads)-1)] += load
		rest -= load
	}
	for i := 1; i < len(loads); i++ {
		loads[i] += rest / float64(len(loads)-1)
	}
	return loads
}

// serve runs for a time, and returns the moves made. Leaders count Poisson arrivals for 5 s, and report every 20 s.
func (c *cluster) serve(loads []float64, length time.Duration) (moves int) {
	const ticks = int(20 * time.Second / tick)
	before := c.copies + c.handovers
	for range length / tick {
		for i := int(c.now/tick) % ticks; i < len(loads); i += ticks {
			c.edit(i).Load = uint32(max(0, loads[i]+c.rng.NormFloat64()*math.Sqrt(loads[i]/5)))
		}
		c.step()
	}
	return c.copies + c.handovers - before
}

// busiest returns the highest true load that a node leads, over the mean. No placement helps a range that is hotter than
// half of that mean, so it counts for half.
func (c *cluster) busiest(loads []float64) float64 {
	var mean, most float64
	for _, load := range loads {
		mean += load / float64(len(c.nodes))
	}
	led := map[uint32]float64{}
	for i, r := range c.ranges {
		led[r.Route.Leader] += min(loads[i], mean/2)
		most = max(most, led[r.Route.Leader])
	}
	return most / mean
}

// settleUnderLoad returns how many moves were made after the load had been steady for four minutes.
func settleUnderLoad(t testing.TB, nodes int, perNode float64) (late int) {
	c := newCluster(t, nodes, threeZones, 267*nodes)
	for range 2 { // the second time, other keys have become the hot ones
		loads := c.zipfian(perNode)
		before := c.busiest(loads)
		var moves []int
		for range 8 {
			moves = append(moves, c.serve(loads, time.Minute))
		}
		after := c.busiest(loads)
		t.Logf("moves in each minute: %v; the busiest node had %.2f times the mean, and has %.2f: %v", moves, before, after, c.survey())
		late += moves[4] + moves[5] + moves[6] + moves[7]
		if perNode > leastShare[leaderLoad] && after > 1.25 {
			t.Error("the load is still uneven")
		}
		c.wantEven(replicas, leaders)
	}
	return late
}

func TestUnevenLoadIsMendedAndThenNothingMoves(t *testing.T) {
	skipIfShort(t)
	for _, perNode := range []float64{160, 4167, 20_000} {
		t.Run(fmt.Sprint(perNode), func(t *testing.T) {
			t.Parallel()
			if late := settleUnderLoad(t, 30, perNode); late > 0 {
				t.Errorf("%d moves were made after four minutes", late)
			}
		})
	}
}

// BenchmarkRest is that test at full size.
func BenchmarkRest(b *testing.B) {
	for _, perNode := range []float64{160, 4167} {
		b.Run(fmt.Sprint(perNode), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(settleUnderLoad(b, 300, perNode)), "late-moves")
			}
		})
	}
}
