package meta

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// changeTogether applies that part of a request to settings.
func changeTogether(settings *pb.Settings, req *pb.Configure) (err error) {
	if len(req.GetTogether())+len(req.GetStopTogether()) == 0 {
		return nil
	}
	if err := (&pb.Policy{Settings: settings}).Require(pb.GateTogether, "keeping keys together"); err != nil {
		return err
	}
	settings.Together, err = keys.Together(settings.Together).Change(req.Together, req.StopTogether)
	return err
}
