package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// A node cannot tell whether its disk is the one that it stopped with or an older copy. So in each incarnation
// of the node, a replica votes, stands and acknowledges only once it has been admitted, in one of five ways.
//
//   - Birth. The split or addition that created it names this incarnation, so no earlier incarnation had it.
//   - Resync. Every other voter has told this incarnation its term and the end of its log. The best of those ends is
//     the replica's floor, and until its own log reaches that, it votes only for a log as good.
//   - Token. The node stopped cleanly and recorded one voter as holder, and the holder has seen no incarnation
//     between that one and this. Any incarnation that was admitted in between would have had to meet the holder.
//   - Run record. The process crashed, and a record in the machine's memory shows that the disk is as it left it. That is a token
//     for which any voter that the replica knew may vouch. It is used once and is never copied with the disk, so an incarnation in between
//     could only have been admitted on another machine, by a resync, which would have met that voter.
//   - Trust. An operator attests that the disk is the latest, and that some neighbours have stopped. It is a resync without those.
//
// The voters meant are those of the newest membership that anyone has applied, and of all logged after it.
// A sole voter has none to ask: see sole.go.
// Except after birth, the replica never votes in the term in which it is admitted.
// Whoever answers an incarnation refuses the node's lower ones for good, in case they still run: see incarnations.go.
//
// This is right as long as a range has at most one old disk, until that one has caught up. Nothing else is
// inferred from silence. Simpler rules give wrong answers: change this one only with test/models/restarts.

const (
	// askEvery is the pace at which a replica repeats its questions.
	askEvery = 2 * lease.Interval
	// stuckAfter is how many rounds of questions a replica takes before it calls itself stuck.
	stuckAfter = 5
)

type resync struct {
	admitted, byToken bool
	// term is the last in which an earlier incarnation may have voted.
	term  uint64
	token RestartToken

	nonce  uint64
	next   time.Duration
	rounds int
	// answers are kept for as long as they hold the replica back.
	answers []answer
	// callers have sent Raft's messages since the last round. If the range has moved, they may be all that is left of it.
	callers []uint32
}

// RestartToken is what a clean stop or a run record left for a replica. The zero value is none.
type RestartToken struct {
	// Incarnation is the one that stopped, in Turn. Holders has the Raft ids of the members that may vouch for it.
	Incarnation, Turn uint64
	Holders           []uint64
}

// answer is what another node has said of its replica, if it has one.
type answer struct {
	node uint32
	term uint64
	last position
	// descriptors has the applied descriptor, then those still unapplied in the log.
	descriptors []*pb.Range
	// previous is the incarnation of this node that the other knew just before the present one, up to previousTurn.
	previous, previousTurn uint64
}

// AnswerResync answers a RESYNC for a node that has no running replica of the range. log is nil if it has none of
// that either, and tombstone is the descriptor that removed the replica, if one did.
func AnswerResync(asker *lease.Peer, ask *pb.RangeMessage, log *raftlog.Group, changes *LoggedChanges, tombstone *pb.Range) *pb.RangeMessage {
	if tombstone == nil {
		tombstone = &pb.Range{}
	}
	return answerResync(asker, ask, log, changes, tombstone, 0)
}

func answerResync(asker *lease.Peer, ask *pb.RangeMessage, log *raftlog.Group, changes *LoggedChanges, desc *pb.Range, applied uint64) *pb.RangeMessage {
	m := &pb.RangeMessage{
		Range: ask.Range, Kind: pb.RangeMessage_WITNESS, From: ask.To, To: ask.From, Nonce: ask.Nonce,
		Descriptors: []*pb.Range{desc},
	}
	m.PreviousIncarnation, m.PreviousTurn = asker.PreviousIncarnation()
	if log != nil {
		last := lastOf(log)
		m.Term, m.LogTerm, m.Index = log.HardState().Term, last.term, last.index
		m.Descriptors = append(m.Descriptors, changes.after(log, applied)...)
	}
	return m
}

// Resync makes a stopped group start over as after a restart, with a token if it has one.
func (g *Group) Resync(token RestartToken) {
	g.resync = resync{nonce: g.env.Random(), token: token}
	g.relay, g.election = relay{}, election{}
}

// memberships returns the newest descriptor known to be applied anywhere, and any that may follow it.
func (g *Group) memberships() []*pb.Range {
	newest, logged := g.desc, slices.Clone(g.unapplied())
	for _, a := range g.resync.answers {
		if a.descriptors[0].Generation > newest.Generation {
			newest = a.descriptors[0]
		}
		logged = append(logged, a.descriptors[1:]...)
	}
	logged = slices.DeleteFunc(logged, func(d *pb.Range) bool { return d.Generation <= newest.Generation })
	return append(logged, newest)
}

