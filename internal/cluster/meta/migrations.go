package meta

import (
	"context"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// This file has the conversions of the settings. The other migrations are in cluster/node.
//
// History is old if it was written before the cluster had version 3. It may lack records of span deletes, so a repair
// of it needs the user's consent. Settings.OldHistoryUntil says when it ends, and must never be too early.
//
// RaiseVersion sets that field as it passes version 3. Release 0.3.0 did not, so it is worked out from what that release stored whenever
// the settings are read without it. Whatever writes the settings next then stores it, before that evidence is overwritten.

// versionSpread is ample time for every node to hear that the version has risen. All were reporting when it did.
const versionSpread = time.Minute

// endOldHistory notes in the settings that they are about to pass to a version.
func (tx *Tx) endOldHistory(settings *pb.Settings, version uint32) error {
	if settings.Version >= pb.SpanDeletesRecorded || version < pb.SpanDeletesRecorded {
		return nil
	}
	settings.OldHistoryUntil = new(tx.at) // every node has reported, and so has stopped running the old build
	split, err := tx.hasSplit()
	if split {
		settings.MendedAt = pb.Unmended
	}
	return err
}

// findOldHistory fills in OldHistoryUntil for a cluster that release 0.3.0 has left at version 3, given when it began.
func (w *window) findOldHistory(began int64) {
	switch s := w.settings; {
	case s.OldHistoryUntil != nil || s.Version != pb.SpanDeletesRecorded:
	case s.MendedAt != 0 && s.MendedAt != pb.Unmended: // each node began to mend when it heard of version 3
		s.OldHistoryUntil = new(s.MendedAt)
	case w.settingsWritten == began: // the version has never risen
		s.OldHistoryUntil = new(int64(0))
	default: // it rose no later than the last write of the settings, if at all: see NoteNoOldHistory
		s.OldHistoryUntil = new(w.settingsWritten + versionSpread.Microseconds())
	}
}

// OldHistoryUntil is pb.Policy.OldHistoryUntil as of now.
func (db *DB) OldHistoryUntil(ctx context.Context) (int64, error) {
	w, err := db.begin(ctx).window()
	if err != nil {
		return math.MaxInt64, err
	}
	return (&pb.Policy{Settings: w.settings}).OldHistoryUntil(), nil
}

// NoteNoOldHistory records a founder's knowledge that the cluster began at version 3 or later.
func (db *DB) NoteNoOldHistory(ctx context.Context) error {
	return db.Update(ctx, func(tx *Tx) error {
		if restored, err := tx.restored(); restored || err != nil { // its founders know nothing of where its history began
			return err
		}
		w, err := tx.window()
		if err == nil && w.settings.GetOldHistoryUntil() != 0 {
			w.settings.OldHistoryUntil = new(int64(0))
			tx.PutMessage(settingsKey, w.settings)
		}
		return err
	})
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
