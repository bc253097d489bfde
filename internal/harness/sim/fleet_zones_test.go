package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// spreadZones puts a round trip of about 2 ms between zones. The clients are spread over the zones of some machines.
func (f *fleet) spreadZones(withClients []*machine) {
	zones := map[string]string{}
	for i, m := range f.machines {
		zones[m.address], zones[fmt.Sprint("load", i)] = m.zone, withClients[i%len(withClients)].zone
	}
	f.network.Weather.Latency = 80 * time.Microsecond
	f.network.Divert = func(from, to string, _ any) (time.Duration, bool) {
		if zones[from] == zones[to] {
			return 0, false
		}
		return 900 * time.Microsecond, false
	}
}

// A transfer has two rounds of replication, and a put one. But only the put waits for a batch.
func TestDistantZonesHurryTransfers(t *testing.T) {
	t.Parallel()
	inFleet(t, 6, 6, 0, func(f *fleet) {
		f.spreadZones(f.machines)
		m := f.offerBilling()
		f.driver.Sleep(200 * time.Millisecond)
		f.countMessages(m, 200*time.Millisecond)
		put, transfer := percentile(m.puts, 50), percentile(m.transfers, 50)
		if transfer > put*14/10 {
			f.fail("scenario", "a transfer takes %v, and a put %v", transfer, put)
		}
		m.stop()
	})
}

func percentile(times []time.Duration, percent int) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)*percent/100].Round(100 * time.Microsecond)
}

// BenchmarkDistantZones times the billing mix at the customer's rate, with three zones and then with two. It counts no CPU.
// Run it with -benchtime 1x -v -fleet-nodes N.
func BenchmarkDistantZones(b *testing.B) {
	for b.Loop() {
		for _, dead := range []bool{false, true} {
			inFleet(b, *fleetNodes, *fleetRanges, 0, func(f *fleet) {
				alive := f.machines
				if lost := f.zone(f.machines[2].zone); dead {
					alive = f.except(lost)
					defer f.onAll(lost, f.powerOff)()
					f.driver.Sleep(10 * time.Second)
				}
				f.spreadZones(alive)
				m := f.offerBilling()
				f.driver.Sleep(200 * time.Millisecond)
				counts := f.countMessages(m, 500*time.Millisecond)
				b.Logf("%d nodes alive: p99 %v; p50 of a put %v, of %d transfers %v; %.2f messages a call, %.2f for replication", len(alive),
					percentile(slices.Concat(m.gets, m.puts, m.transfers), 99), percentile(m.puts, 50), len(m.transfers), percentile(m.transfers, 50), counts["all"], counts["replication"])
				m.stop()
			})
		}
	}
}
