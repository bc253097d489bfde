//go:build integration && long

package limits

import (
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
)

var (
	swampNodes   = flag.Int("swamp-nodes", 36, "the nodes of the tests of swamped networks")
	swampClients = flag.Int("swamp-clients", 200, "their clients")
	swampCalls   = flag.Float64("swamp-calls", 1500, "the calls a second of them all")
	swampLimited = flag.Int("swamp-limited", 6, "how many nodes have little room for packets")
	swampPackets = flag.Float64("swamp-packets", 2500, "the packets a second that each of those has room for")
	swampLasts   = flag.Int("swamp-lasts", 50, "for how many seconds the load goes on after the first fault")
)

// shape is a swamp's size. rate is the calls a second of all its clients, and packets is the room at each of its limited nodes.
type shape struct {
	nodes, limited, clients, keysEach int
	rate, packets                     float64
}

// swamp is a cluster behind packetQueues, under a crowd of clients whose calls do not wait for each other.
// A fifth of the calls add to the counters of one range or two, and the rest read one.
type swamp struct {
	*rig
	network  *packetQueues
	crowd    []*client.Client
	counters []struct{ begun, acknowledged atomic.Int64 }
	shape
	// slow has the seconds in which over one call in a hundred took over promptWithin.
	slow     []int
	failures int
	// hotShare is the percentage of the calls that go to the counter hot.
	hotShare atomic.Int64
	hot      int

	mu sync.Mutex
	// These are of the calls that have ended in this second.
	took    latency.Histogram
	failed  int
	failure error
}

const (
	rangesPerSwampNode = 50
	promptWithin       = time.Second
	// The flags' load takes about nine tenths of the limited nodes' room before any fault. The light one takes two thirds.
	lightClients, lightCalls = 60, 800
)

var errStaysSwamped = errors.New("the cluster did not recover under its load")

var counterKey = numbered("counter/")

func newSwamp(t *testing.T) *swamp { return newSwampOf(t, *swampNodes, *swampClients, *swampCalls) }

func newLightSwamp(t *testing.T) *swamp { return newSwampOf(t, *swampNodes, lightClients, lightCalls) }

func newSwampOf(t *testing.T, nodes, clients int, rate float64) *swamp {
	return shape{nodes: nodes, limited: *swampLimited, clients: clients, keysEach: 1, rate: rate, packets: *swampPackets}.start(t)
}

func (size shape) start(t *testing.T) *swamp {
	s, nodes, keys := &swamp{network: newPacketQueues(t, size.limited), shape: size}, size.nodes, rangesPerSwampNode*size.nodes*size.keysEach
	s.counters = slices.Grow(s.counters, keys)[:keys]
	options := devcluster.Options{Nodes: nodes, Zones: 3, Host: hostOf, Wrap: func(int) []string { return []string{"env", "GOMAXPROCS=1"} }}
	devtest.Secure(t, &options)
	for i := s.keysEach; i < keys; i += s.keysEach {
		options.SplitKeys = append(options.SplitKeys, []byte(counterKey(i)))
	}
	s.rig = &rig{TB: t, Cluster: devtest.Start(t, options)}
	t.Cleanup(func() {
		for i := range nodes {
			s.Kill(i)
		}
	})
	for range s.clients {
		c, err := client.Open(client.Options{Endpoints: s.Endpoints(), TLS: options.Admin.TLS, Token: options.Admin.Token, Timeout: 5 * time.Second})
		s.must(err)
		t.Cleanup(func() { _ = c.Close() })
		s.crowd = append(s.crowd, c)
	}
	return s
}

