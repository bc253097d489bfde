package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A node that has a beat needs one round before each batch and one after it. Reads would add one at every beat.
//
// One seed's median put takes from 5 to 5.35 beats, as the nodes' beats happen to fall, so it judges the mean of many.
func TestGatheredWritesShareTheirRounds(t *testing.T) {
	t.Parallel()
	const seeds = 32
	var sum time.Duration
	for seed := range uint64(seeds) {
		sum += gatherWrites(t, seed+1, 1600, true, 3.5)
	}
	if mean := sum / seeds; mean > 21*sched.BeatEvery/4 {
		t.Errorf("the median put took %v on average", mean)
	}
}

// A batch has three beats, and half a round is allowed beside each one's.
func TestGatheredWritesAreAsQuickBesideReads(t *testing.T) {
	t.Parallel()
	if median := gatherWrites(t, 1, 8000, false, 4.5); median > 5*sched.BeatEvery {
		t.Errorf("the median put took %v", median)
	}
}

// gatherWrites offers each node so many calls a second, and allows so many rounds for a batch. It returns the time of the median put.
func gatherWrites(t *testing.T, seed uint64, rate float64, onlyPuts bool, rounds float64) (median time.Duration) {
	const batches = 50
	inSeededFleet(t, seed, 15, 4, 0, func(f *fleet) {
		f.network.Weather.Latency = 100 * time.Microsecond
		traffic := f.offer(2, 1000, even)
		f.driver.Sleep(2 * time.Second)
		traffic.rate, traffic.onlyPuts = rate*float64(f.nodes), onlyPuts
		f.driver.Sleep(20 * time.Millisecond)
		offers, keeper := map[string]int{}, f.having(f.epochOn(f.machines[0]).KeeperIDs())[0].address
		f.network.Watch = func(from, to string, message any) {
			if to == keeper && roundOf(message).GetKind() == pb.RoundMessage_OFFER {
				offers[from]++
			}
		}
		traffic.puts = nil
		f.driver.Sleep(batches * 3 * sched.BeatEvery)
		slices.Sort(traffic.puts)
		fewest := slices.Min(slices.Collect(maps.Values(offers)))
		median = traffic.puts[len(traffic.puts)/2]
		if f.Log(offers, median); float64(fewest) > rounds*batches || float64(fewest) < 2.2*batches { // with fewer, the batches have grown longer
			f.fail("scenario", "in %d batches the fewest rounds that a node made were %d", batches, fewest)
		}
		traffic.stop()
	})
	return median
}
