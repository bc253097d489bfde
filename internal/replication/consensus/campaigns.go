package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// When a node dies, thousands of ranges want an election at the same moment. If all stood at once, none would be
// led until nearly all were. So only so many of a node's replicas stand at a time, and the rest take their turns
// in order. One that waits is not ticked and sends nothing. The meta range, which the others need, never waits.
//
// Heartbeats share a connection with the votes. On a full network hundreds of elections at once would hold them up, and
// each winner would lose its lease and stand again. So fewer stand while round trips to most neighbours show a queue.

// maxCampaigns is some tens of milliseconds of work for the node and its neighbours.
const maxCampaigns = 512

// campaigns is a node's queue for elections.
type campaigns struct {
	standing, waiting []*Group
	// withheld is how many of the places are not to be used.
	withheld int
}

func (q *campaigns) hasRoom() bool { return len(q.standing)+q.withheld < maxCampaigns }

// placesForCampaigns returns how many the network has room for. They fall in proportion as its queue passes slightLag.
func (e *Env) placesForCampaigns() int {
	queues := make([]time.Duration, 0, 32)
	for _, p := range e.Leases.Peers() {
		if p.Shared > 0 && !p.Silent(e.Leases.Now()) {
			queues = append(queues, e.networkQueue(p))
		}
	}
	if len(queues) == 0 {
		return maxCampaigns
	}
	slices.Sort(queues)
	return int(maxCampaigns * slightLag / max(queues[(len(queues)-1)/2], slightLag))
}

// standInTurn stands now if there is room, and otherwise joins the queue.
func (g *Group) standInTurn() {
	switch q := &g.env.campaigns; {
	case g.election.queued:
	case g.desc.Id == pb.MetaRange || len(q.waiting) == 0 && q.hasRoom():
		q.admit(g)
	default:
		g.election.queued, q.waiting = true, append(q.waiting, g)
	}
}

func (q *campaigns) admit(g *Group) {
	q.standing = append(q.standing, g)
	g.Stand()
}

// awaitsTurn reports whether the replica has nothing to do until CallCandidates reaches it.
func (g *Group) awaitsTurn() bool { return g.election.queued && g.wantsToStand() }

// CandidatesWait reports whether CallCandidates is needed, even if no group is awake.
func (e *Env) CandidatesWait() bool { return len(e.campaigns.waiting) > 0 }

// CallCandidates gives the places of the campaigns that have ended to those that wait. It goes with each round of ticks.
func (e *Env) CallCandidates() {
	q := &e.campaigns
	q.withheld = maxCampaigns - e.placesForCampaigns()
	q.standing = slices.DeleteFunc(q.standing, func(g *Group) bool {
		return g.state != raft.StatePreCandidate && g.state != raft.StateCandidate || g.overdue(g.election.next) || g.alone()
	})
	for len(q.waiting) > 0 && q.hasRoom() {
		g := q.waiting[0]
		if q.waiting[0], q.waiting = nil, q.waiting[1:]; g.raw != nil && g.awaitsTurn() {
			q.admit(g)
		} else if g.raw != nil && !g.Led() {
			g.owner.Wake()
		}
		g.election.queued = false
	}
}
