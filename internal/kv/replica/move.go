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

// move is what is left of an order: add a voter, then remove one, then hand over.
type move struct {
	add, remove, transferee uint32
	expires                 time.Duration
	// handover is when the leader stopped logging so as to hand over, or 0.
	handover time.Duration
}

func (m move) handingOver() bool { return m.handover != 0 }

// moving reports whether the leader has an order to carry out, or a swap to end, which an earlier leader may have begun.
func (r *Replica) moving() bool {
	m := &r.lead.move
	return m.add|m.remove|m.transferee != 0 || r.desc.Swap != nil
}

// Order starts a move, unless the order is outdated or the leader is about to go.
func (r *Replica) Order(o *pb.Order) {
	if r.noticeTerm(); r.lead != nil && o.Generation == r.desc.Generation && !r.lead.move.handingOver() {
		r.lead.move = move{add: o.Add, remove: o.Remove, transferee: o.Leader, expires: r.now() + moveLimit}
		r.env.Host.Wake(r)
	}
}

// Prolong gives the move in progress more time.
func (r *Replica) Prolong() {
	if r.lead != nil {
		r.lead.move.expires = r.now() + moveLimit
	}
}

// TransferLeadership starts to hand over to any fit voter, and reports whether that is worth waiting for.
// It is not if the election needs the votes of nodes that may have stopped: their last promises outlive them.
func (r *Replica) TransferLeadership() (pending bool) {
	if r.noticeTerm(); r.lead == nil {
		return r.group.Leading()
	}
	transferee := r.anyTransferee()
	if transferee != 0 && !r.fitToLead(r.lead.move.transferee) {
		r.Order(&pb.Order{Generation: r.desc.Generation, Leader: transferee})
	}
	return transferee != 0 && consensus.QuorumOf(r.desc, func(node uint32) bool { return node == r.env.Node || !r.env.Leases.Peer(node).Reluctant })
}

func (r *Replica) fitToLead(node uint32) bool {
	m := r.desc.Member(node)
	return m != nil && !m.Learner && r.group.Supported(node) && !r.group.Cramped(node) && !r.env.Leases.Peer(node).Reluctant
}

func (r *Replica) anyTransferee() uint32 {
	members := r.desc.Members
	for i := range members {
		// Starting from the range's id spreads a node's ranges over its neighbours.
		if m := members[(uint64(i)+r.desc.Id)%uint64(len(members))]; r.fitToLead(m.Node) {
			return m.Node
		}
	}
	return 0
}

func (r *Replica) advanceMove() {
	m := &r.lead.move
	if _, leased := r.safeTime(); !r.moving() || !leased || r.lead.changing {
		return
	}
	switch {
	case r.desc.Swap != nil:
		r.mustPropose(r.group.ProposeSwap(nil, r.logMembers(r.desc.Members, nil)))
	case r.now() >= m.expires:
		r.endMove()
	case m.add != 0:
		r.advanceAdd(m)
	case m.remove == r.env.Node:
		if m.remove = 0; m.transferee == 0 || m.transferee == r.env.Node {
			m.transferee = r.anyTransferee()
		}
	case m.remove != 0:
		r.advanceRemove(m)
	default:
		r.advanceHandover(m)
	}
}

func (r *Replica) endMove() {
	r.lead.move = move{}
	r.conflicts.Changed()
	r.env.Host.Wake(r)
}

