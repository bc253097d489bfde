package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// updated returns what is known after an update from the meta leader. It ignores one from a deposed
// leader's older reading, so the policy is always one consistent reading, and never an earlier one.
func updated(k *pb.Known, u *pb.Update) *pb.Known {
	next := copyOf(k)
	if u.Edition.At < k.Edition.GetAt() {
		return next
	}
	rules := cmp.Or(u.Rules, k.Policy)
	next.Edition, next.RulesAt = u.Edition, 0
	next.Erased = cmp.Or(u.Erased, k.Erased)
	next.Policy = &pb.Policy{
		Settings: rules.Settings, Horizon: u.Horizon, Began: rules.Began, Doubts: rules.Doubts, Pins: rules.Pins, Lost: rules.Lost, Abandoned: rules.Abandoned,
		Unrestored: rules.Unrestored, Ticked: u.Ticked, Skipped: rules.Skipped, Forgotten: rules.Forgotten,
	}
	next.Nodes = merged(k.Nodes, u.Nodes, func(old, registered *pb.Node) *pb.Node { return combine(registered, old) })
	if forgot := func(n *pb.Node) bool { return rules.Forgot(n.Id) }; rules.Forgotten != nil && slices.ContainsFunc(next.Nodes, forgot) {
		next.Nodes = slices.DeleteFunc(slices.Clone(next.Nodes), forgot) // it came by another node's word
	}
	if u.Users != nil {
		next.Users = u.Users.Users
	}
	return next
}

// told returns what is known after another node's word, which counts only for moves and departures.
func told(k *pb.Known, news []*pb.Node) *pb.Known {
	next := copyOf(k)
	news = slices.DeleteFunc(slices.Clone(news), func(n *pb.Node) bool { return isStranger(k, n.Id, n.Token) })
	next.Nodes = merged(k.Nodes, news, combine)
	for _, n := range news {
		if n.State == pb.Node_LOST && !meta.FindNode(k.Nodes, n.Id).Gone() {
			next.Unrecorded = append(slices.Clip(next.Unrecorded), n.Id)
		}
	}
	return next
}

// combine returns base, but for a later address or a departure that only other knows of.
func combine(base, other *pb.Node) *pb.Node {
	if other.Token != base.Token {
		return base
	}
	moved, left := other.Revision > base.Revision, other.Gone() && !base.Gone()
	if moved || left {
		base = base.CloneVT()
	}
	if moved {
		base.Address, base.Zone, base.Revision = other.Address, other.Zone, other.Revision
	}
	if left {
		base.State = other.State
	}
	return base
}

// merged returns nodes with news worked in. It returns the same slice if nothing changes.
func merged(nodes, news []*pb.Node, both func(old, news *pb.Node) *pb.Node) []*pb.Node {
	if len(news) == 0 {
		return nodes
	}
	next := slices.Clone(nodes)
	for _, n := range news {
		if i, found := slices.BinarySearchFunc(next, n, func(a, b *pb.Node) int { return cmp.Compare(a.Id, b.Id) }); found {
			next[i] = both(next[i], n)
		} else {
			next = slices.Insert(next, i, n)
		}
	}
	if slices.Equal(next, nodes) {
		return nodes
	}
	return next
}

// sameNodes tells in constant time whether merged has left a list alone.
func sameNodes(a, b []*pb.Node) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

func copyOf(k *pb.Known) *pb.Known {
	return &pb.Known{Edition: k.Edition, Policy: k.Policy, Nodes: k.Nodes, Users: k.Users, Meta: k.Meta, Unrecorded: k.Unrecorded, Erased: k.Erased, RulesAt: k.RulesAt}
}

// worthSaving reports whether a restart would be misled by the saved knowledge. A horizon that is a
// little old only lets reads through that are still answered rightly, so an idle node rarely writes.
func worthSaving(saved, k *pb.Known) bool {
	drift := max(k.Policy.Settings.Retention/8, 10_000_000)
	return saved.Edition.GetRules() != k.Edition.GetRules() || saved.Edition.GetUsers() != k.Edition.GetUsers() ||
		!sameNodes(saved.Nodes, k.Nodes) || len(saved.Unrecorded) != len(k.Unrecorded) ||
		saved.Meta.GetRange().GetGeneration() != k.Meta.GetRange().GetGeneration() ||
		k.Policy.Horizon-saved.Policy.Horizon > drift
}

// saveKnown writes what is known to disk if it has changed materially.
func (m *member) saveKnown() error {
	if !worthSaving(m.saved.Load(), m.known.Load()) {
		return nil
	}
	_, err := sched.WithLock(context.Background(), m.saving, func() (*pb.Known, error) {
		known := m.known.Load()
		err := m.write(knownFile, known)
		if err == nil {
			m.saved.Store(known)
		}
		return nil, err
	})
	return err
}

// learn replaces what is known with change's result, and puts it in force.
func (m *member) learn(change func(*pb.Known) *pb.Known) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.known.Load()
	next := change(old)
	next.Meta = m.router.Directory().Meta()
	m.known.Store(next)
	if !sameNodes(old.Nodes, next.Nodes) {
		m.noteLosses(old.Nodes, next.Nodes)
		m.router.Directory().SetNodes(next.Nodes)
	}
	if old.Erased != next.Erased {
		m.store.SetErased(next.Erased)
	}
	if old.Policy != next.Policy {
		m.node.cfg.NoteVersion(next.Policy.ClusterVersion())
		m.store.SetPolicy(m.policy())
	}
	if old.Policy.GetSettings().GetIndexes() != next.Policy.GetSettings().GetIndexes() {
		m.indexes.Follow()
	}
}

func (m *member) policy() *pb.Policy { return m.known.Load().Policy }
