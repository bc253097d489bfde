package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

const (
	// moveLimit is how long an order stands without progress. A snapshot under way is progress.
	moveLimit = 10 * time.Second
	// handoverLimit is how long writes wait for those in flight to land, and for a near transferee to catch up.
	// A reluctant leader's may take several slow syncs or resends, and those that wait would fare no better.
	handoverLimit, reluctantLimit = 100 * time.Millisecond, 2 * time.Second
	// minVoters is the fewest that a removal may leave. Two could not spare a disk.
	minVoters = 3
)

// Mover changes a range's members and hands its leadership over, while its replica leads.
type Mover struct {
	r *Replica
	// move is dropped when the term ends.
	move move
}

// move is what is left of an order: add a voter, then remove one, then hand over.
type move struct {
	add, remove, transferee uint32
	expires                 time.Duration
	// handover is when the leader stopped logging so as to hand over, or 0.
	handover time.Duration
}

func (m move) handingOver() bool { return m.handover != 0 }

// moving reports whether the leader has an order to carry out, or a swap to end, which an earlier leader may have begun.
func (mv *Mover) moving() bool {
	m := &mv.move
	return m.add|m.remove|m.transferee != 0 || mv.r.desc.Swap != nil
}

// Start starts a move, unless the order is outdated or the leader is about to go.
func (mv *Mover) Start(o *pb.Order) {
	if mv.r.noticeTerm(); mv.r.lead != nil && o.Generation == mv.r.desc.Generation && !mv.move.handingOver() {
		mv.move = move{add: o.Add, remove: o.Remove, transferee: o.Leader, expires: mv.r.now() + moveLimit}
		mv.r.env.Host.Wake(mv.r)
	}
}

// Prolong gives the move in progress more time.
func (mv *Mover) Prolong() {
	if mv.r.lead != nil {
		mv.move.expires = mv.r.now() + moveLimit
	}
}

// TransferLeadership starts to hand over to any fit voter, and reports whether that is worth waiting for.
// It is not if the election needs the votes of nodes that may have stopped: their last promises outlive them.
func (mv *Mover) TransferLeadership() (pending bool) {
	if mv.r.noticeTerm(); mv.r.lead == nil {
		return mv.r.group.Leading()
	}
	transferee := mv.anyTransferee()
	if transferee != 0 && !mv.fitToLead(mv.move.transferee) {
		mv.Start(&pb.Order{Generation: mv.r.desc.Generation, Leader: transferee})
	}
	return transferee != 0 && consensus.QuorumOf(mv.r.desc, func(node uint32) bool { return node == mv.r.env.Node || !mv.r.env.Leases.Peer(node).Reluctant })
}

func (mv *Mover) fitToLead(node uint32) bool {
	m := mv.r.desc.Member(node)
	return m != nil && !m.Learner && mv.r.group.Supported(node) && !mv.r.group.Cramped(node) && !mv.r.env.Leases.Peer(node).Reluctant
}

func (mv *Mover) anyTransferee() uint32 {
	members := mv.r.desc.Members
	for i := range members {
		// Starting from the range's id spreads a node's ranges over its neighbours.
		if m := members[(uint64(i)+mv.r.desc.Id)%uint64(len(members))]; mv.fitToLead(m.Node) {
			return m.Node
		}
	}
	return 0
}

func (mv *Mover) advanceMove() {
	m := &mv.move
	if _, leased := mv.r.safeTime(); !mv.moving() || !leased || mv.r.lead.changing {
		return
	}
	switch {
	case mv.r.desc.Swap != nil:
		mv.r.mustPropose(mv.r.group.ProposeSwap(nil, mv.logMembers(mv.r.desc.Members, nil)))
	case mv.r.now() >= m.expires:
		mv.endMove()
	case m.add != 0:
		mv.advanceAdd(m)
	case m.remove == mv.r.env.Node:
		if m.remove = 0; m.transferee == 0 || m.transferee == mv.r.env.Node {
			m.transferee = mv.anyTransferee()
		}
	case m.remove != 0:
		mv.advanceRemove(m)
	default:
		mv.advanceHandover(m)
	}
}

func (mv *Mover) endMove() {
	mv.move = move{}
	mv.r.conflicts.Changed()
	mv.r.env.Host.Wake(mv.r)
}

