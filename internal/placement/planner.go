// Package placement decides where replicas and leaders go. It does no I/O and reads no clock: the same calls
// give the same orders.
//
// Each Plan tallies the cluster as it will be once the moves in flight have finished, and then adds moves in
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
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/pb"
)

const (
	// loadMemory is the time constant over which a range's load is averaged, so that a burst moves nothing.
	loadMemory = 30 * time.Second
	// restAfterTrouble is how long balancing leaves alone a node that was silent or failed a move.
	restAfterTrouble = 5 * time.Second
)

// Node is a registered node and its health.
type Node struct {
	*pb.Node
	Live bool
	Dead bool // silent past the grace period
	Full bool
}

// node is a Node, and what it will hold once the moves in flight have finished.
type node struct {
	Node
	zone       *zone
	restsUntil time.Duration

	has, fair amounts
	links     []link
	closing   *node    // the neighbour to part from, if there are too many
	shards    []*shard // as of the tally; one that has left since has a move in flight
	traffic   traffic
}

// stays reports whether the node should keep its replicas.
func (n *node) stays() bool {
	return !n.Dead && (n.State == pb.Node_ACTIVE || n.State == pb.Node_DRAINING)
}

// leads reports whether the node may be made a leader.
func (n *node) leads() bool { return n.Live && n.stays() && n.State == pb.Node_ACTIVE }

// shard is a range, with the voters and leader that it will have once its move has finished.
type shard struct {
	*pb.RangeState
	voters  []*node
	leader  *node // nil if unknown
	learner *node // one that no move accounts for
	size    amounts

	move     *move
	failures int // moves in a row that timed out
	round    uint64
}

func (s *shard) id() uint64 { return s.Route.Range.Id }

// Planner plans for one cluster. It is not safe for concurrent use.
type Planner struct {
	now   time.Duration
	round uint64
	rng   *rand.Rand // seeded with a constant; it samples where trying everything would take too long

	nodes  map[uint32]*node
	shards map[uint64]*shard
	listed []*node // the nodes of this round, by id
	zones  []*zone // of the nodes that stay
	cursor int     // where balancing goes on in listed

	orders map[uint32][]*pb.Order
}

// NewPlanner returns a planner with no moves in flight.
func NewPlanner() *Planner {
	return &Planner{rng: newRand(), nodes: map[uint32]*node{}, shards: map[uint64]*shard{}}
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

// Plan returns the orders to send now, by the leader that should get them. An order that has had no effect
// is repeated, so one may be lost. now is monotonic time, and ranges include the meta range.
func (p *Planner) Plan(now time.Duration, nodes []Node, ranges []*pb.RangeState) map[uint32][]*pb.Order {
	decay := math.Exp(-float64(now-p.now) / float64(loadMemory))
	p.now, p.orders = now, map[uint32][]*pb.Order{}
	p.round++
	p.observeNodes(nodes)

	var total amounts
	var ailing []*shard
	user, meta := p.ideal(userVoters), p.ideal(metaVotersAmong(p.zones))
	for _, state := range ranges {
		s := p.observeRange(state, decay)
		if s == nil {
			continue
		}
		total.add(&s.size, 1)
		if s.id() == pb.MetaRange && s.ails(meta) || s.id() != pb.MetaRange && s.ails(user) {
			ailing = append(ailing, s)
		}
	}
	if len(p.shards) > len(ranges) {
		maps.DeleteFunc(p.shards, func(_ uint64, s *shard) bool { return s.round != p.round })
	}
	p.share(total)
	p.repair(ailing, user, meta)
	p.balance()
	return p.orders
}

func (p *Planner) observeNodes(nodes []Node) {
	for _, n := range p.nodes {
		*n = node{Node: unlisted(n.Id), zone: &zone{}, restsUntil: n.restsUntil, links: n.links[:0], shards: n.shards[:0]}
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

// observeRange tallies a range, and carries on its move. It returns nil for a range to ignore.
func (p *Planner) observeRange(state *pb.RangeState, decay float64) *shard {
	desc := state.GetRoute().GetRange()
	if desc.GetId() == 0 {
		return nil
	}
	s := p.shards[desc.Id]
	if s == nil {
		s = &shard{}
		p.shards[desc.Id] = s
	} else if s.round == p.round {
		return nil
	}
	load := decay*s.size[replicaLoad] + (1-decay)*float64(state.Load)
	if s.round == 0 {
		load = 0
	}
	s.RangeState, s.round = state, p.round
	s.size = amounts{replicas: 1, replicaBytes: float64(state.Bytes), replicaLoad: load, leaders: 1, leaderLoad: load}
	s.voters, s.leader, s.learner = s.voters[:0], nil, nil
	for _, m := range desc.Members {
		n := p.node(m.Node)
		if m.Learner {
			s.learner = n
			continue
		}
		s.voters = append(s.voters, n)
		if m.Node == state.Route.Leader {
			s.leader = n
		}
	}
	if s.move != nil {
		p.pursue(s)
	}
	s.tally(1)
	for _, n := range s.voters {
		n.shards = append(n.shards, s)
	}
	return s
}

// tally adds the range to its nodes' figures, or with sign -1 takes it away.
func (s *shard) tally(sign int) {
	for _, n := range s.voters {
		for m := range leaders {
			n.has[m] += float64(sign) * s.size[m]
		}
	}
	if s.leader != nil {
		s.leader.has[leaders] += float64(sign)
		s.leader.has[leaderLoad] += float64(sign) * s.size[leaderLoad]
	}
	if s.id() != pb.MetaRange { // which is never moved for its neighbours' sake
		connect(s.voters, sign)
	}
}
