package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	tick     = 500 * time.Millisecond
	copyRate = 128 << 20 // bytes a second
)

// cluster is a model whose leaders carry out orders one step a tick.
type cluster struct {
	t       testing.TB
	rng     *rand.Rand
	planner *Planner
	now     time.Duration
	nodes   []Node           // node i has id i+1
	ranges  []*pb.RangeState // range i has id i+1
	work    map[uint64]*work

	// With sendRate, the copies that a node sends share that many bytes a second, and those that it receives share receiveRate.
	sendRate, receiveRate int

	lossPercent       int             // of orders
	unreachable       map[uint32]bool // nodes that report, but that no copy reaches
	copies, handovers int
	planning          time.Duration // real time spent in Plan
}

type work struct {
	*pb.Order
	leader uint32
	copied time.Duration // when the learner has its copy
}

// newCluster lays out ranges on nodes that take the zones in turn.
func newCluster(t testing.TB, nodes int, zones []string, ranges int) *cluster {
	c := &cluster{t: t, rng: rand.New(rand.NewPCG(7, 7)), planner: NewPlanner(), work: map[uint64]*work{}}
	c.addNodes(nodes, zones)
	var registered []*pb.Node
	for _, n := range c.nodes {
		registered = append(registered, n.Node)
	}
	var splits [][]byte
	for i := range ranges - 1 {
		splits = append(splits, fmt.Appendf(nil, "%08d", i))
	}
	meta, user := Initial(registered, splits)
	for _, r := range append([]*pb.Range{meta}, user...) {
		c.ranges = append(c.ranges, &pb.RangeState{Route: &pb.Route{Range: r, Leader: r.Members[0].Node}, Bytes: 1 << 20})
	}
	return c
}

func (c *cluster) addNodes(count int, zones []string) {
	for range count {
		c.nodes = append(c.nodes, Node{Node: &pb.Node{Id: uint32(len(c.nodes) + 1), Zone: zones[len(c.nodes)%len(zones)]}, Live: true})
	}
}

func (c *cluster) node(id uint32) *Node { return &c.nodes[id-1] }

// edit replaces a range's state with a copy to change.
func (c *cluster) edit(i int) *pb.RangeState {
	c.ranges[i] = c.ranges[i].CloneVT()
	return c.ranges[i]
}

// split halves random user ranges. A child inherits the members, learners and all.
func (c *cluster) split(count int) {
	for range count {
		parent := c.edit(1 + c.rng.IntN(len(c.ranges)-1))
		parent.Route.Range.Generation++
		child := parent.CloneVT()
		child.Route.Range.Id = uint64(len(c.ranges) + 1)
		c.ranges = append(c.ranges, child)
	}
}

// kill silences nodes past the grace period, and elects new leaders.
func (c *cluster) kill(victim func(Node) bool) {
	for i, n := range c.nodes {
		if victim(n) {
			c.nodes[i].Live, c.nodes[i].Dead = false, true
		}
	}
	for i, r := range c.ranges {
		if !c.node(r.Route.Leader).Live {
			c.elect(c.edit(i).Route)
		}
	}
}

func (c *cluster) elect(route *pb.Route) {
	members := route.Range.Members
	for _, i := range c.rng.Perm(len(members)) {
		if m := members[i]; !m.Learner && m.Node != route.Leader && c.node(m.Node).Live {
			route.Leader = m.Node
			return
		}
	}
}

// step plans once and lets a tick pass. It reports whether anything is under way.
func (c *cluster) step() bool {
	c.now += tick
	start := time.Now()
	orders := c.planner.Plan(c.now, c.nodes, c.ranges)
	c.planning += time.Since(start)
	for _, n := range c.nodes {
		for _, o := range orders[n.Id] {
			route := c.ranges[o.Range-1].Route
			if route.Leader != n.Id || route.Range.Generation != o.Generation {
				c.t.Fatalf("node %d got %v for %v", n.Id, o, route)
			}
			if c.rng.IntN(100) < c.lossPercent {
				continue
			}
			w := &work{Order: o, leader: n.Id}
			if old := c.work[o.Range]; old != nil && old.Add == o.Add {
				w.copied = old.copied
			}
			c.work[o.Range] = w
		}
	}
	if c.sendRate > 0 {
		c.shareBandwidth()
	}
	for _, id := range slices.Sorted(maps.Keys(c.work)) {
		if !c.advance(c.edit(int(id-1)), c.work[id]) {
			delete(c.work, id)
		}
	}
	return len(orders) > 0 || len(c.work) > 0
}

// shareBandwidth moves the end of each copy by what its share of this tick differs from copyRate.
func (c *cluster) shareBandwidth() {
	sending, receiving := map[uint32]int{}, map[uint32]int{}
	copies := slices.DeleteFunc(slices.Collect(maps.Values(c.work)), func(w *work) bool { return w.copied <= c.now-tick })
	for _, w := range copies {
		sending[w.leader]++
		receiving[w.Add]++
	}
	for _, w := range copies {
		w.copied += tick - tick*time.Duration(min(c.sendRate/sending[w.leader], c.receiveRate/receiving[w.Add]))/copyRate
	}
}

