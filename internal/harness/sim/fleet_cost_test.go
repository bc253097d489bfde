package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

var fleetRate = flag.Float64("fleet-rate", 100, "how many requests a second a fleet gets for each node")

// post counts messages, by their addresses and by their kinds.
type post struct {
	byAddress, byKind map[string]*volume
}

type volume struct{ messages, bytes int }

func (f *fleet) countPost() *post {
	p := &post{map[string]*volume{}, map[string]*volume{}}
	f.network.Watch = func(from, to string, message any) {
		size := message.(interface{ SizeVT() int }).SizeVT()
		count := func(in map[string]*volume, key string) {
			in[key] = cmp.Or(in[key], &volume{})
			in[key].messages++
			in[key].bytes += size
		}
		count(p.byAddress, from)
		count(p.byAddress, to)
		count(p.byKind, kindOf(message))
	}
	return p
}

func kindOf(message any) string {
	what := message
	switch m := message.(type) {
	case *pb.Packet:
		if m.Round != nil {
			return "round"
		}
	case *pb.Request:
		if what = m.Op; m.GetControl() != nil {
			what = m.GetControl().Op
		}
	case *pb.Response:
		if what = m.Result; m.Error != nil {
			return m.Error.Code.String()
		}
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", what), "*pb.")
}

// String lists the kinds, the commonest first.
func (p *post) String() (list string) {
	for _, kind := range slices.SortedFunc(maps.Keys(p.byKind), func(a, b string) int { return p.byKind[b].messages - p.byKind[a].messages }) {
		list += fmt.Sprintf("\n%9d %8d kB %s", p.byKind[kind].messages, p.byKind[kind].bytes/1000, kind)
	}
	return list
}

// BenchmarkNodeCost reports what each kind of node sends, receives and works in a second of steady traffic. Its work is real
// time, and so depends on the machine. Run it with -benchtime 1x -v -fleet-nodes N -fleet-ranges 80; 1,000 nodes take minutes and 20 GB.
func BenchmarkNodeCost(b *testing.B) {
	const seconds = 20 // which has one full report from each node
	for b.Loop() {
		inFleet(b, *fleetNodes, *fleetRanges, 0, func(f *fleet) {
			t := f.offer(8, *fleetRate*float64(f.nodes), even)
			f.driver.Sleep(6 * time.Second)
			roles := f.roles()
			began, p := time.Now(), f.countPost()
			f.world.Meter = func() time.Duration { return time.Since(began) }
			f.driver.Sleep(seconds * time.Second)
			f.world.Meter, f.network.Watch = nil, nil
			for _, role := range slices.Sorted(maps.Keys(roles)) {
				var messages, kB, ms []float64
				for _, m := range roles[role] {
					v := p.byAddress[m.address]
					messages, kB = append(messages, float64(v.messages)/seconds), append(kB, float64(v.bytes)/1000/seconds)
					ms = append(ms, m.incarnation.process.Busy().Seconds()*1000/seconds)
				}
				b.Logf("%4d %-11s median and most: %s messages, %s kB, %s ms", len(ms), role, medianAndMost(messages), medianAndMost(kB), medianAndMost(ms))
			}
			b.Log(p)
			t.stop()
		})
	}
}

func medianAndMost(figures []float64) string {
	slices.Sort(figures)
	return fmt.Sprintf("%.1f %.1f", figures[len(figures)/2], figures[len(figures)-1])
}

// roles groups the machines by their duties to the whole cluster.
func (f *fleet) roles() map[string][]*machine {
	role := map[*machine]string{}
	f.network.Watch = func(from, to string, message any) {
		if kind := roundOf(message).GetKind(); kind == pb.RoundMessage_ANSWER {
			role[f.at(from)] = "keepers"
		} else if kind == pb.RoundMessage_ASK {
			role[f.at(to)] = cmp.Or(role[f.at(to)], "relays")
		}
	}
	f.driver.Sleep(time.Second)
	f.network.Watch = nil
	role[f.having([]uint32{f.metaRoute().Leader})[0]] = "meta leader"
	roles := map[string][]*machine{}
	for _, m := range f.machines {
		name := cmp.Or(role[m], "others")
		roles[name] = append(roles[name], m)
	}
	return roles
}
