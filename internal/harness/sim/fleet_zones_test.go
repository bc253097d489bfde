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

// BenchmarkDistantZones times the billing mix at the customer's rate, with three zones and then with two. It counts no CPU.
// Run it with -benchtime 1x -v -fleet-nodes N.
func BenchmarkDistantZones(b *testing.B) {
	at := func(times []time.Duration, percent int) time.Duration {
		return slices.Sorted(slices.Values(times))[len(times)*percent/100].Round(100 * time.Microsecond)
	}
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
					at(slices.Concat(m.gets, m.puts, m.transfers), 99), at(m.puts, 50), len(m.transfers), at(m.transfers, 50), counts["all"], counts["replication"])
				m.stop()
			})
		}
	}
}
