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
func TestGatheredWritesShareTheirRounds(t *testing.T) { gatherWrites(t, 1600, true, 3.5) }

// A batch has three beats, and half a round is allowed beside each one's.
func TestGatheredWritesAreAsQuickBesideReads(t *testing.T) { gatherWrites(t, 8000, false, 4.5) }

// gatherWrites offers each node so many calls a second, and allows so many rounds for a batch.
func gatherWrites(t *testing.T, rate float64, onlyPuts bool, rounds float64) {
	t.Parallel()
	const batches = 50
	inFleet(t, 15, 4, 0, func(f *fleet) {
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
		fewest, median := slices.Min(slices.Collect(maps.Values(offers))), traffic.puts[len(traffic.puts)/2]
		if f.Log(offers, median); float64(fewest) > rounds*batches || median > 5*sched.BeatEvery {
			f.fail("scenario", "in %d batches every node made at least %d rounds, and the median put took %v", batches, fewest, median)
		}
		traffic.stop()
	})
}
