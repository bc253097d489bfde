//go:build integration && linux

package wide

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

var (
	clients   = flag.Int("clients", 32, "in BenchmarkZone, how many clients share the traffic")
	zoneFault = flag.String("zone-fault", "kill", "in BenchmarkZone, `kill` a zone, or pause it, which its callers cannot tell from a cut")
	zoneNodes = flag.Int("zone-nodes", 1<<20, "in BenchmarkZone, the most nodes of the zone that fail")
)

// BenchmarkZone counts the elections of a new cluster under uneven load, and then takes away the zone of the meta leader.
//
//	go test -tags integration ./test/wide -run - -bench Zone -benchtime 1x -nodes 60 -zones 3 -ranges 16000 -procs 2 -memory 512MiB -rate 20000
func BenchmarkZone(b *testing.B) {
	r := newRig(b, *ranges)
	r.reportLeaders("start")
	c := r.startCrowd()
	time.Sleep(*rest)
	before, began := r.elections(), time.Now()
	usual := r.eachUsage()
	time.Sleep(*rest / 2)
	cores := r.eachUsage()
	for i := range cores {
		cores[i] = (cores[i] - usual[i]) / time.Since(began).Seconds()
	}
	r.report("settled-elections", float64(r.elections()-before))
	leader := r.metaLeader()
	r.report("meta-leader-cores", cores[leader])
	r.report("median-cores", slices.Sorted(slices.Values(cores))[len(cores)/2])
	r.reportLeaders("settled")
	calm := c.since(began)
	r.report("calm-p99-ms", calm[len(calm)*99/100].took.Seconds()*1000)

	var failing sync.WaitGroup
	lost := time.Now()
	for n := range min(*zoneNodes, *nodes / *zones) {
		i := (leader + n**zones) % *nodes
		if *zoneFault == "kill" {
			failing.Go(func() { r.cluster.Kill(i) })
		} else {
			r.cluster.Pause(i)
			defer r.cluster.Kill(i)
		}
	}
	time.Sleep(10 * time.Second)
	failing.Wait()
	c.stop()
	calls, normal := c.since(lost), 0.0
	for second := range 20 {
		from := lost.Add(time.Duration(second) * time.Second / 2)
		some := slices.DeleteFunc(slices.Clone(calls), func(c call) bool { return c.due.Before(from) || c.due.Sub(from) >= time.Second/2 })
		p99 := some[len(some)*99/100].took
		if fmt.Fprint(os.Stderr, p99.Milliseconds(), " "); p99 > max(100*time.Millisecond, 2*calm[len(calm)*99/100].took) {
			normal = float64(second+1) / 2
		}
	}
	fmt.Fprintln(os.Stderr, "ms: the p99 of each half second")
	r.report("longest-call-s", calls[len(calls)-1].took.Seconds())
	r.report("normal-after-s", normal)
	r.report("failed", float64(len(slices.DeleteFunc(calls, func(c call) bool { return c.err == nil }))))
}

func (r *rig) elections() (count uint64) {
	for _, n := range r.status().Nodes {
		count += n.Store.GetElections()
	}
	return count
}

func (r *rig) reportLeaders(when string) {
	var led []uint32
	for _, n := range r.status().Nodes {
		led = append(led, n.Store.GetLeaders())
	}
	r.report(when+"-fewest-leaders", float64(slices.Min(led)))
	r.report(when+"-most-leaders", float64(slices.Max(led)))
	r.report(when+"-extra-elections", float64(r.elections())-float64(r.ranges))
}

// metaLeader returns the index of the last node to log that it leads the meta range.
func (r *rig) metaLeader() (leader int) {
	highest := -1
	for i := range *nodes {
		log, err := os.ReadFile(r.cluster.LogFile(i))
		r.must(err)
		for line := range strings.Lines(string(log)) {
			if _, term, _ := strings.Cut(line, "term="); strings.Contains(line, "leading the meta range") {
				if n, _ := strconv.Atoi(strings.Fields(term)[0]); n > highest {
					leader, highest = i, n
				}
			}
		}
	}
	return leader
}

// eachUsage returns each node's processor time in seconds.
func (r *rig) eachUsage() (seconds []float64) {
	for i := range *nodes {
		seconds = append(seconds, r.cpuOf(i).Seconds())
	}
	return seconds
}

// crowd is gets, and a fifth puts, from independent clients at Poisson arrivals. A few ranges are far busier than the rest.
type crowd struct {
	mu      sync.Mutex
	calls   []call
	stopped bool
	running sync.WaitGroup
}

type call struct {
	due  time.Time
	took time.Duration
	err  error
}

func (r *rig) startCrowd() *crowd {
	c, order := &crowd{}, rand.Perm(r.ranges)
	for range *clients {
		db, err := client.Open(client.Options{Endpoints: r.cluster.Endpoints()[:6], Timeout: 10 * time.Second})
		r.must(err)
		r.Cleanup(func() { db.Close() })
		choice := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 20, uint64(r.ranges-1))
		c.running.Go(func() {
			for due := time.Now(); !c.isStopped(); due = due.Add(time.Duration(rand.ExpFloat64() * float64(*clients) / *rate * float64(time.Second))) {
				time.Sleep(time.Until(due))
				key, made := invoice(order[choice.Uint64()], rand.IntN(100)), call{due: due}
				c.running.Go(func() {
					if rand.IntN(5) > 0 {
						_, _, made.err = db.GetMany(r.Context(), [][]byte{key}, client.Current)
					} else {
						_, made.err = db.Put(r.Context(), key, key)
					}
					made.took = time.Since(made.due)
					c.mu.Lock()
					defer c.mu.Unlock()
					c.calls = append(c.calls, made)
				})
			}
		})
	}
	return c
}

func (c *crowd) isStopped() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stopped
}

func (c *crowd) stop() {
	c.mu.Lock()
	c.stopped = true
	c.mu.Unlock()
	c.running.Wait()
}

// since returns the calls that were due after a time and have ended, the slowest last.
func (c *crowd) since(t time.Time) []call {
	c.mu.Lock()
	calls := c.calls
	c.mu.Unlock()
	calls = slices.DeleteFunc(slices.Clone(calls), func(c call) bool { return c.due.Before(t) })
	slices.SortFunc(calls, func(a, b call) int { return int(a.took - b.took) })
	return calls
}
