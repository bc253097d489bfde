package meta

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// AlwaysLeave returns the prefixes that every filtered rewind leaves.
func (db *DB) AlwaysLeave(ctx context.Context) ([][]byte, error) {
	e, err := db.Get(ctx, settingsKey)
	if err != nil {
		return nil, err
	}
	settings, err := Decode[pb.Settings](e)
	return settings.GetAlwaysLeave(), err
}

// changeAlwaysLeave applies that part of a request to settings.
func changeAlwaysLeave(settings *pb.Settings, req *pb.Configure) (err error) {
	if len(req.GetAlwaysLeave())+len(req.GetStopLeaving()) == 0 {
		return nil
	}
	if err := (&pb.Policy{Settings: settings}).Require(pb.Version4, "a prefix that is always left"); err != nil {
		return err
	}
	settings.AlwaysLeave, err = keys.ChangeAlwaysLeft(settings.AlwaysLeave, req.AlwaysLeave, req.StopLeaving)
	return err
}
