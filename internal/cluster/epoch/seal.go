package epoch

import (
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// answers has the states of the nodes that have been sealed, or that could be.
type answers map[uint32]*pb.KeeperState

// quorum reports whether they include a quorum of an epoch's keepers.
func (a answers) quorum(e *pb.Epoch) bool {
	if e.Small && len(e.Keepers) == 2 { // the elder of two nodes is in every quorum of every range
		return a[e.Keepers[0].Node] != nil
	}
	count, restarted := 0, false
	for _, k := range e.Keepers {
		if state := a[k.Node]; state != nil {
			count++
			restarted = restarted || k.Restarted(state)
		}
	}
	// A small epoch leaves old disks to the ranges' restart rule: see open.
	return count >= e.Quorum(restarted && !e.Small)
}

// override seals an epoch that has no quorum left. In its place it takes every node that may be running, since a write's
// timestamp is also on the clocks of the node that acknowledged it and of its replicas.
type override struct {
	// nodes is a fresh reading of the registry.
	nodes []*pb.Node
	// off has the nodes that an operator attests to be off.
	off []uint32
}

// running returns the nodes that must be sealed.
func (o *override) running() (ids []uint32) {
	for _, n := range o.nodes {
		if !n.Gone() && !slices.Contains(o.off, n.Id) {
			ids = append(ids, n.Id)
		}
	}
	return ids
}

// check returns why the answers do not suffice, or nil.
func (o *override) check(e *pb.Epoch, a answers) error {
	answered := func(id uint32) bool { return a[id] != nil }
	if silent := slices.DeleteFunc(o.running(), answered); len(silent) > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "there is no answer from %s either; every node must be running, named as off, or declared lost", text.Nodes(silent))
	}
	// A node that is only off may return. If enough did so unsealed, they could carry on in the old epoch by themselves.
	unsealed := slices.DeleteFunc(e.KeeperIDs(), func(id uint32) bool { return answered(id) || meta.FindNode(o.nodes, id).Gone() })
	if excess := len(unsealed) - e.Quorum(false) + 1; excess > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "the timekeepers on %s could order writes by themselves if they returned; start %d of them, or give up as many with `ebb nodes lost`",
			text.Nodes(unsealed), excess)
	}
	return nil
}

// seal reports whether the answers are enough to end an epoch. o may be nil.
func (a answers) seal(e *pb.Epoch, o *override) bool {
	return a.quorum(e) || o != nil && o.check(e, a) == nil
}

// open seals the epoch before a named one, and learns the named one with its floor. o may be nil.
func (h *Tracker) open(ctx context.Context, named *pb.Epoch, o *override) error {
	old := named.Before()
	asked := old.KeeperIDs()
	if o != nil {
		asked = o.running()
	}
	sealing, enough := h.cfg.Runtime.WithCancel(ctx)
	defer enough()
	var mu sync.Mutex
	sealed, floor := answers{}, old.Floor
	// A small epoch is ended only by one of its own nodes. That one knows of the new epoch before any other is sealed, and
	// tells one that forgets its seal with an old disk. Otherwise two of the three could be unaware when the last seal came.
	suffice := func() bool { return sealed.seal(old, o) && (!old.Small || sealed[h.cfg.Self] != nil) }
	sched.Parallel(h.cfg.Runtime, len(asked), len(asked), func(i int) {
		state, clock, err := h.share(sealing, asked[i], &pb.ShareEpoch{Epoch: named, Seal: true})
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			sealed[asked[i]], floor = state, max(floor, clock)
		}
		if h.Current().After(named) || suffice() {
			enough()
		}
	})
	switch {
	case h.Current().After(named): // another node was quicker
		return nil
	case !suffice():
		return pb.Errorf(pb.Code_UNAVAILABLE, "too few of the timekeepers, %s, could be sealed", text.Nodes(old.KeeperIDs()))
	case old.Small:
		// A sealed node may have an old disk, and so a low clock. But a read of the meta range hears the clocks of a quorum
		// that has caught up, and that range stays on the small epoch's nodes until this one is open: see Epoch.Admits.
		recorded, err := h.cfg.Meta.Epoch(ctx)
		if err != nil {
			return err
		}
		h.Learn(recorded)
		floor = max(floor, h.cfg.Clock.Now())
	}
	h.Learn(&pb.Epoch{Number: named.Number, Keepers: named.Keepers, Small: named.Small, Dated: named.Dated, Floor: floor})
	return nil
}
