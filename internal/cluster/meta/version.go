package meta

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Require fails unless a gate is open. what names whatever needs it.
func (db *DB) Require(ctx context.Context, gate pb.Gate, what string) error {
	w, err := db.begin(ctx).peekWindow()
	if err != nil {
		return err
	}
	return (&pb.Policy{Settings: w.settings}).Require(gate, what)
}

// RaiseVersion moves the cluster version up to version, given the nodes that can run at it. It changes
// nothing if the version is as high already, or if the registry has a node besides those, which may just have joined.
func (db *DB) RaiseVersion(ctx context.Context, version uint32, able []uint32) (raised bool, err error) {
	err = db.Update(ctx, func(tx *Tx) error {
		w, err := tx.window()
		if err != nil {
			return err
		}
		nodes, err := tx.nodes()
		if err != nil {
			return err
		}
		unable := func(n *pb.Node) bool { return !n.Gone() && !slices.Contains(able, n.Id) }
		if raised = w.settings.Version < version && !slices.ContainsFunc(nodes, unable); !raised {
			return nil
		}
		if err := cmp.Or(tx.endOldHistory(w.settings, version), tx.endUntraced(w, version)); err != nil {
			return err
		}
		w.settings.Version = version
		tx.PutMessage(settingsKey, w.settings)
		return nil
	})
	return raised && err == nil, err
}
