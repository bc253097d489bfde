package meta

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// StoredSettings is one reading of the settings. The zero value is none.
type StoredSettings struct {
	*pb.Settings
	entry Entry
}

func storedSettings(e Entry, err error) (StoredSettings, error) {
	if err != nil {
		return StoredSettings{}, err
	}
	settings, err := Decode[pb.Settings](e)
	return StoredSettings{settings, e}, err
}

// AlwaysLeave returns the stored settings, which say what every rewind leaves.
func (db *DB) AlwaysLeave(ctx context.Context) (StoredSettings, error) {
	return storedSettings(db.Get(ctx, settingsKey))
}

// SettingsLike returns the settings, and makes the commit depend on them.
// A transaction that has read nothing takes them to be as in an earlier reading, and so needs no round trip.
func (tx *Tx) SettingsLike(earlier StoredSettings) (StoredSettings, error) {
	if tx.at != 0 || earlier.Settings == nil {
		return storedSettings(tx.Get(settingsKey))
	}
	tx.dependOn(earlier.entry)
	return earlier, nil
}

// changeAlwaysLeave applies that part of a request to settings.
func changeAlwaysLeave(settings *pb.Settings, req *pb.Configure) (err error) {
	if len(req.GetAlwaysLeave())+len(req.GetStopLeaving()) == 0 {
		return nil
	}
	settings.AlwaysLeave, err = keys.ChangePrefixes(settings.AlwaysLeave, req.AlwaysLeave, req.StopLeaving, keys.AlwaysLeftPrefixes)
	settings.CountersNamed = len(settings.AlwaysLeave) > 0 && (settings.CountersNamed || req.NamesCounters)
	return err
}
