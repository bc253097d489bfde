package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The most up-to-date log of a range may be on a replica that cannot stand: a learner, or a voter
// that has not heard of its promotion. Raft waits for the old leader then, whose disk may be gone.
// So replicas that stay without a leader copy the best log among them, and then any voter can win.
//
// A log is a prefix of the log of the leader that wrote its last entry. A replica takes entries only
// if that leader is no older than the writer of its own last entry, and takes them as an append from
// that leader which arrived late and is never acknowledged. It can lose no committed entry that way,
// for the leader had all those of earlier terms, and within one term logs only grow.

// fetchAfter is how long a replica goes without a leader before it asks for entries, and asks again.
// An ordinary election is over well before.
const fetchAfter = 500 * time.Millisecond

type relay struct {
	// next is when to ask, or 0 while there is a leader.
	next time.Duration
	// received waits for adopt.
	received *pb.RangeMessage
}

// tickRelay asks everyone whose log can stand between this replica and a leader: the members, who
// vote by their logs, and those who have answered its resync, by whose logs this replica votes.
func (g *Group) tickRelay() {
	r := &g.relay
	switch {
	case g.Led() || !g.resync.admitted:
		r.next = 0
	case r.next == 0:
		r.next = g.now() + fetchAfter
	case g.dueToAsk(r.next) && !g.awaitsTurn():
		r.next = g.now() + fetchAfter
		for _, f := range g.others {
			if !f.peer.Silent(g.now()) {
				g.fetch(NodeOf(f.id), lastOf(g.log))
			}
		}
		for _, a := range g.resync.answers {
			if g.otherOn(a.node) == nil {
				g.fetch(a.node, lastOf(g.log))
			}
		}
	}
}

func (g *Group) fetch(node uint32, after position) {
	g.post(&pb.RangeMessage{Kind: pb.RangeMessage_FETCH, To: uint64(node), LogTerm: after.term, Index: after.index})
}

// hearFetch sends entries from the last point at which the two logs may agree.
//
// If the log has dropped them, a voter can stand itself, and a learner knows that voters committed them.
// Only a member that is leaving may have the last copy and no other way to pass it on.
func (g *Group) hearFetch(m *pb.RangeMessage) {
	after, last := position{m.LogTerm, m.Index}, lastOf(g.log)
	if node := NodeOf(m.From); !g.Led() && g.resync.admitted && last.before(after) && g.otherOn(node) == nil {
		// It has the better log, by which a restarted voter may go, and tickRelay does not ask a member whose addition is unapplied here.
		g.fetch(node, last)
	}
	if g.Led() || !after.before(last) {
		return
	}
	previous, ok := g.latestUpTo(after)
	if !ok {
		if g.leaving() {
			g.owner.SendSnapshot(m.From)
		}
		return
	}
	entries, err := g.log.Entries(previous.index+1, last.index+1, messageBytes)
	if err != nil {
		return // the log has stopped the node
	}
	// With the commit index, a log that holds two changes of members knows the first to be committed, as Raft requires.
	g.post(&pb.RangeMessage{
		Kind: pb.RangeMessage_RELAY, To: m.From, Type: uint32(raftpb.MsgApp), Term: last.term,
		LogTerm: previous.term, Index: previous.index, Entries: entries, Commit: g.raw.Commit,
	})
}

// latestUpTo returns the last entry whose term and index are both at most p's, unless the log has dropped it.
func (g *Group) latestUpTo(p position) (latest position, ok bool) {
	latest = g.raw.latestUpTo(p)
	return latest, g.raw.holds(latest)
}

// adopt appends relayed entries if they lead to a better log.
func (g *Group) adopt() {
	m := g.relay.received
	g.relay.received = nil
	if len(m.GetEntries()) == 0 || g.Led() || !g.resync.admitted || m.Term < lastOf(g.log).term {
		return
	}
	previous, first, last := position{m.LogTerm, m.Index}, m.Entries[0], m.Entries[len(m.Entries)-1]
	if previous.index < g.raw.Commit || g.raw.holds(position{first.Term, first.Index}) {
		return
	}
	if !g.raw.holds(previous) {
		if earlier, ok := g.latestUpTo(previous); ok {
			g.fetch(NodeOf(m.From), earlier)
		}
		return
	}
	if previous.index < lastOf(g.log).index {
		// Entries are replaced, which the leader of this term may believe that this replica has.
		g.raiseTerm(g.term + 1)
	}
	g.raiseTerm(m.Term)
	g.raw.follow(g.term, 0)
	g.raw.accept(m)
	g.observe()
	g.fetch(NodeOf(m.From), position{last.Term, last.Index})
}
