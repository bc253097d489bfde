package consensus

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// Nodes never start at the same moment, and the first of each range to be ready would win it. Some nodes would then lead
// every range that they hold, and others none. So each range has a favourite, which all its replicas work out alike.
// Until a replica has known a leader in this incarnation, it leaves the election to the favourite for a while.
//
// Only the first campaign is put off. The replica votes as usual, and stands at once if the favourite turns out to lack entries.

const (
	// A node waits this long from its own start for a favourite to come up: at a restart, and when the cluster is new.
	// Nobody uses a new cluster until all its nodes have started, which a thousand take many seconds to do.
	restartPatience, foundingPatience = 2500 * time.Millisecond, 30 * time.Second
	// favouriteLead is how long a favourite that has come up is given. It may not stand until it has been quiet.
	favouriteLead = lease.Quiet + 4*retryCampaign
)

// precedence is a replica's wait for the favourite.
type precedence struct {
	over bool
	// met is when the favourite was first found to be up, or 0.
	met time.Duration
}

// favourite returns the node that should be a range's first leader after a start. A range that is as the cluster's
// founding laid it out has that one first. Later changes reorder the members, so their ranges take the voters in turn.
func favourite(desc *pb.Range) uint32 {
	if desc.Generation == 1 {
		return desc.Members[0].Node
	}
	voters := desc.Voters()
	return voters[desc.Id%uint64(len(voters))]
}

// givesWay reports whether the replica is still leaving the election to the favourite.
func (g *Group) givesWay() bool {
	p := &g.election.precedence
	if p.over {
		return false
	}
	patience := restartPatience
	if g.desc.Generation == 1 && lastOf(g.log).term <= 1 {
		patience = foundingPatience
	} else if g.desc.Id == pb.MetaRange { // which the others may need in order to serve
		patience = 0
	}
	switch f := g.otherOn(favourite(g.desc)); {
	case f == nil || f.peer.Reluctant || f.peer.Room != pb.Room_AMPLE:
		p.over = true
	case g.env.Leases.ClockBound() == 0 && g.env.Leases.Uptime() < patience:
		p.met = 0 // no leader can keep a lease before the nodes know the time
	case p.met != 0:
		p.over = g.overdue(p.met + favouriteLead)
	case g.env.Leases.Uptime() >= patience:
		p.over = true
	case f.peer.InTouch(g.now()):
		p.met = g.now()
	}
	return !p.over
}
