package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// RepairAfter is the cluster's setting of that name. The longer faults outlast it, so replicas move.
const RepairAfter = 3 * time.Second

// Nemesis makes faults. Those of processes and disks come one after another, and so do those of
// the network, but the two overlap.
type Nemesis struct {
	cluster *Cluster
	clock   func() time.Duration
	lanes   [2]*lane
	// copied holds the data folders that have an older copy.
	copied map[string]bool
	// These start from the seed, so that short runs do not all meet the same faults.
	rounds, trials int
	// lasting holds the faults that go on after their lane has moved on.
	lasting sync.WaitGroup

	mu   sync.Mutex
	made []record.Fault
}

// fault is a kind of fault, and how many nodes it strikes. make returns once it has been undone.
type fault struct {
	kind  string
	nodes int
	make  func(l *lane, nodes []int) error
}

// lane deals faults from a shuffled deck, so that even a short run meets many kinds.
type lane struct {
	*Nemesis
	rand       *rand.Rand
	kinds      []fault
	deck       []fault
	longestGap time.Duration
}

// NewNemesis returns a nemesis whose choices follow from seed.
func NewNemesis(c *Cluster, seed uint64, clock func() time.Duration) *Nemesis {
	n := &Nemesis{cluster: c, clock: clock, copied: map[string]bool{}, rounds: int(seed % uint64(len(diskFaults))), trials: int(seed % 1000)}
	n.lanes[0] = &lane{Nemesis: n, rand: rand.New(rand.NewPCG(seed, 1<<32)), longestGap: 6 * time.Second, kinds: []fault{
		{"kill", 1, (*lane).kill},
		{"kill and restart at once", 1, (*lane).bounce},
		{"kill two", 2, (*lane).kill},
		{"kill all", len(c.Endpoints()), (*lane).bounce},
		{"swap addresses", 2, (*lane).swap},
		{"terminate", 1, (*lane).terminate},
		{"rolling restart", len(c.Endpoints()), (*lane).roll},
		{"kill while it stops", 1, (*lane).killMidStop},
		{"kill while it starts", 1, (*lane).crashLoop},
		{"start a second process on a folder", 1, (*lane).startTwice},
		{"throttle", 1, (*lane).throttle},
		{"pause", 1, (*lane).pause},
		{"pause two", 2, (*lane).pause},
		{"drain", 1, (*lane).drain},
	}}
	if len(c.Endpoints()) > 3 { // or its replicas would have nowhere to go
		n.lanes[0].kinds = append(n.lanes[0].kinds, fault{"decommission, and join afresh", 1, (*lane).decommission})
	}
	if c.volumes != nil {
		n.lanes[0].kinds = append(n.lanes[0].kinds, powerFaults(len(c.volumes))...)
	}
	n.lanes[1] = &lane{Nemesis: n, rand: rand.New(rand.NewPCG(seed, 2<<32)), longestGap: 8 * time.Second, kinds: []fault{
		{"cut off from nodes", 1, cut(func(f Flow, in side) bool { return f.Dialler != Clients && in(f.From) != in(f.To) })},
		{"cut off with some clients", 1, (*lane).strand},
		{"partition with some clients", 2, (*lane).strand},
		{"cut off from all", 1, cut(func(f Flow, in side) bool { return in(f.From) != in(f.To) })},
		{"partition", 2, cut(func(f Flow, in side) bool { return f.Dialler != Clients && in(f.From) != in(f.To) })},
		{"cut one link", 2, cut(func(f Flow, in side) bool { return in(f.From) && in(f.To) })},
		{"one way: cannot send", 1, cut(func(f Flow, in side) bool { return f.Dialler != Clients && in(f.From) })},
		{"one way: cannot hear", 1, cut(func(f Flow, in side) bool { return f.Dialler != Clients && in(f.To) })},
		{"one way: cannot call", 1, cut(func(f Flow, in side) bool { return in(f.Dialler) })},
		{"one way: cannot be called", 1, cut(func(f Flow, in side) bool {
			return f.Dialler != Clients && !in(f.Dialler) && in(f.From) != in(f.To)
		})},
		{"answers to clients lost", 2, cut(func(f Flow, in side) bool { return f.To == Clients && in(f.From) })},
		{"flapping", 1, (*lane).flap},
		{"slow links", 1, (*lane).slow},
		{"requests replayed, or delivered minutes late", 2, (*lane).replay},
		{"requests replayed, or delivered minutes late", 3, (*lane).replay},
		{"open connections stalled", 1, (*lane).delay},
		{"reset connections", 0, func(l *lane, _ []int) error { l.cluster.network.reset(); return nil }},
	}}
	return n
}

