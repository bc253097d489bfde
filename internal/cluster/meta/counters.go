package meta

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// configureCounters applies all that a request says of counters to settings.
func configureCounters(settings *pb.Settings, req *pb.Configure, now int64) error {
	before := settings.CounterRules().CloneVT()
	if err := cmp.Or(releaseCounters(settings, req), changeCounters(settings, req)); err != nil {
		return err
	}
	counters := keys.CountersOf(settings)
	settings.LostDraws = slices.DeleteFunc(slices.Clone(settings.LostDraws), func(lost *pb.LostDraws) bool { return !counters.Meet(keys.Prefix(lost.Prefix)) })
	if !proto.Equal(before, settings.CounterRules()) {
		reviseCounters(settings, now)
	}
	return nil
}

// reviseCounters goes by the time, so that a recovery which loses a revision does not use its number again.
func reviseCounters(settings *pb.Settings, now int64) {
	settings.CountersRevision = max(settings.CountersRevision+1, now)
}

// changeCounters applies a declaration to settings.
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
