package meta

import (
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
		if w.settings.Version < pb.SpanDeletesRecorded && version >= pb.SpanDeletesRecorded {
			w.settings.OldHistoryUntil = new(tx.at) // every node has reported, and so has stopped running the old build
			if split, err := tx.hasSplit(); err != nil {
				return err
			} else if split {
				w.settings.MendedAt = pb.Unmended
			}
		}
		w.settings.Version = version
		tx.PutMessage(settingsKey, w.settings)
		return nil
	})
	return raised && err == nil, err
}

// HasSplit reports whether any range may have been split since the cluster began.
func (db *DB) HasSplit(ctx context.Context) (split bool, err error) {
	err = db.Update(ctx, func(tx *Tx) error {
		split, err = tx.hasSplit()
		return err
	})
	return split, err
}

// hasSplit goes by whether any range id has been reserved since Seed.
func (tx *Tx) hasSplit() (bool, error) {
	if restored, err := tx.restored(); restored || err != nil {
		return true, err
	}
	seeded, err := tx.Get(seededByKey)
	if err != nil {
		return false, err
	}
	reserved, err := tx.Get(nextRangeKey)
	return reserved.At != seeded.At, err
}

// NoteMended records that the mislaid span deletes of every node had been mended by a timestamp.
func (db *DB) NoteMended(ctx context.Context, at int64) error {
	return db.Update(ctx, func(tx *Tx) error {
		w, err := tx.window()
		if err == nil && w.settings.MendedAt == pb.Unmended {
			w.settings.MendedAt, w.settings.MendedHorizon = at, w.horizon
			tx.PutMessage(settingsKey, w.settings)
		}
		return err
	})
}