func (g *Group) answerFrom(node uint32) *answer {
	for i := range g.resync.answers {
		if a := &g.resync.answers[i]; a.node == node {
			return a
		}
	}
	return nil
}

// accounted reports whether a node is this one, or has answered.
func (g *Group) accounted(node uint32) bool { return node == g.env.Node || g.answerFrom(node) != nil }

// otherVoters returns the nodes but this one that vote in any of the memberships, with repeats.
func (g *Group) otherVoters() (nodes []uint32) {
	for _, desc := range g.memberships() {
		for _, m := range desc.Members {
			if votes(desc, m) && m.Node != g.env.Node {
				nodes = append(nodes, m.Node)
			}
		}
	}
	return nodes
}

// unheard returns the nodes that must answer and have not, in order.
func (g *Group) unheard() []uint32 {
	nodes := g.otherVoters()
	if len(nodes) == 0 {
		nodes, _ = g.env.Others()
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node uint32) bool { return g.accounted(node) || g.excused(node) })
}

// excused reports whether an operator has said that a node has stopped.
func (g *Group) excused(node uint32) bool { return slices.Contains(g.env.Trust.GetStopped(), node) }

// TrustedAlone reports whether an operator has vouched for this node's disk, and said that every other voter has stopped.
// It ends once one of those has been heard again.
func (g *Group) TrustedAlone() bool {
	return g.env.Trust != nil && !slices.ContainsFunc(g.otherVoters(), func(node uint32) bool {
		return !g.excused(node) || g.env.Leases.Peer(node).Heard() > g.env.TrustedAt
	})
}

func (g *Group) vouched() bool { return slices.ContainsFunc(g.resync.token.Holders, g.vouchedBy) }

// vouchedBy reports whether a holder of the token has vouched for it, and may.
func (g *Group) vouchedBy(holder uint64) bool {
	token := g.resync.token
	a := g.answerFrom(NodeOf(holder))
	if a == nil || a.previous != token.Incarnation {
		return false
	}
	if a.previousTurn > token.Turn {
		return false // that incarnation had been reverted with its memory when it stopped
	}
	return !slices.ContainsFunc(g.memberships(), func(desc *pb.Range) bool {
		return !votesAs(desc, holder) || !QuorumOf(desc, g.accounted)
	})
}

// decide admits the replica if it may be. One whose disk a holder has shown to be the latest needs no floor.
func (g *Group) decide() {
	r := &g.resync
	latest := g.vouched()
	if !r.admitted && (latest || !g.AwaitsTrust() && len(g.unheard()) == 0) {
		r.admitted, r.byToken, r.term = true, latest, g.term
		for _, a := range r.answers {
			r.term = max(r.term, a.term)
		}
		g.raiseTerm(r.term)
		g.scheduleElection(0)
		g.owner.Wake()
	}
	if r.admitted {
		r.answers = slices.DeleteFunc(r.answers, func(a answer) bool { return g.excused(a.node) })
	}
	if latest || g.caughtUp() {
		r.answers = nil
	}
}

// AdmittedByRestartToken reports whether the replica was admitted because a holder vouched for its disk.
func (g *Group) AdmittedByRestartToken() bool { return g.resync.byToken }

// floor returns the position that a candidate's log must have reached. A learner's log counts too,
// since it may have been promoted. It cannot stand, so the others fetch its entries: see relay.go.
func (g *Group) floor() (floor position) {
	for _, a := range g.resync.answers {
		if floor.before(a.last) {
			floor = a.last
		}
	}
	return floor
}

// caughtUp reports whether the replica is admitted, and has all that an earlier incarnation may have had.
func (g *Group) caughtUp() bool { return g.resync.admitted && !lastOf(g.log).before(g.floor()) }

// resyncing reports whether the replica still needs answers.
func (g *Group) resyncing() bool { return !g.resync.admitted || len(g.resync.answers) > 0 }

// leaving reports whether this replica is a voter whose log takes its vote away. It must not stand then: where
// that has been applied nobody asks it after a restart, and it might count a vote that has since been forgotten.
func (g *Group) leaving() bool {
	demotes := func(desc *pb.Range) bool { return desc.Member(g.env.Node) == nil || desc.Member(g.env.Node).Learner }
	return votes(g.desc, g.desc.Member(g.env.Node)) && (demotes(g.desc) || slices.ContainsFunc(g.unapplied(), demotes))
}

