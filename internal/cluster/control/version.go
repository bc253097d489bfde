package control

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// commonVersion returns the highest cluster version that every node can run at, and those nodes.
// A node that is down may return with any build, so there is no such version until it has.
func (p *picture) commonVersion(now time.Duration, nodes []*pb.Node) (version uint32, able []uint32) {
	version = math.MaxUint32
	for _, n := range nodes {
		if n.Gone() {
			continue
		}
		if !p.live(now, n) {
			return 0, nil
		}
		version, able = min(version, p.heardFrom(now, n.Id).status.Versions.GetNewest()), append(able, n.Id)
	}
	return version, able
}

// raiseVersion moves the cluster version once every node can follow.
func (l *leader) raiseVersion(ctx context.Context, records *meta.Snapshot) error {
	l.mu.Lock()
	version, able := l.picture.commonVersion(l.Runtime.Mono(), records.Nodes)
	l.mu.Unlock()
	if len(able) == 0 || version <= records.Policy.ClusterVersion() {
		return nil
	}
	raised, err := sched.WithLock(ctx, l.counters, func() (bool, error) { return l.Meta.RaiseVersion(ctx, version, able) })
	if !raised {
		return err
	}
	l.Logger.Info("the cluster version has moved", "version", version)
	return l.publish(ctx)
}

// noteMended records that the mending of mislaid span deletes has ended, once every node has said so of its own.
func (l *leader) noteMended(ctx context.Context, records *meta.Snapshot) error {
	if records.Policy.GetSettings().GetMendedAt() != pb.Unmended {
		return nil
	}
	l.mu.Lock()
	pending := slices.ContainsFunc(records.Nodes, func(n *pb.Node) bool {
		return !n.Gone() && !l.picture.heardFrom(l.Runtime.Mono(), n.Id).status.GetStore().GetMended()
	})
	l.mu.Unlock()
	if pending {
		return nil
	}
	// Each report has brought its sender's clock, which had passed the stamps of what it had the ranges log.
	if err := l.Meta.NoteMended(ctx, l.Clock.Stamp()); err != nil {
		return err
	}
	return l.publish(ctx)
}

// checkJoiner refuses a build that could not run in the cluster. If the version moves while
// the node registers, the node finds that out from its first policy, and stops.
func (l *leader) checkJoiner(hello *pb.HelloResult) error {
	records, err := l.recent()
	if err == nil && hello.Versions.GetNewest() < records.Policy.ClusterVersion() {
		return pb.Errorf(pb.Code_INVALID, "the cluster is at version %d, and the node's build (%s) runs at %s",
			records.Policy.ClusterVersion(), hello.Version, hello.Versions.Format())
	}
	return err
}

// version names the nodes that keep the cluster version below what some node's build offers.
func (d *diagnosis) version(f Facts) {
	version := f.Policy.ClusterVersion()
	offered := version
	for _, s := range d.status.Nodes {
		offered = max(offered, s.Versions.GetNewest())
	}
	for _, s := range d.status.Nodes {
		switch n := s.Node; {
		case offered == version || n.Gone():
		case !s.Live:
			d.addf(pb.Problem_VERSION_HELD, 0, n.Id, "node %d (%s) holds the cluster at version %d: start it with a build that has version %d, "+
				"or run `ebb nodes lost %d` if it is gone for good", n.Id, n.Address, version, offered, n.Id)
		case s.Versions.GetNewest() < offered:
			d.addf(pb.Problem_VERSION_HELD, 0, n.Id, "node %d (%s) holds the cluster at version %d: its build (%s) lacks version %d, so upgrade it",
				n.Id, n.Address, version, s.Version, offered)
		}
	}
}
