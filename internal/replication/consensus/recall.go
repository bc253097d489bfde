package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// A node cannot tell whether its disk is the one it stopped with or an older copy. So a replica
// that was not born in this life of the node takes no part in Raft until enough voters, its
// witnesses, have told it their terms and the ends of their logs. Enough is a majority without the
// replica itself, which has someone from every quorum that it could have been in: whatever it once
// acknowledged or voted for, a witness knows. From then on it behaves as if its own log were as long
// as the longest of theirs, and as if it had already voted in their terms.
//
// This holds as long as no witness has lost data at the same time. A voter that is gone for good is
// excused, but only from a membership that is still in force: see canvass.go.

// lateAsk is the bit of a nonce that marks a question asked after lease.Amnesia. With more than
// four voters the leader or candidate that counted on the forgotten word need not be a witness.
// By then it has stopped counting on it (see PeerChanged), so only late answers are safe.
const lateAsk = 1

type recall struct {
	done  bool
	nonce uint64
	next  time.Duration
	// witnesses is kept until this replica's own log has caught up with theirs.
	peers   []peerLogState
	canvass canvass
	// The replica may have voted in any term up to term, and held any entry up to index.
	term, index uint64
}

type peerLogState struct {
	node uint32
	late bool
	term uint64
	last position
	// descriptors has the witness's applied descriptor, then those still unapplied in its log.
	descriptors []*pb.Range
}

// Witness answers a RECALL. log is nil if the node has none for the range. desc is nil if it has
// never applied one; for a removed replica it is the descriptor that removed it.
func (env *Env) Witness(ask *pb.RangeMessage, log *raftlog.Group, desc *pb.Range, applied uint64) *pb.RangeMessage {
	m := &pb.RangeMessage{
		Range: ask.Range, Kind: pb.RangeMessage_WITNESS, From: ask.To, To: ask.From, Nonce: ask.Nonce, HighestNode: env.HighestNode(),
	}
	if desc == nil {
		desc = &pb.Range{}
	}
	m.Descriptors = []*pb.Range{desc}
	if log != nil {
		last := lastOf(log)
		m.Term, m.LogTerm, m.Index = log.HardState().GetTerm(), last.term, last.index
		m.Descriptors = append(m.Descriptors, unapplied(log, applied)...)
	}
	return m
}

// BornFresh reports whether a split at index was first committed in this life of the node.
func (g *Group) BornFresh(index uint64) bool { return g.recall.done && index > g.recall.index }