// advanceAdd adds a learner, and makes it a voter once it has caught up: in place of the one that is to go, if any.
func (mv *Mover) advanceAdd(m *move) {
	switch member, leaver := mv.r.desc.Member(m.add), mv.r.desc.Member(m.remove); {
	case member == nil:
		if mv.r.group.Meet(m.add) {
			learner := &pb.Member{Node: m.add, Since: mv.r.desc.Generation + 1, Learner: true, Born: mv.r.group.IncarnationOf(m.add)}
			mv.changeMember(raftpb.ConfChangeAddLearnerNode, learner)
		}
	case !member.Learner:
		m.add = 0
		mv.advanceMove()
	case member.Born == 0, mv.r.group.Stuck() == m.add:
		// It starts again as a new member. One that was demoted may hold a token that a later incarnation has gone
		// around, and one that has crashed beside a dead voter would wait for an operator.
		mv.changeMember(raftpb.ConfChangeRemoveNode, member)
	case !mv.r.group.Supported(m.add):
	case m.remove == mv.r.env.Node && mv.anyTransferee() == 0:
	case m.remove == mv.r.env.Node:
		// The next leader is given the same order.
		if m.add, m.remove = 0, 0; !mv.fitToLead(m.transferee) {
			m.transferee = mv.anyTransferee()
		}
		mv.advanceMove()
	case leaver != nil && !leaver.Learner:
		swap := &pb.Swap{In: m.add, Out: m.remove}
		members := with(with(mv.r.desc.Members, asLearner(leaver, true)), asLearner(member, false))
		mv.r.mustPropose(mv.r.group.ProposeSwap(swap, mv.logMembers(members, swap)))
	default:
		mv.changeMember(raftpb.ConfChangeAddNode, asLearner(member, false))
	}
}

// advanceRemove makes a learner of a voter once those that remain can keep the lease without it, and then removes the learner.
//
// Followers count a voter until they hear that the end of its vote has committed, and may need it if the leader
// is lost. Whoever has the learner's removal has heard. So a node that is in no range can be let go.
func (mv *Mover) advanceRemove(m *move) {
	member := mv.r.desc.Member(m.remove)
	voters, fit := 0, 1
	for _, other := range mv.r.desc.Members {
		if other != member && !other.Learner {
			if voters++; mv.r.group.Supported(other.Node) {
				fit++
			}
		}
	}
	switch {
	case member == nil:
		m.remove = 0
		mv.advanceMove()
	case member.Learner:
		mv.changeMember(raftpb.ConfChangeRemoveNode, member)
	case voters < minVoters:
		mv.endMove() // the order was made for other members
	case fit > voters/2:
		mv.changeMember(raftpb.ConfChangeAddLearnerNode, asLearner(member, true))
	}
}

// asLearner returns a member promoted or demoted. Either way it has no birth any more, so a demoted one stays so.
func asLearner(m *pb.Member, learner bool) *pb.Member {
	return &pb.Member{Node: m.Node, Since: m.Since, Learner: learner}
}

func without(members []*pb.Member, node uint32) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *pb.Member) bool { return m.Node == node })
}

func with(members []*pb.Member, m *pb.Member) []*pb.Member {
	return append(without(members, m.Node), m)
}

func (mv *Mover) changeMember(kind raftpb.ConfChangeType, member *pb.Member) {
	members := with(mv.r.desc.Members, member)
	if kind == raftpb.ConfChangeRemoveNode {
		members = without(members, member.Node)
	}
	mv.r.mustPropose(mv.r.group.ProposeChange(kind, consensus.ID(member), mv.logMembers(members, nil)))
}

// logMembers returns the entry for a change, which has it to itself. It is stamped like any other, so the time
// closed under the old membership stays below it.
func (mv *Mover) logMembers(members []*pb.Member, swap *pb.Swap) []byte {
	p := &mv.r.lead.pipeline
	for p.proposed < len(p.inflight) {
		mv.r.mustPropose(mv.r.group.Propose(p.nextEntry()))
	}
	desc := &pb.Range{Id: mv.r.desc.Id, Span: mv.r.desc.Span, Generation: mv.r.desc.Generation + 1, Members: mv.r.group.WithIncarnations(members), Swap: swap}
	mv.r.lead.changing = true
	mv.r.log(&pb.Command{Stamp: mv.r.env.Clock.Stamp(), Range: desc}, nil, nil)
	mv.Prolong()
	return p.nextEntry()
}

// advanceHandover lets what is in flight land first, so that no write is left in doubt.
func (mv *Mover) advanceHandover(m *move) {
	limit := handoverLimit
	if mv.fitToLead(m.transferee) {
		limit = min(max(limit, 2*mv.r.env.Leases.Peer(m.transferee).RoundTrip), reluctantLimit)
		if mv.r.env.Reluctant {
			limit = reluctantLimit
		}
	}
	switch {
	case m.transferee == mv.r.env.Node || mv.r.desc.Member(m.transferee) == nil || m.handingOver() && mv.r.now()-m.handover > limit:
		mv.endMove()
	case !mv.fitToLead(m.transferee):
	case len(mv.r.lead.inflight) == 0 && mv.r.group.CaughtUp(m.transferee):
		m.handover = mv.r.now()
		mv.r.group.Transfer(m.transferee)
	case !m.handingOver():
		m.handover = mv.r.now()
	}
}

// HandOverIfUnfit starts to hand over a range if this node is reluctant to lead, or the other members have more room.
// If every write needs this node anyway, a handover would only stop the range for several of its slow syncs.
func (mv *Mover) HandOverIfUnfit() {
	if mv.r.lead != nil && (mv.r.env.Reluctant && !mv.r.group.Indispensable() || mv.r.group.Cramped(mv.r.env.Node)) {
		mv.TransferLeadership()
	}
}
