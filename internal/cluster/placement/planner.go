// Package placement decides where replicas and leaders go. It does no I/O and reads no clock: the same calls
// give the same orders.
//
// The planner tallies the cluster as it will be once the moves in flight have finished. Each Plan adds moves in
// order of need, as far as each node's pace allows:
//
//  1. repair: ranges that lack voters, have them on nodes that are gone or leaving, or crowd a zone (repair.go);
//  2. balance: moves that lower one measure of unevenness, so that they cannot go round in circles (balance.go).
//
// Both prefer nodes that are neighbours already (neighbours.go). What the planner remembers only saves work:
// a new one finds the half-finished moves of the last as ranges to repair.
package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// restAfterTrouble is how long balancing leaves alone a node that was silent or failed a move.
const restAfterTrouble = 5 * time.Second

// Node is a registered node and its health.
type Node struct {
	*pb.Node
	Live bool
	Dead bool // silent past the grace period
	// A node that is Full gives replicas up, and balancing brings none to one that is Short of room.
	Full, Short bool
	// A Barred node is given no replica, not even for a repair.
	Barred bool
	// An Ailing node keeps its replicas, and leads none.
	Ailing bool
	// A node that is OnDuty has other work, so it leads fewer ranges, and in a large cluster none.
	OnDuty bool
	// StandIn says that the node may vanish together with every other such node, so that no range may have two.
	StandIn bool
}

// Equal reports whether two descriptions of a node are the same to the planner.
func (n Node) Equal(other Node) bool {
	alike := n.Id == other.Id && n.State == other.State && n.Zone == other.Zone
	other.Node = n.Node
	return alike && n == other
}

// node is a Node, and what it will hold once the moves in flight have finished.
type node struct {
	Node
	zone           *zone
	restsUntil     time.Duration
	electsUntil    time.Duration // see noticeElection
	partingsFailed int           // since it last had few enough neighbours

	has, fair amounts
	mending   [measures]mending
	links     []link
	closing   *node    // the neighbour to part from, if there are too many
	shards    []*shard // as the round began; one that has left since has a move in flight
	traffic   traffic
}

// stays reports whether the node should keep its replicas.
func (n *node) stays() bool {
	return !n.Dead && (n.State == pb.Node_ACTIVE || n.State == pb.Node_DRAINING)
}

// secondStandIn reports whether a range would have two stand-ins if the node took leaver's place.
func (n *node) secondStandIn(s *shard, leaver *node) bool {
	return n.StandIn && slices.ContainsFunc(s.voters, func(voter *node) bool { return voter.StandIn && voter != leaver })
}

// leads reports whether the node may be made a leader.
func (n *node) leads() bool { return n.Live && n.stays() && n.State == pb.Node_ACTIVE && !n.Ailing }

// Planner plans for one cluster. It is not safe for concurrent use.
type Planner struct {
	// CopyRate is the cluster's setting, which may be changed between plans.
	CopyRate uint64

	now   time.Duration
	round uint64
	rng   *rand.Rand // seeded with a constant; it samples where trying everything would take too long

	nodes  map[uint32]*node
	shards map[uint64]*shard
	ranges []*shard // in the order of the last round
	total  amounts
	listed []*node // the nodes of this round, by id
	zones  []*zone // of the nodes that stay
	cursor int     // where balancing goes on in listed

	orders map[uint32][]*pb.Order
	toCopy []progressSample // oldest first
}

// NewPlanner returns a planner with no moves in flight.
func NewPlanner() *Planner {
	return &Planner{CopyRate: pb.DefaultCopyRate, rng: newRand(), nodes: map[uint32]*node{}, shards: map[uint64]*shard{}}
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

// Plan returns the orders to send now, by the leader that should get them. An order that has had no effect
// is repeated, so one may be lost. now is monotonic time, and ranges include the meta range.
// A range that has changed must come in a new RangeState: the planner keeps them, and compares their addresses.
func (p *Planner) Plan(now time.Duration, nodes []Node, ranges []*pb.RangeState) map[uint32][]*pb.Order {
	p.now, p.orders = now, map[uint32][]*pb.Order{}
	p.round++
	p.observeNodes(nodes)
	p.observeRanges(ranges)
	p.share()
	p.repair()
	p.balance()
	p.noteProgress()
	return p.orders
}

func (p *Planner) observeNodes(nodes []Node) {
	for _, n := range p.nodes {
		n.Node, n.zone, n.closing = unlisted(n.Id), &zone{}, nil
		n.fair, n.traffic, n.shards = amounts{}, traffic{}, n.shards[:0]
	}
	p.listed = p.listed[:0]
	for _, seen := range nodes {
		n := p.node(seen.Id)
		n.Node = seen
		if !n.Live {
			n.restsUntil = p.now + restAfterTrouble
		}
		p.listed = append(p.listed, n)
	}
	slices.SortFunc(p.listed, func(a, b *node) int { return cmp.Compare(a.Id, b.Id) })
	p.zones = groupByZone(p.listed)
}

// unlisted stands for a node that holds replicas but has not been named to Plan. It counts as silent.
func unlisted(id uint32) Node { return Node{Node: &pb.Node{Id: id}} }

func (p *Planner) node(id uint32) *node {
	n := p.nodes[id]
	if n == nil {
		n = &node{Node: unlisted(id), zone: &zone{}}
		p.nodes[id] = n
	}
	return n
}