func (s *swamp) call(c *client.Client) {
	i := rand.IntN(len(s.counters))
	if rand.Int64N(100) < s.hotShare.Load() {
		i = s.hot
	}
	key, counter := []byte(counterKey(i)), &s.counters[i]
	began, least := time.Now(), counter.acknowledged.Load()
	var err error
	if kind := rand.IntN(20); kind == 0 {
		err = s.add(c, i, (i+1+rand.IntN(len(s.counters)-1))%len(s.counters))
	} else if kind < 4 || least == 0 {
		err = s.add(c, i)
	} else {
		var v client.Version
		v, err = c.Get(s.Context(), key)
		if n, _ := strconv.ParseInt(string(v.Value), 10, 64); err == nil && (n < least || n > counter.begun.Load()) {
			s.Errorf("%s is %q, after %d to %d adds", key, v.Value, least, counter.begun.Load())
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.took.Record(time.Since(began)); err != nil {
		s.failed, s.failure = s.failed+1, err
	}
}

func (s *swamp) add(c *client.Client, counters ...int) error {
	var txn client.Txn
	for _, i := range counters {
		s.counters[i].begun.Add(1)
		txn.Then = append(txn.Then, client.Add([]byte(counterKey(i)), 1))
	}
	if _, err := c.Txn(s.Context(), txn); err != nil {
		return err
	}
	for _, i := range counters {
		s.counters[i].acknowledged.Add(1)
	}
	return nil
}

// offer starts the clients by degrees, and makes calls until the returned function is called.
func (s *swamp) offer() (stop func()) {
	const rampSeconds = 12
	var calls sync.WaitGroup
	var stopped atomic.Bool
	calls.Go(func() {
		for began, due := time.Now(), 0.0; !stopped.Load(); {
			share := min(1, (due+1)/rampSeconds)
			due += rand.ExpFloat64() / (share * s.rate)
			time.Sleep(time.Duration(due*float64(time.Second)) - time.Since(began))
			calls.Go(func() { s.call(s.crowd[int(rand.Float64()*share*float64(len(s.crowd)))]) })
		}
	})
	return func() {
		stopped.Store(true)
		calls.Wait()
	}
}

// run warms the clients up, limits the packets, and makes each fault in its second. All must be well before the load ends.
func (s *swamp) run(faults map[int]func()) error {
	const warmUp, limitedFrom, calmAtEnd = -20, -4, 5
	defer s.offer()()
	s.Logf("Packets are those of the node that was offered most: %s.", packetKindNames)
	ticks := time.NewTicker(time.Second)
	defer ticks.Stop()
	wellFrom := 0
	for second := warmUp; second < *swampLasts; second++ {
		if second == limitedFrom {
			s.network.change(func(_ int, q *packetQueue) { q.rate = s.packets })
		}
		if fault := faults[second]; fault != nil {
			fault()
		}
		<-ticks.C
		if failed, swamped := s.report(second); second >= 0 && failed+swamped > 0 {
			s.failures, wellFrom = s.failures+failed, second+1
		} else if failed > 0 {
			return errors.New("calls failed before any fault, as they do if the machine has too little CPU for this test")
		}
	}
	if s.Logf("%d calls failed, and all was well from second %d", s.failures, wellFrom); wellFrom > *swampLasts-calmAtEnd {
		return errStaysSwamped
	}
	return nil
}

// report logs a second, and returns how many calls failed in it, and how many nodes have a queue that would cost them their leases.
func (s *swamp) report(second int) (failed, swamped int) {
	var busiest packetCounts
	var longest time.Duration
	all := 0
	s.network.change(func(_ int, q *packetQueue) {
		wait := time.Until(q.drained)
		if longest = max(longest, wait); wait > 200*time.Millisecond {
			swamped++
		}
		if all += q.counts.total(); q.counts.total() > busiest.total() {
			busiest = q.counts
		}
		q.counts = packetCounts{}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Logf("%3d s: %5d calls, %4d failed, p50 %4.0f, p99 %4.0f ms; %2d swamped, queue %5d ms; packets: mean %5d, clients %4d, nodes %4d",
		second, s.took.Count(), s.failed, s.took.Millis(50), s.took.Millis(99), swamped, longest.Milliseconds(), all/s.limited, busiest.clients, busiest.nodes)
	if second >= 0 && s.took.Millis(99) > float64(promptWithin.Milliseconds()) {
		s.slow = append(s.slow, second)
	}
	if s.failed > 0 && second%5 == 0 {
		s.Logf("       such as: %v", s.failure)
	}
	failed, s.failed, s.took = s.failed, 0, latency.Histogram{}
	return failed, swamped
}

// squeeze makes each packet of two nodes take ten times its room, for five seconds. That leaves a queue of about ten seconds.
func (s *swamp) squeeze() error {
	scale := func(by float64) func() {
		return func() {
			s.network.change(func(i int, q *packetQueue) {
				if i == 3 || i == 4 {
					q.rate *= by
				}
			})
		}
	}
	return s.run(map[int]func(){0: scale(0.1), 5: scale(10)})
}

func (s *swamp) thirdZone() (hosts []string) {
	for i := 2; i < s.nodes; i += 3 {
		hosts = append(hosts, hostOf(i))
	}
	return hosts
}

// overlapFaults restarts two nodes of different zones while the third zone is cut off, so some ranges have no majority until the cut heals.
func (s *swamp) overlapFaults(t *testing.T) error {
	return s.run(map[int]func(){
		0:  func() { s.Kill(3); s.Kill(4) },
		3:  func() { cutOff(t, s.thirdZone()) },
		6:  func() { s.must(s.Restart(3)); s.must(s.Restart(4)) },
		15: func() { mendCut(t) },
	})
}

func TestSwampedNodesRecoverFromASqueeze(t *testing.T) {
	if inOwnNetwork(t) {
		s := newSwamp(t)
		s.must(s.squeeze())
	}
}

func TestSwampedNodesRecoverFromOverlappingFaults(t *testing.T) {
	if inOwnNetwork(t) {
		s := newSwamp(t)
		s.must(s.overlapFaults(t))
	}
}

func TestSwampedNodesUnderALightLoadRecoverFromASqueeze(t *testing.T) {
	if inOwnNetwork(t) {
		s := newLightSwamp(t)
		s.must(s.squeeze())
	}
}

func TestSwampedNodesUnderALightLoadRecoverFromOverlappingFaults(t *testing.T) {
	if inOwnNetwork(t) {
		s := newLightSwamp(t)
		s.must(s.overlapFaults(t))
	}
}

// For fifteen seconds, a key that a limited node leads gets two thirds of the calls.
func TestSwampedNodesRecoverFromAHotKey(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	s := newSwamp(t)
	heat := func() {
		s.Client = s.crowd[0]
		s.hot = slices.IndexFunc(s.ranges(), func(r client.Range) bool { return r.Leader == 4 })
		s.hotShare.Store(67)
	}
	s.must(s.run(map[int]func(){0: heat, 15: func() { s.hotShare.Store(0) }}))
}

// A zone is cut off for twelve seconds, and nothing else goes wrong. Two of the nodes that are left have room for only
// three fifths of the packets that they would use.
func loseAZone(t *testing.T, keysEach int) {
	if !inOwnNetwork(t) {
		return
	}
	const cut, mended, settles = 3, 15, 3
	s := shape{nodes: 6, limited: 2, clients: 400, keysEach: keysEach, rate: 9000, packets: 12_000}.start(t)
	s.must(s.run(map[int]func(){cut: func() { cutOff(t, s.thirdZone()) }, mended: func() { mendCut(t) }}))
	slow := slices.DeleteFunc(s.slow, func(second int) bool {
		return second >= cut && second < cut+settles || second >= mended && second < mended+settles
	})
	if s.failures > 0 || len(slow) > 0 {
		t.Errorf("%d calls failed, and calls were slow in the seconds %v", s.failures, slow)
	}
}

func TestSwampedNodesRecoverFromALostZone(t *testing.T) { loseAZone(t, 50) }

func TestSwampedNodesRecoverFromALostZoneWithHotKeys(t *testing.T) { loseAZone(t, 1) }
