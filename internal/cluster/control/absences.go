package control

import (
	"context"
	"maps"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A silent node's replicas are rebuilt elsewhere after the grace period, unless it is in maintenance or its whole zone is down.
// Rebuilding a zone would put two replicas of each range in one of the others, fill their disks, and all be undone when it returns.

// absences decides that for one moment. It needs the picture's lock.
type absences struct {
	picture     *picture
	now, grace  time.Duration
	clusterTime int64
	zonesDown   map[string]bool
}

func (p *picture) absences(now time.Duration, clusterTime int64, nodes []*pb.Node, policy *pb.Policy) absences {
	down := zonesDown(nodes, func(n *pb.Node) bool { return p.live(now, n) })
	for zone := range down {
		p.zoneDownAt[zone] = now
	}
	return absences{p, now, micros(policy.GetSettings().GetRepairAfter()), clusterTime, down}
}

// zonesDown returns the zones in which several nodes, and at least nine in ten, are silent.
// It returns none if each replica of a range can still have a zone of its own, as when zones are racks.
func zonesDown(nodes []*pb.Node, live func(*pb.Node) bool) map[string]bool {
	members, silent, down := map[string]int{}, map[string]int{}, map[string]bool{}
	for _, n := range nodes {
		if n.Gone() {
			continue
		}
		if members[n.Zone]++; !live(n) {
			silent[n.Zone]++
		}
	}
	for zone, count := range silent {
		if zone != "" && count > 1 && 10*count >= 9*members[zone] {
			down[zone] = true
		}
	}
	if len(members)-len(down) >= meta.Replicas {
		return nil
	}
	return down
}

// awaitsZone reports whether a silent node is left alone for as long as its zone is down.
func (a absences) awaitsZone(n *pb.Node) bool { return a.zonesDown[n.Zone] && !n.Rebuild }

// graceLeft returns how long it is until a silent node's replicas are rebuilt. The grace begins again when
// a zone comes back, or its first nodes to start would set off the rebuilding of all the rest.
func (a absences) graceLeft(n *pb.Node) time.Duration {
	if n.Rebuild {
		return 0
	}
	since := max(a.picture.heardFrom(a.now, n.Id).at, a.picture.zoneDownAt[n.Zone])
	return max(since-a.now+a.grace, micros(n.MaintainedUntil-a.clusterTime), 0)
}

// endRebuilds withdraws the operator's request for each node that has returned.
func (l *leader) endRebuilds(ctx context.Context, records *meta.Snapshot) error {
	for _, n := range records.Nodes {
		if !n.Rebuild {
			continue
		}
		l.mu.Lock()
		// A node that has only just stopped still counts as live, so it must have reported since the request.
		seen, known := l.rebuildSeen[n.Id]
		back := known && l.picture.heardFrom(seen, n.Id).at > seen
		if !known {
			l.rebuildSeen[n.Id] = l.Runtime.Mono()
		}
		l.mu.Unlock()
		if back {
			if err := l.Meta.EndRebuild(ctx, n.Id); err != nil {
				return err
			}
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.rebuildSeen, func(id uint32, _ time.Duration) bool { return !meta.FindNode(records.Nodes, id).GetRebuild() })
	return nil
}

// absent describes a node that is down.
func (d *diagnosis) absent(n *pb.Node, silent time.Duration) {
	switch left := d.absences.graceLeft(n).Round(time.Second); {
	case n.MaintainedUntil > d.absences.clusterTime:
		d.addf(pb.Problem_NODE_DOWN, 0, n.Id, "node %d (%s) is down for maintenance, which ends in %v",
			n.Id, n.Address, micros(n.MaintainedUntil-d.absences.clusterTime).Round(time.Second))
	case d.absences.awaitsZone(n):
		d.addf(pb.Problem_NODE_DOWN, 0, n.Id, "node %d (%s) is down with its whole zone; start it, or run `ebb nodes rebuild --zone %s` to copy that zone's replicas to the others",
			n.Id, n.Address, text.Command(n.Zone))
	case d.absences.graceLeft(n) > 0:
		d.addf(pb.Problem_NODE_DOWN, 0, n.Id, "node %d (%s) is down; its replicas will be rebuilt elsewhere in %v", n.Id, n.Address, left)
	default:
		d.addf(pb.Problem_NODE_DOWN, 0, n.Id, "node %d (%s) has been down for at least %v; its replicas are rebuilt wherever there is a node for them",
			n.Id, n.Address, silent.Round(time.Second))
	}
}