// advance takes an order's next step, and reports whether there may be more.
func (c *cluster) advance(r *pb.RangeState, w *work) bool {
	desc := r.Route.Range
	switch added := desc.Member(w.Add); {
	case r.Route.Leader != w.leader:
		return false
	case w.Add != 0 && added == nil:
		desc.Generation++
		desc.Members = append(desc.Members, &pb.Member{Node: w.Add, Since: desc.Generation, Learner: true})
		w.copied = c.now + time.Duration(r.Bytes)*time.Second/copyRate
		c.copies++
		return true
	case added != nil && added.Learner:
		if c.now < w.copied || c.unreachable[w.Add] {
			return true
		}
		transferee := slices.IndexFunc(desc.Members, func(m *pb.Member) bool { return !m.Learner && m.Node != w.leader && c.node(m.Node).Live })
		if w.Remove == w.leader {
			if transferee < 0 {
				return true
			}
			r.Route.Leader = desc.Members[transferee].Node
			c.handovers++
			return false
		}
		desc.Generation++
		added.Learner = false
		if leaver := desc.Member(w.Remove); leaver != nil {
			leaver.Learner = true // by a swap
		}
		return true
	case w.Remove != w.leader && desc.Member(w.Remove) != nil:
		before := c.liveVoters(desc)
		desc.Generation++
		desc.Members = slices.DeleteFunc(desc.Members, func(m *pb.Member) bool { return m.Node == w.Remove })
		if after := c.liveVoters(desc); after < min(before, 3) {
			c.t.Fatalf("%v left %d live voters", w.Order, after)
		}
		return true
	case w.Leader != 0 && w.Leader != w.leader:
		if m := desc.Member(w.Leader); m == nil || m.Learner {
			c.t.Fatalf("%v hands over to a non-voter of %v", w.Order, desc)
		}
		r.Route.Leader = w.Leader
		c.handovers++
	case w.Remove == w.leader:
		c.elect(r.Route)
	}
	return false
}

func (c *cluster) liveVoters(desc *pb.Range) (count int) {
	for _, m := range desc.Members {
		if !m.Learner && c.node(m.Node).Live {
			count++
		}
	}
	return count
}

// settle runs until the planner has been quiet for longer than any of its waits.
func (c *cluster) settle(limit time.Duration) {
	c.t.Helper()
	start, copies, handovers := c.now, c.copies, c.handovers
	busy := c.now
	for c.now < busy+2*restAfterTrouble {
		if c.step() {
			busy = c.now
		}
		if busy > start+limit {
			c.t.Fatalf("still moving after %v and %d copies: %v", limit, c.copies-copies, c.survey())
		}
	}
	c.t.Logf("settled in %v with %d copies and %d handovers: %v", busy-start, c.copies-copies, c.handovers-handovers, c.survey())
}

// survey is the state of the nodes that should be in use, worked out without the planner.
type survey struct {
	worst          [measures]float64 // the largest departure from the mean, as a fraction; for a load, upwards
	short          [measures]float64 // the same, downwards
	neighbours     int               // the most, counting user ranges
	meanNeighbours float64
}

func (s survey) String() string {
	return fmt.Sprintf("worst %.2f, neighbours %.1f mean %d most", s.worst, s.meanNeighbours, s.neighbours)
}

func (c *cluster) survey() (s survey) {
	has := make([]amounts, len(c.nodes)+1)
	links := map[[2]uint32]bool{}
	for _, r := range c.ranges {
		has[r.Route.Leader].add(&amounts{leaders: 1, leaderLoad: float64(r.Load)}, 1)
		for _, m := range r.Route.Range.Members {
			has[m.Node].add(&amounts{replicas: 1, replicaBytes: float64(r.Bytes), replicaLoad: float64(r.Load)}, 1)
			for _, other := range r.Route.Range.Members {
				if other != m && r.Route.Range.Id != pb.MetaRange {
					links[[2]uint32{m.Node, other.Node}] = true
				}
			}
		}
	}
	neighbours := map[uint32]int{}
	for pair := range links {
		neighbours[pair[0]]++
		s.neighbours = max(s.neighbours, neighbours[pair[0]])
	}
	s.meanNeighbours = float64(len(links)) / float64(max(1, len(neighbours)))
	inUse := slices.DeleteFunc(slices.Clone(c.nodes), func(n Node) bool { return !n.Live || n.State != pb.Node_ACTIVE })
	var mean amounts
	for _, n := range inUse {
		mean.add(&has[n.Id], 1/float64(len(inUse)))
	}
	for _, n := range inUse {
		for m := range measures {
			if mean[m] > 0 {
				departure := has[n.Id][m]/mean[m] - 1
				s.short[m] = max(s.short[m], -departure)
				if !m.isLoad() {
					departure = math.Abs(departure)
				}
				s.worst[m] = max(s.worst[m], departure)
			}
		}
	}
	return s
}

// wantEven checks the promise of 15%.
func (c *cluster) wantEven(of ...measure) {
	c.t.Helper()
	s := c.survey()
	for _, m := range of {
		if s.worst[m] > 0.15 {
			c.t.Errorf("measure %d is uneven: %v", m, s)
		}
	}
}

func (c *cluster) wantNeighbours(most int) {
	c.t.Helper()
	if s := c.survey(); s.neighbours > most {
		c.t.Errorf("want at most %d neighbours: %v", most, s)
	}
}

// wantWhole checks that every range has just its voters, on good nodes, in so many zones.
func (c *cluster) wantWhole(metaVoters, zones int) {
	c.t.Helper()
	for _, r := range c.ranges {
		desc, want := r.Route.Range, 3
		if desc.Id == pb.MetaRange {
			want = metaVoters
		}
		in := map[string]bool{}
		for _, m := range desc.Members {
			n := c.node(m.Node)
			in[n.Zone] = true
			if n.State > pb.Node_DRAINING {
				c.t.Fatalf("%v is still on %v", desc, n)
			}
		}
		if len(desc.Members) != want || c.liveVoters(desc) != want || len(in) < zones || c.node(r.Route.Leader).State != pb.Node_ACTIVE {
			c.t.Fatalf("want %d live voters in %d zones under an active leader: %v", want, zones, r.Route)
		}
	}
}