// advanceAdd adds a learner, and makes it a voter once it has caught up: in place of the one that is to go, if any.
func (r *Replica) advanceAdd(m *move) {
	switch member, leaver := r.desc.Member(m.add), r.desc.Member(m.remove); {
	case member == nil:
		if r.group.Meet(m.add) {
			learner := &pb.Member{Node: m.add, Since: r.desc.Generation + 1, Learner: true, Born: r.group.LifeOf(m.add)}
			r.changeMember(raftpb.ConfChangeAddLearnerNode, learner)
		}
	case !member.Learner:
		m.add = 0
		r.advanceMove()
	case member.Born == 0, r.group.Stuck() == m.add:
		// It starts again as a new member. One that was demoted may hold a token that a later life has gone
		// around, and one that has crashed beside a dead voter would wait for an operator.
		r.changeMember(raftpb.ConfChangeRemoveNode, member)
	case !r.group.Supported(m.add):
	case m.remove == r.env.Node && r.anyTransferee() == 0:
	case m.remove == r.env.Node:
		// The next leader is given the same order.
		if m.add, m.remove = 0, 0; !r.fitToLead(m.transferee) {
			m.transferee = r.anyTransferee()
		}
		r.advanceMove()
	case leaver != nil && !leaver.Learner:
		swap := &pb.Swap{In: m.add, Out: m.remove}
		members := with(with(r.desc.Members, asLearner(leaver, true)), asLearner(member, false))
		r.mustPropose(r.group.ProposeSwap(swap, r.logMembers(members, swap)))
	default:
		r.changeMember(raftpb.ConfChangeAddNode, asLearner(member, false))
	}
}

// advanceRemove makes a learner of a voter once those that remain can keep the lease without it, and then removes the learner.
//
// Followers count a voter until they hear that the end of its vote has committed, and may need it if the leader
// is lost. Whoever has the learner's removal has heard. So a node that is in no range can be let go.
func (r *Replica) advanceRemove(m *move) {
	member := r.desc.Member(m.remove)
	voters, fit := 0, 1
	for _, other := range r.desc.Members {
		if other != member && !other.Learner {
			if voters++; r.group.Supported(other.Node) {
				fit++
			}
		}
	}
	switch {
	case member == nil:
		m.remove = 0
		r.advanceMove()
	case member.Learner:
		r.changeMember(raftpb.ConfChangeRemoveNode, member)
	case voters < minVoters:
		r.endMove() // the order was made for other members
	case fit > voters/2:
		r.changeMember(raftpb.ConfChangeAddLearnerNode, asLearner(member, true))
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

func (r *Replica) changeMember(kind raftpb.ConfChangeType, member *pb.Member) {
	members := with(r.desc.Members, member)
	if kind == raftpb.ConfChangeRemoveNode {
		members = without(members, member.Node)
	}
	r.mustPropose(r.group.ProposeChange(kind, consensus.ID(member), r.logMembers(members, nil)))
}

// logMembers returns the entry for a change, which has it to itself. It is stamped like any other, so the time
// closed under the old membership stays below it.
func (r *Replica) logMembers(members []*pb.Member, swap *pb.Swap) []byte {
	p := &r.lead.pipeline
	for p.proposed < len(p.inflight) {
		r.mustPropose(r.group.Propose(p.nextEntry()))
	}
	desc := &pb.Range{Id: r.desc.Id, Span: r.desc.Span, Generation: r.desc.Generation + 1, Members: r.group.WithLives(members), Swap: swap}
	r.lead.changing = true
	r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Range: desc}, nil, nil)
	r.Prolong()
	return p.nextEntry()
}

// advanceHandover lets what is in flight land first, so that no write is left in doubt.
func (r *Replica) advanceHandover(m *move) {
	limit := handoverLimit
	if r.fitToLead(m.transferee) {
		limit = min(max(limit, 2*r.env.Leases.Peer(m.transferee).RoundTrip), reluctantLimit)
		if r.env.Reluctant {
			limit = reluctantLimit
		}
	}
	switch {
	case m.transferee == r.env.Node || r.desc.Member(m.transferee) == nil || m.handingOver() && r.now()-m.handover > limit:
		r.endMove()
	case !r.fitToLead(m.transferee):
	case len(r.lead.inflight) == 0 && r.group.CaughtUp(m.transferee):
		m.handover = r.now()
		r.group.Transfer(m.transferee)
	case !m.handingOver():
		m.handover = r.now()
	}
}
