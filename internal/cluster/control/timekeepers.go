package control

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// Steward chooses the timekeepers. *epoch.Steward is one.
type Steward interface {
	// Current returns this node's epoch, which may be a second ahead of its reading of the records.
	Current() *pb.Epoch
	// Hear takes the state that a node has reported.
	Hear(node uint32, state *pb.KeeperState)
	// Settle makes any change that is due, and returns why the timekeepers cannot yet spare one of the live nodes.
	Settle(ctx context.Context, live []*pb.Node) error
	// Replace changes the timekeepers without a quorum of them, given the nodes that are attested to be off.
	Replace(ctx context.Context, off []uint32) error
}

// epoch returns the latest that the leader knows of. The caller holds l.mu.
func (l *leader) epoch() *pb.Epoch {
	if own := l.Steward.Current(); own.After(l.records.Epoch) {
		return own
	}
	return l.records.Epoch
}

// withEpoch returns records that have an epoch which a node reports, or the given ones if no newer can be read.
// The node refuses recent dates until it has such records, since the epoch may have come with a doubt.
func (l *leader) withEpoch(ctx context.Context, records *meta.Snapshot, number uint64) *meta.Snapshot {
	if records.Epoch.GetNumber() >= number {
		return records
	}
	newer, _ := sched.WithLock(ctx, l.rereading, func() (*meta.Snapshot, error) {
		if latest, err := l.recent(); err != nil || latest.Epoch.GetNumber() >= number {
			return latest, err
		}
		return l.refresh(ctx)
	})
	return cmp.Or(newer, records)
}

// settleKeepers is the last step of a status that has found nothing wrong, so that the operator may stop or restore the next node.
func (l *leader) settleKeepers(ctx context.Context, live []*pb.Node) []*pb.Problem {
	ctx, cancel := l.Runtime.WithTimeout(ctx, l.Runtime.Remaining(ctx)/2)
	defer cancel()
	var err error
	l.await(ctx, changePatience, func() bool {
		err = l.Steward.Settle(ctx, live)
		return err == nil
	})
	if err != nil {
		return []*pb.Problem{{Kind: pb.Problem_UNDER_REPLICATED, Message: err.Error() + "; stop no node"}}
	}
	return nil
}

// timekeepers counts those that are up. Until an epoch is open, the ones that matter are those of the epoch before.
func (d *diagnosis) timekeepers(f Facts) {
	e := f.Epoch
	if e == nil {
		d.changing = true
		d.addf(pb.Problem_TIMEKEEPERS_UNAVAILABLE, 0, 0, "the meta range has yet to choose the first timekeepers, so no write can be made")
		return
	}
	if !e.Open() {
		e = e.Before()
	}
	d.timekeepersNeedZone(e)
	down := slices.DeleteFunc(e.KeeperIDs(), func(id uint32) bool { return d.live[id] })
	restarted := slices.ContainsFunc(d.status.Nodes, func(s *pb.NodeStatus) bool {
		return s.Live && e.Keeper(s.Node.Id).Restarted(s.Keeper)
	})
	switch up, needed := len(e.Keepers)-len(down), e.Quorum(restarted); {
	case e.Small: // the ranges' problems say it all
	case up < needed:
		d.addf(pb.Problem_TIMEKEEPERS_UNAVAILABLE, 0, 0, "%d of %d timekeepers are up and %d are needed, so no write can be made; start %s, or see `ebb timekeepers replace --help`",
			up, len(e.Keepers), needed, text.Nodes(down))
	case len(d.stopping.others(down)) > 0:
		d.addf(pb.Problem_UNDER_REPLICATED, 0, 0, "%d of %d timekeepers are up", up, len(e.Keepers))
	}
}
