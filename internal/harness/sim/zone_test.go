//go:build integration

package sim

import (
	"flag"
	"slices"
	"testing"
	"time"
)

var fleetClients = flag.Int("fleet-clients", 16, "how many clients share a fleet's traffic when it loses a zone")

// The zone is that of the meta leader, and has two timekeepers.
func TestEveryRangeServesSoonAfterAZoneIsLost(t *testing.T) {
	for name, harm := range map[string]func(f *fleet, zone []*machine, t *traffic){
		"power cut": func(f *fleet, zone []*machine, _ *traffic) { f.onAll(zone, f.powerOff) },
		"cut off": func(f *fleet, zone []*machine, t *traffic) {
			f.separate(addressesOf(zone), append(f.others(zone...), t.addresses...))
		},
		"cut off, but not from the clients": func(f *fleet, zone []*machine, _ *traffic) {
			f.separate(addressesOf(zone), slices.DeleteFunc(f.others(zone...), func(a string) bool { return f.at(a) == nil }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, *fleetNodes, *fleetRanges, 0, func(f *fleet) {
				traffic := f.offer(*fleetClients, *fleetRate*float64(f.nodes), uneven)
				f.driver.Sleep(5 * time.Second)
				zone := f.zone(f.having([]uint32{f.metaRoute().Leader})[0].zone)
				calls, p := traffic.calls, f.countPost()
				traffic.longest = 0
				harm(f, zone, traffic)
				f.driver.Sleep(3 * time.Second)
				calls, probes := traffic.calls-calls, p.byKind["Request_FindLeader"].messages
				traffic.stop() // a call that still waits counts too
				if greetings := p.byKind["Request_Hello"]; greetings != nil && greetings.messages > *fleetClients*len(zone)*4 {
					f.fail("scenario", "%d greetings went to look for %d nodes that their neighbours knew to be gone", greetings.messages, len(zone))
				}
				if f.Logf("of %d calls the longest took %v:%v", calls, traffic.longest, p); traffic.longest > time.Second || probes > calls/2 {
					f.fail("scenario", "%d calls sent %d probes, and the longest took %v", calls, probes, traffic.longest)
				}
			})
		})
	}
}

func addressesOf(machines []*machine) (addresses []string) {
	for _, m := range machines {
		addresses = append(addresses, m.address)
	}
	return addresses
}
