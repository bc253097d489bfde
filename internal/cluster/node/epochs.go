package node

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/epoch"
)

// epochFile holds the latest epoch of timekeepers that the node has heard of. It is apart from knownFile,
// since it must be quick to write, and since earlier builds refuse a file with fields that they do not know.
const epochFile = "epoch"

func init() {
	register(service{run: func(m *member) { m.epochs.Run(m.ctx) }})
	register(service{run: func(m *member) { m.steward.Run(m.ctx) }})
	register(service{run: func(m *member) { m.reverts.Run(m.ctx) }})
	serveInTask[pb.Request_ReplaceKeepers](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		replace := &pb.ReplaceKeepers{Off: req.GetReplaceKeepers().GetOff()}
		_, err := m.router.Meta(ctx, &pb.Request{Op: &pb.Request_ReplaceKeepers{ReplaceKeepers: replace}})
		return &pb.Response{}, err
	})
}

// loadEpochs connects package epoch to the node. It comes before the store opens.
func (m *member) loadEpochs() error {
	stored := &pb.Epoch{}
	if err := m.node.folder.readInPlace(epochFile, stored); errors.Is(err, fs.ErrNotExist) {
		stored = nil
	} else if err != nil {
		return err
	}
	m.epochs = epoch.NewTracker(epoch.Config{
		Runtime: m.rt, Logger: m.log, Clock: m.clock, Self: m.id, Meta: m.records, Call: m.router.Node,
		Nodes: func() []*pb.Node { return m.known.Load().Nodes }, Save: m.saveEpoch, Health: m.keeperHealth, Changed: m.epochChanged, Report: m.wake.Notify,
	}, stored)
	m.steward = epoch.NewSteward(m.epochs, func() (*pb.Route, bool) { return m.store.MetaRoute() }, m.hasSoleVoter)
	m.reverts = epoch.NewRevertWatch(m.epochs, m.node.Reverted)
	return nil
}

// epochChanged must not block.
func (m *member) epochChanged() { m.store.Wake() }

// saveEpoch writes in place, since keepers with full disks that could not be sealed would stop every write in the cluster.
// Where that takes room all the same, it spends the ballast only for a seal.
func (m *member) saveEpoch(e *pb.Epoch, urgent bool) error {
	for {
		err := m.node.folder.writeInPlace(epochFile, e)
		if err == nil {
			m.store.SavedEpoch(e.Number)
			return m.ctx.Err() // a node that is stopping may have written its record without this epoch
		}
		if !urgent || !m.store.MakeRoom(err) {
			return err
		}
	}
}

func (m *member) keeperHealth() *pb.KeeperState {
	return &pb.KeeperState{
		Fit:       m.clock.IsSet() && m.store.ClockBound() != 0 && m.store.Serving() && !m.couldForgetSeal(),
		Unwilling: m.stopping.Load() || m.store.Ailing(), Trusted: m.store.Trusted(), Continues: m.store.Continues(),
	}
}

// couldForgetSeal reports whether the node must not yet help to end a small epoch. If it did, and then went back to an old disk,
// it would have to be reminded by resyncing from both neighbours. But a token that is still unused needs only its holder, who may never have heard.
func (m *member) couldForgetSeal() bool {
	e := m.epochs.Current()
	if !e.Open() {
		e = e.Before()
	}
	return e.GetSmall() && e.Keeper(m.id) != nil && !m.store.Admitted()
}

// hasSoleVoter reports whether a single node may be a quorum of some range. A range that has yet to report counts as such.
func (m *member) hasSoleVoter() bool {
	// A cluster that was just founded need not wait for the reports, since no replica moves before the first epoch.
	if route, _ := m.store.MetaRoute(); m.epochs.Current() == nil && m.node.enteredNow.Load() {
		return len(route.GetRange().Voters()) < 3
	}
	return slices.ContainsFunc(m.activeNodes(), func(n *pb.Node) bool {
		return m.control.MayServe(func(id uint32) bool { return id == n.Id })
	})
}
