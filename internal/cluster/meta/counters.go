package meta

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// changeCounters applies that part of a request to settings.
func changeCounters(settings *pb.Settings, req *pb.Configure) (err error) {
	if len(req.GetCounters())+len(req.GetStopCounting()) == 0 && !req.GetNoCounters() {
		return nil
	}
	if err := (&pb.Policy{Settings: settings}).Require(pb.GateCounters, "a declaration of counters"); err != nil {
		return err
	}
	if settings.Counters, err = keys.ChangePrefixes(settings.Counters, req.Counters, req.StopCounting, keys.CounterPrefixes); err != nil {
		return err
	}
	if req.NoCounters && len(settings.Counters) > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "the keys that start with %.100q are declared counters; if they are none, take that back with --stop-counting", settings.Counters[0])
	}
	settings.NoCounters = req.NoCounters
	return nil
}

// DeclareFirstCounters checks and sorts the counters that a new cluster starts with, as a running one would.
func DeclareFirstCounters(settings *pb.Settings) error {
	if len(settings.Counters) == 0 { // no_counters needs no gate: a node that drops it only has repairs ask
		return nil
	}
	req := &pb.Configure{Counters: settings.Counters, NoCounters: settings.NoCounters}
	settings.Counters = nil
	return changeCounters(settings, req)
}
