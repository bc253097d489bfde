package replica

import (
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// RestartTokens is the record of the node's last clean stop, or its run record, by range. The zero value has none.
type RestartTokens struct {
	stop *pb.CleanStop
	byID map[uint64]*pb.StoppedReplica
}

// NewRestartTokens indexes a record.
func NewRestartTokens(stop *pb.CleanStop) RestartTokens {
	t := RestartTokens{stop, map[uint64]*pb.StoppedReplica{}}
	for _, r := range stop.Replicas {
		t.byID[r.Range] = r
	}
	return t
}

// KeeperIncarnation returns the id as a timekeeper of the incarnation that left the tokens, or 0.
func (t RestartTokens) KeeperIncarnation() uint64 { return t.stop.GetKeeperIncarnation() }

// Holders returns the nodes that might vouch for some replica.
func (t RestartTokens) Holders() (nodes []uint32) {
	for _, r := range t.stop.GetReplicas() {
		for _, holder := range holdersOf(r) {
			nodes = append(nodes, consensus.NodeOf(holder))
		}
	}
	return nodes
}

func holdersOf(r *pb.StoppedReplica) []uint64 {
	if r.Holder != 0 {
		return []uint64{r.Holder}
	}
	return r.Voters
}

// of returns the token of a member. A half that the record does not list has the holder of its keys, but only
// if its split names the incarnation that stopped. A later incarnation could have had it by birth, and never met the holder.
func (t RestartTokens) of(desc *pb.Range, me *pb.Member) consensus.RestartToken {
	stopped := t.byID[desc.Id]
	if stopped == nil && t.stop != nil && me.Born == t.stop.Incarnation && desc.Id != pb.MetaRange {
		for _, whole := range t.stop.Replicas {
			if whole.Range != pb.MetaRange && whole.Member != 0 && keys.Overlap(whole.Span, desc.Span) {
				stopped = whole
			}
		}
	}
	if stopped.GetMember() != consensus.ID(me) {
		return consensus.RestartToken{}
	}
	return consensus.RestartToken{Incarnation: t.stop.Incarnation, Turn: t.stop.Turn, Holders: holdersOf(stopped)}
}

// take is of for a replica that is starting, and leaves no token for a later one of that range.
// A token stands for the log as the last incarnation left it, and starting may replace or empty that log.
func (t RestartTokens) take(desc *pb.Range, me *pb.Member) consensus.RestartToken {
	token := t.of(desc, me)
	t.Void(desc.Id)
	return token
}

// Void leaves no token for a range. It must come before anything that may drop the range's log.
func (t RestartTokens) Void(rangeID uint64) {
	if t.stop != nil {
		t.byID[rangeID] = &pb.StoppedReplica{Range: rangeID}
	}
}

// Resync makes the replica start over as after a restart of the node, with its token if it has one.
func (r *Replica) Resync() {
	running := !r.stopped
	if running {
		r.Stop()
	}
	r.Closing.published = 0 // it may have been closed over writes that a revert has taken back
	r.group.Resync(r.env.RestartTokens.of(r.desc, r.desc.Member(r.env.Node)))
	if running {
		r.Resume()
	}
}

// AtStop returns the replica's entry in the record of a clean stop, or nil if it may have no token.
func (r *Replica) AtStop() *pb.StoppedReplica {
	holder := r.group.Holder()
	if holder == 0 {
		return nil
	}
	log := r.group.Log()
	index, _ := log.LastIndex()
	term, _ := log.Term(index)
	return &pb.StoppedReplica{
		Range: r.desc.Id, Span: r.desc.Span, Member: r.group.ID(), Holder: holder, Term: log.HardState().Term, LogTerm: term, LogIndex: index,
	}
}

// AtCrash returns the replica's entry in the run record, or nil if it may have no token. It is true once the log has been synced.
func (r *Replica) AtCrash() *pb.StoppedReplica {
	voters := r.group.Vouchers()
	if len(voters) == 0 {
		return nil
	}
	return &pb.StoppedReplica{Range: r.desc.Id, Span: r.desc.Span, Member: r.group.ID(), Voters: voters}
}

// Has reports whether the replica has all that it had at a clean stop.
func (r *Replica) Has(then *pb.StoppedReplica) bool {
	log := r.group.Log()
	index, _ := log.LastIndex()
	term, _ := log.Term(index)
	return r.group.ID() == then.Member && log.HardState().Term >= then.Term &&
		(term > then.LogTerm || term == then.LogTerm && index >= then.LogIndex)
}

// bornNow returns the members of a new half, each with its node's incarnation. A learner that may not be promoted stays so.
func (r *Replica) bornNow() []*pb.Member {
	members := slices.Clone(r.desc.Members)
	for i, m := range members {
		if !m.Learner || m.Born != 0 {
			members[i] = &pb.Member{Node: m.Node, Since: m.Since, Learner: m.Learner, Born: r.group.IncarnationOf(m.Node)}
		}
	}
	return members
}

// Waits reports whether a restart still keeps the replica from voting freely.
func (r *Replica) Waits() bool { return len(r.group.Awaits()) > 0 || r.group.AwaitsTrust() }

// whyWaiting says how a restart keeps a range from electing a leader, and what an operator can do, or returns "".
func (r *Replica) whyWaiting() string {
	if r.group.AwaitsTrust() {
		return text.SoleAdvice(r.env.Node)
	}
	if nodes := r.group.Awaits(); len(nodes) > 0 {
		return fmt.Sprintf("node %d has restarted and needs to hear from %s; %s", r.env.Node, text.Nodes(nodes), text.TrustAdvice(r.env.Node))
	}
	if node := r.group.Stuck(); node != 0 {
		return fmt.Sprintf("node %d has restarted and needs to hear from every other replica; %s", node, text.TrustAdvice(node))
	}
	return ""
}
