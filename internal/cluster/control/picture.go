package control

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// liveFor is how long a report shows that its node is up. Nodes report about once a second.
const liveFor = 3 * time.Second

// maxListed bounds one page of ranges or routes.
const maxListed = 4096

// picture is the cluster as its nodes have reported it. The meta leader keeps one up to date; while
// there is no leader, any node can draw one from a survey. It is not safe for concurrent use.
type picture struct {
	directory
	nodes map[uint32]*heard
	// zoneDownAt is when each zone was last seen to be down.
	zoneDownAt map[string]time.Duration
}

type heard struct {
	status   *pb.NodeStatus // nil before the first report
	capacity *pb.Capacity
	// at is the time of the last report, or else when the node was first missed.
	at time.Duration
}

// newPicture returns a picture in which no node has reported.
func newPicture() *picture {
	return &picture{directory: newDirectory(), nodes: map[uint32]*heard{}, zoneDownAt: map[string]time.Duration{}}
}

// take enters a report, and reports whether any route changed.
func (p *picture) take(now time.Duration, r *pb.Report) bool {
	id := r.Status.Node.Id
	p.nodes[id] = &heard{status: r.Status, capacity: r.Capacity, at: now}
	return p.record(now, id, r.Ranges, r.Full)
}

// heardFrom returns the last word from a node. Silence counts from the first time of asking, so a
// new leader gives every node the whole grace period.
func (p *picture) heardFrom(now time.Duration, id uint32) *heard {
	if p.nodes[id] == nil {
		p.nodes[id] = &heard{at: now}
	}
	return p.nodes[id]
}

func (p *picture) live(now time.Duration, n *pb.Node) bool {
	h := p.heardFrom(now, n.Id)
	return h.status != nil && now-h.at < liveFor && !n.Gone()
}

// ranges returns up to limit states that tile the start of span, and whether all have settled.
// Keys that no node has spoken for appear as range 0.
func (p *picture) ranges(now time.Duration, span *pb.Span, limit uint32) (states []*pb.RangeState, settled bool) {
	if limit == 0 || limit > maxListed {
		limit = maxListed
	}
	settled = true
	p.walk(now, span, func(state *pb.RangeState, ok bool) bool {
		states, settled = append(states, state), settled && ok
		return len(states) < int(limit)
	})
	return states, settled
}

// Routes returns the routes of the real ranges among states.
func Routes(states []*pb.RangeState) []*pb.Route {
	routes := make([]*pb.Route, 0, len(states))
	for _, state := range states {
		if state.Route.Range.Id != 0 {
			routes = append(routes, state.Route)
		}
	}
	return routes
}
