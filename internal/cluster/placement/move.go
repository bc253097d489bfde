package placement

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	repeatOrderAfter = 2 * time.Second
	// A move is given up after moveTimeout plus the time to copy its range at slowestCopy bytes a second, or at its share of a low CopyRate.
	// That doubles with each failure in a row, up to maxDoublings times.
	moveTimeout  = 10 * time.Second
	slowestCopy  = 4 << 20
	maxDoublings = 5
)

// traffic is the work that moves in flight give a node. Both the sender and the receiver of a copy count it.
type traffic struct {
	copies    int
	bytes     uint64
	handovers int
}

func (t *traffic) addCopy(s *shard) { t.copies, t.bytes = t.copies+1, t.bytes+s.bytes }

// The most traffic that a node is given. A node with none takes one copy of any size.
var (
	balancePace = traffic{copies: 8, bytes: 256 << 20, handovers: 8}
	repairPace  = traffic{copies: 16, bytes: 1 << 30, handovers: 128}
)

func (n *node) canCopy(s *shard, pace traffic) bool {
	return n.traffic.copies == 0 || n.traffic.copies < pace.copies && n.traffic.bytes+s.bytes <= pace.bytes
}

// move is a change to one range. Each step is optional, and is set to nil once it is seen to be done.
type move struct {
	add, remove, leader *node
	// toSend marks a handover that is made so that the new leader can send a copy.
	toSend bool

	deadline time.Duration
	// When the last order was sent, and the state that it was for.
	sentAt     time.Duration
	sentTo     uint32
	generation uint64
}

// begin starts a move of a range that has none.
func (p *Planner) begin(s *shard, m move) {
	if m.remove == s.leader {
		m.leader = s.transferee(append(slices.Clone(s.voters), m.add), repairPace)
	}
	m.deadline = moveTimeout
	if m.add != nil {
		m.deadline += time.Duration(s.bytes/min(slowestCopy, p.CopyRate/uint64(repairPace.copies))) * time.Second
	}
	m.deadline = p.now + m.deadline<<min(s.failures, maxDoublings)
	p.tally(s, -1)
	s.move, s.unmet = &m, false
	p.order(s)
	p.tally(s, 1)
}

// pursue compares a move in flight with the range's latest state, and ends it or carries it on.
func (p *Planner) pursue(s *shard) {
	m, desc := s.move, s.Route.Range
	if slices.Contains(s.voters, m.add) {
		m.add = nil
	}
	if m.remove != nil && desc.Member(m.remove.Id) == nil {
		m.remove = nil
	}
	// An earlier order may since have swapped the transferee out.
	votes := m.leader == m.add || slices.Contains(s.voters, m.leader)
	if m.leader != nil && (!m.leader.leads() || !votes || m.leader == s.leader && m.add == nil) {
		m.leader = nil
	}
	switch {
	case m.add == nil && m.remove == nil && m.leader == nil:
		s.move, s.failures = nil, 0
	case m.add != nil && (!m.add.Live || !m.add.stays()), m.add == nil && !s.canSpare(m.remove):
		s.move = nil
	case p.now > m.deadline:
		s.move, s.unmet = nil, m.add != nil && (desc.Member(m.add.Id) == nil || s.LearnerSilent)
		s.failures++
		for _, n := range []*node{m.add, m.leader} {
			if n != nil {
				n.restsUntil = p.now + restAfterTrouble
			}
		}
	default:
		p.order(s)
	}
}

// canSpare reports whether a member may go. A live voter may not, if that leaves too few, or a silent one and too few live ones.
func (s *shard) canSpare(n *node) bool {
	if !slices.Contains(s.voters, n) || !n.Live {
		return true
	}
	live := s.liveVoters()
	return len(s.voters) > userVoters && (live == len(s.voters) || live > userVoters)
}

func (s *shard) liveVoters() (live int) {
	for _, n := range s.voters {
		if n.Live {
			live++
		}
	}
	return live
}

// order asks the leader for the next part of the move, if that is due, and makes s what the move will make it.
func (p *Planner) order(s *shard) {
	m, generation := s.move, s.Route.Range.Generation
	if s.leader != nil && (m.sentTo != s.leader.Id || m.generation != generation || p.now >= m.sentAt+repeatOrderAfter) {
		m.sentAt, m.sentTo, m.generation = p.now, s.leader.Id, generation
		o := &pb.Order{Range: s.id, Generation: generation, Add: idOf(m.add), Remove: idOf(m.remove), Leader: idOf(m.leader)}
		p.orders[m.sentTo] = append(p.orders[m.sentTo], o)
	}
	for _, n := range []*node{s.leader, m.add} {
		if n != nil && m.add != nil {
			n.traffic.addCopy(s)
		}
	}
	if m.toSend {
		m.leader.traffic.addCopy(s)
	}
	for _, n := range []*node{s.leader, m.leader} {
		if n != nil && m.leader != nil {
			n.traffic.handovers++
		}
	}
	s.voters = slices.DeleteFunc(s.voters, func(n *node) bool { return n == m.remove })
	if m.add != nil {
		s.voters = append(s.voters, m.add)
	}
	if m.leader != nil {
		s.leader = m.leader
	}
}

func idOf(n *node) uint32 {
	if n == nil {
		return 0
	}
	return n.Id
}

// transferee returns the candidate, other than the leader, that would best lead the range, or nil.
func (s *shard) transferee(candidates []*node, pace traffic) *node {
	var best choice
	for _, n := range candidates {
		if n != nil && n != s.leader && n.leads() && n.traffic.handovers < pace.handovers {
			best.offer(n, flag(n.Full), -n.leaderGain(s, 1), n.has[leaders])
		}
	}
	return best.node
}

// choice keeps the node with the lowest rank. Ranks compare element by element, and the first of equals wins.
type choice struct {
	node *node
	rank [8]float64
}

// offer reports whether n is the best so far.
func (c *choice) offer(n *node, rank ...float64) bool {
	if c.node != nil && slices.Compare(rank, c.rank[:len(rank)]) >= 0 {
		return false
	}
	c.node = n
	copy(c.rank[:], rank)
	return true
}

func flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