// Round makes faults until ctx ends, undoes them, and returns them. One of them is a disk fault, so
// the cluster must have Recovered before the next round.
func (n *Nemesis) Round(ctx context.Context) ([]record.Fault, error) {
	n.made = nil
	disk := diskFaults[n.rounds%len(diskFaults)]
	n.rounds++
	processes := n.lanes[0]
	processes.deck = slices.Insert(processes.deck, min(processes.rand.IntN(2), len(processes.deck)), disk)
	defer n.cluster.keepAttending()()
	defer n.lasting.Wait()
	lanes, ctx := errgroup.WithContext(ctx)
	for _, l := range n.lanes {
		lanes.Go(func() error { return l.run(ctx) })
	}
	err := lanes.Wait()
	processes.deck = slices.DeleteFunc(processes.deck, func(f fault) bool { return f.kind == disk.kind })
	return n.made, err
}

func (l *lane) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(l.upTo(l.longestGap)):
		}
		if len(l.deck) == 0 {
			l.deck = slices.Clone(l.kinds)
			l.rand.Shuffle(len(l.deck), func(i, j int) { l.deck[i], l.deck[j] = l.deck[j], l.deck[i] })
		}
		f := l.deck[0]
		l.deck = l.deck[1:]
		made := record.Fault{Kind: f.kind, Nodes: l.rand.Perm(len(l.cluster.Endpoints()))[:f.nodes]}
		made.Call = l.clock()
		err := f.make(l, made.Nodes)
		made.Return = l.clock()
		l.mu.Lock()
		l.made = append(l.made, made)
		l.mu.Unlock()
		if err != nil {
			return fmt.Errorf("%s %v: %w", f.kind, made.Nodes, err)
		}
	}
}

func (l *lane) upTo(d time.Duration) time.Duration { return time.Duration(l.rand.Int64N(int64(d))) }

// linger lets a fault last: mostly for about as long as a failover, and sometimes until repair begins.
func (l *lane) linger() {
	if l.rand.IntN(5) == 0 {
		time.Sleep(RepairAfter)
	}
	time.Sleep(200*time.Millisecond + l.upTo(2*time.Second))
}

// together does something to each node at once.
func together(nodes []int, do func(int) error) error {
	var all errgroup.Group
	for _, i := range nodes {
		all.Go(func() error { return do(i) })
	}
	return all.Wait()
}

// Crash kills nodes at the same instant: none outlives another long enough to notice.
func (c *Cluster) Crash(nodes ...int) {
	for _, i := range nodes {
		c.Pause(i)
	}
	for _, i := range nodes {
		c.Kill(i)
	}
}

// Revive restarts nodes.
func (c *Cluster) Revive(nodes ...int) error { return together(nodes, c.Restart) }

func (l *lane) bounce(nodes []int) error {
	l.cluster.Crash(nodes...)
	return l.cluster.Revive(nodes...)
}

func (l *lane) kill(nodes []int) error {
	l.cluster.Crash(nodes...)
	err := l.copyDisk(nodes[0])
	if l.rand.IntN(2) == 0 {
		err = errors.Join(err, devcluster.Reboot(l.cluster.DataDir(nodes[0])))
	}
	l.linger()
	return errors.Join(err, l.cluster.Revive(nodes...))
}

func (l *lane) terminate(nodes []int) error {
	l.cluster.Terminate(nodes[0])
	return l.cluster.Revive(nodes...)
}

func (l *lane) pause(nodes []int) error {
	for _, i := range nodes {
		l.cluster.Pause(i)
		defer l.cluster.Resume(i)
	}
	l.linger()
	return nil
}

// side reports whether a fault has struck a party.
type side func(int) bool

// cut returns a fault that holds up some flows.
func cut(held func(Flow, side) bool) func(*lane, []int) error {
	return func(l *lane, nodes []int) error {
		defer l.cluster.network.hold(func(f Flow) bool { return held(f, func(i int) bool { return slices.Contains(nodes, i) }) })()
		l.linger()
		if l.rand.IntN(4) == 0 {
			l.cluster.network.reset() // so that what was held up is lost
		}
		return nil
	}
}

// strand cuts nodes off with about half of the clients that are connected to them. Those go on
// asking leaders that the others have seen replaced.
func (l *lane) strand(nodes []int) error {
	began := time.Now()
	return cut(func(f Flow, in side) bool {
		spared := f.Dialler == Clients && f.Opened.Before(began) && f.Opened.UnixMicro()%2 == 0
		return !spared && in(f.From) != in(f.To)
	})(l, nodes)
}

func (l *lane) slow(nodes []int) error {
	longest := time.Millisecond + l.upTo(400*time.Millisecond)
	l.cluster.network.slow(func(f Flow) time.Duration {
		if f.From == nodes[0] || f.To == nodes[0] {
			return rand.N(longest)
		}
		return 0
	})
	l.linger()
	l.cluster.network.slow(nil)
	return nil
}
