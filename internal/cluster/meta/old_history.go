package meta

import (
	"context"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// History is old if it was written before the cluster had version 3. It may lack records of span deletes, so a repair
// of it needs the user's consent. Settings.OldHistoryUntil says when it ends, and must never be too early.
//
// RaiseVersion sets that field as it passes version 3. Release 0.3.0 did not, so it is worked out from what that release stored whenever
// the settings are read without it. Whatever writes the settings next then stores it, before that evidence is overwritten.

// versionSpread is ample time for every node to hear that the version has risen. All were reporting when it did.
const versionSpread = time.Minute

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