// Awaits returns the nodes whose word a restarted replica still needs, or nil.
func (g *Group) Awaits() (nodes []uint32) {
	if g.recall.done {
		return nil
	}
	memberships, excuses := g.memberships(), false
	for _, desc := range memberships {
		silent, lost := g.unheard(desc)
		nodes, excuses = append(nodes, silent...), excuses || len(lost) > 0
	}
	if excuses {
		nodes = append(nodes, g.uncanvassed()...)
		// If the rest make no quorum, the lost may have committed what no witness has.
		latest := slices.MaxFunc(memberships, func(a, b *pb.Range) int { return cmp.Compare(a.Generation, b.Generation) })
		if _, lost := g.unheard(latest); !quorum(latest, func(node uint32) bool { return !slices.Contains(lost, node) }) {
			nodes = append(nodes, lost...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// memberships returns the newest descriptor known to be applied anywhere, and any that may follow it.
func (g *Group) memberships() []*pb.Range {
	newest, pending := g.desc, unapplied(g.log, g.applied)
	for _, w := range g.recall.peers {
		if w.descriptors[0].Generation > newest.Generation {
			newest = w.descriptors[0]
		}
		pending = append(pending, w.descriptors[1:]...)
	}
	pending = slices.DeleteFunc(pending, func(d *pb.Range) bool { return d.Generation <= newest.Generation })
	return append(pending, newest)
}

// unheard returns a descriptor's voters that have not answered, and those that never will. Both are nil if enough have.
//
// Half of an even number would meet every quorum of this membership, but not of the one before. That one
// still decides, even about later entries, for any leader or candidate that has not applied the change.
func (g *Group) unheard(desc *pb.Range) (silent, lost []uint32) {
	voters, heard := countVoters(desc), 0
	everyone := voters <= 4 && votes(desc, desc.Member(g.env.Node))
	for _, m := range desc.Members {
		switch w := g.peerLogState(m.Node); {
		case !votes(desc, m) || m.Node == g.env.Node:
		case g.env.Lost(m.Node):
			lost = append(lost, m.Node)
		case w != nil && (w.late || everyone):
			heard++
		default:
			silent = append(silent, m.Node)
		}
	}
	if heard > voters/2 {
		return nil, nil
	}
	return silent, lost
}

func (g *Group) peerLogState(node uint32) *peerLogState {
	for i := range g.recall.peers {
		if w := &g.recall.peers[i]; w.node == node {
			return w
		}
	}
	return nil
}

// floor returns the position that a candidate's log must have reached. A learner's log counts too,
// since it may have been promoted. It cannot stand, so the others fetch its entries: see relay.go.
func (g *Group) floor() (floor position) {
	for _, w := range g.recall.peers {
		if floor.before(w.last) && !g.env.Lost(w.node) {
			floor = w.last
		}
	}
	return floor
}

// leaving reports whether this replica is a voter whose log takes its vote away. It must not stand then: where
// that has been applied it is nobody's witness, and might count a vote that has since been forgotten.
func (g *Group) leaving() bool {
	demotes := func(desc *pb.Range) bool { return desc.Member(g.env.Node) == nil || desc.Member(g.env.Node).Learner }
	return votes(g.desc, g.desc.Member(g.env.Node)) && slices.ContainsFunc(append(unapplied(g.log, g.applied), g.desc), demotes)
}

func (g *Group) tickRecall() (awake bool) {
	r := &g.recall
	if r.done && !lastOf(g.log).before(g.floor()) {
		r.peers = nil
		return false
	}
	if g.now() < r.next {
		return true
	}
	r.next = g.now() + 2*lease.Interval
	ask := g.Awaits()
	if len(ask) == 0 {
		g.finishRecall()
	}
	// Answers are renewed, because the entries or changes that they report may since have been lost
	// in a crash. Waiting for those would be waiting for ever.
	for _, w := range r.peers {
		if !slices.Contains(ask, w.node) {
			ask = append(ask, w.node)
		}
	}
	nonce := r.nonce
	if g.env.Leases.Uptime() >= lease.Amnesia {
		nonce |= lateAsk
	}
	for _, node := range ask {
		g.env.Leases.Peer(node).Use(g.now())
		g.post(&pb.RangeMessage{Kind: pb.RangeMessage_RECALL, To: uint64(node), Nonce: nonce})
	}
	return true
}

func (g *Group) hearLogState(node uint32, m *pb.RangeMessage) {
	r := &g.recall
	if m.Nonce&^lateAsk != r.nonce || len(m.Descriptors) == 0 || !r.done && g.hearStranger(node, m) {
		return
	}
	heard := peerLogState{node, m.Nonce&lateAsk != 0, m.Term, position{m.LogTerm, m.Index}, m.Descriptors}
	switch w := g.peerLogState(node); {
	case w == nil && !r.done:
		r.peers = append(r.peers, heard)
	case w != nil && (heard.late || !w.late):
		*w = heard
	}
	if len(g.Awaits()) == 0 {
		g.finishRecall()
	}
}

func (g *Group) finishRecall() {
	r := &g.recall
	if r.done {
		return
	}
	r.done, r.canvass = true, canvass{}
	r.term, r.index = g.term, lastOf(g.log).index
	for _, w := range r.peers {
		r.term, r.index = max(r.term, w.term), max(r.index, w.last.index)
	}
	g.raiseTerm(r.term)
	g.scheduleElection(0)
	g.owner.Wake()
}
