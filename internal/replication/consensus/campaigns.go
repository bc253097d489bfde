package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// When a node dies, thousands of ranges want an election at the same moment. If all stood at once, the survivors would
// take longer over the votes than a candidacy lasts, and then than a lease does, and would lose the leaders that they had.
// So only so many of a node's replicas stand at a time, and the rest take their turns in order.

// maxCampaigns is some tens of milliseconds of work for the node and its neighbours.
const maxCampaigns = 512

// campaigns is a node's queue for elections.
type campaigns struct {
	standing []*Group
	// Tickets up to issued have been taken, and those up to called may stand.
	issued, called uint64
	counted        time.Duration
}

// takeTurn reports whether a replica whose election is due may stand now.
func (g *Group) takeTurn() bool {
	q, e, now := &g.env.campaigns, &g.election, g.now()
	if e.ticket == 0 {
		q.issued++
		e.ticket = q.issued
	}
	if e.ticket > q.called && q.counted != now {
		q.standing = slices.DeleteFunc(q.standing, func(g *Group) bool {
			return g.state != raft.StatePreCandidate && g.state != raft.StateCandidate || now >= g.election.next || g.alone()
		})
		q.counted, q.called = now, min(q.called, q.issued-1)+uint64(max(0, maxCampaigns-len(q.standing)))
	}
	if e.ticket > q.called {
		return false
	}
	e.ticket, q.standing = 0, append(q.standing, g)
	return true
}
