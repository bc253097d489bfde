package meta

import "github.com/ebbkv/ebb/internal/base/pb"

// endUntraced fills in Settings.UntracedUntil as the settings are about to pass to a version. No release recorded when traces began.
func (tx *Tx) endUntraced(w window, version uint32) error {
	if pb.GateUntraced.OpenAt(w.settings.Version) || !pb.GateUntraced.OpenAt(version) {
		return nil
	}
	seeded, err := tx.Get(seededByKey)
	switch {
	case w.settings.Version < pb.WritesTraced: // every node has reported, and so has stopped running the old build
		w.settings.UntracedUntil = tx.at
	case w.settingsWritten != seeded.At: // the version rose no later than this, if at all
		w.settings.UntracedUntil = min(w.settingsWritten+versionSpread.Microseconds(), tx.at)
	}
	return err
}

// ConfirmResends takes an operator's word that no write without a trace will be sent again.
func (tx *Tx) ConfirmResends() error {
	w, err := tx.window()
	if err == nil && w.settings.UntracedUntil != 0 {
		w.settings.UntracedUntil = 0
		tx.PutMessage(settingsKey, w.settings)
	}
	return err
}
