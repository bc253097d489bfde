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
func TestGatheredWritesShareTheirRounds(t *testing.T) {
	const batches = 50
	inFleet(t, 15, 4, 0, func(f *fleet) {
		f.network.Weather.Latency = 100 * time.Microsecond
		traffic := f.offer(2, 1000, even)
		f.driver.Sleep(2 * time.Second)
		traffic.rate, traffic.onlyPuts = 1600*float64(f.nodes), true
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
		fewest, median := slices.Min(slices.Collect(maps.Values(offers))), traffic.puts[len(traffic.puts)/2]
		if f.Log(offers, median); fewest > 7*batches/2 || median > 5*sched.BeatEvery {
			f.fail("scenario", "in %d batches every node made at least %d rounds, and the median put took %v", batches, fewest, median)
		}
		traffic.stop()
	})
}