func (g *Group) tickResync() (awake bool) {
	r := &g.resync
	if g.resyncing() {
		g.decide()
	}
	if !g.resyncing() || !g.overdue(r.next) {
		return g.resyncing()
	}
	r.next, r.rounds = g.now()+askEvery, r.rounds+1
	var ask []uint32
	if !r.admitted {
		ask, r.callers = append(g.unheard(), r.callers...), nil
	}
	// Answers are renewed, because the entries or changes that they report may not have been synced, and may
	// since have been lost in a crash. Waiting for those would be waiting for ever.
	for _, a := range r.answers {
		ask = append(ask, a.node)
	}
	slices.Sort(ask)
	for _, node := range slices.Compact(ask) {
		g.env.Leases.Peer(node).Use(g.now())
		g.post(&pb.RangeMessage{Kind: pb.RangeMessage_RESYNC, To: uint64(node), Nonce: r.nonce, Stuck: !r.admitted && r.rounds > stuckAfter})
	}
	return true
}

func (g *Group) hearAnswer(node uint32, m *pb.RangeMessage) {
	r := &g.resync
	if !g.resyncing() || m.Nonce != r.nonce || len(m.Descriptors) == 0 {
		return
	}
	heard := answer{node, m.Term, position{m.LogTerm, m.Index}, m.Descriptors, m.PreviousIncarnation, m.PreviousTurn}
	if a := g.answerFrom(node); a != nil {
		*a = heard
	} else if !r.admitted {
		r.answers = append(r.answers, heard)
	}
	g.decide()
}

// deservesToken reports whether the log alone shows all that an earlier incarnation may have done, since a token does away with the resync.
// That takes the entries that the resync found, and its term, in which such an incarnation may have voted. Admission has logged the term.
func (g *Group) deservesToken() bool { return g.caughtUp() }

// Vouchers returns the Raft ids of the voters that may vouch for this replica after a crash, or none if it may not have a token.
// A voter that is added later may not: an incarnation elsewhere could have been admitted without it.
func (g *Group) Vouchers() (ids []uint64) {
	for _, f := range g.others {
		if votesAs(g.desc, f.id) && g.deservesToken() {
			ids = append(ids, f.id)
		}
	}
	return ids
}

// Holder returns the Raft id of the voter that is to vouch for this replica after a clean stop, or 0 if
// the replica may not have a token. Only one may hold it, so that every later incarnation has to meet that one.
func (g *Group) Holder() (id uint64) {
	if !g.deservesToken() {
		return 0
	}
	memberships, least := g.memberships(), time.Duration(math.MaxInt64)
	for _, m := range g.desc.Members {
		stays := !slices.ContainsFunc(memberships, func(desc *pb.Range) bool { return !votesAs(desc, ID(m)) })
		if m.Node == g.env.Node || !stays || g.IncarnationOf(m.Node) == 0 {
			continue
		}
		// The one heard last is the likeliest to be running still. A leader has a head start, since a node
		// that is about to stop too hands its leaderships over first.
		silence := g.now() - g.env.Leases.Peer(m.Node).Heard()
		if ID(m) == g.election.support.leader {
			silence -= lease.Interval * 3 / 2
		}
		if silence < least {
			id, least = ID(m), silence
		}
	}
	return id
}

// votesAs reports whether a member votes in a descriptor. A node that has left and returned is another member.
func votesAs(desc *pb.Range, id uint64) bool {
	m := desc.Member(NodeOf(id))
	return votes(desc, m) && ID(m) == id
}

// IncarnationOf returns the newest known incarnation of a node, for a leader to name in a birth, or 0.
func (g *Group) IncarnationOf(node uint32) uint64 {
	if node == g.env.Node {
		return g.env.Leases.Incarnation()
	}
	return g.env.Leases.Peer(node).Incarnation()
}

// Meet starts heartbeats with a node that may share no range, and reports whether the two are in touch yet.
func (g *Group) Meet(node uint32) bool {
	peer := g.env.Leases.Peer(node)
	peer.Use(g.now())
	return peer.InTouch(g.now())
}

// Awaits returns the nodes that keep a restarted replica from voting freely: those that have not
// answered or, once all have, those whose logs it has yet to reach while it has no leader.
func (g *Group) Awaits() (nodes []uint32) {
	if !g.resync.admitted {
		return g.unheard()
	}
	for _, a := range g.resync.answers {
		if !g.Led() && lastOf(g.log).before(a.last) {
			nodes = append(nodes, a.node)
		}
	}
	return nodes
}

// Admitted reports whether the replica takes part in Raft.
func (g *Group) Admitted() bool { return g.resync.admitted }

// stuck is the last node to have said that its replica is stuck in resync, and when it did.
type stuck struct {
	node uint32
	at   time.Duration
}

func (g *Group) hearResync(peer *lease.Peer, m *pb.RangeMessage) {
	if m.Stuck {
		g.stuck = stuck{peer.Node, g.now()}
	}
	g.env.Send(answerResync(peer, m, g.log, &g.changes, g.desc, g.applied))
}

// Stuck returns another node whose replica has been waiting to be admitted for a while, or 0.
func (g *Group) Stuck() uint32 {
	if g.now()-g.stuck.at > 3*askEvery {
		return 0
	}
	return g.stuck.node
}
