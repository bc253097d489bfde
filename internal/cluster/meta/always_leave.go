package meta

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// AlwaysLeave returns the stored settings, which say what every rewind leaves.
func (db *DB) AlwaysLeave(ctx context.Context) (*pb.Settings, error) {
	e, err := db.Get(ctx, settingsKey)
	if err != nil {
		return nil, err
	}
	return Decode[pb.Settings](e)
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
