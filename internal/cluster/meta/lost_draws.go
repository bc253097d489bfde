package meta

import (
	"bytes"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// HoldCounters has the prefixes of counters that meet some spans refuse draws, and reports whether there are any. Every node must know pb.GateCounterRules.
func HoldCounters(settings *pb.Settings, lost []*pb.Span, now int64) (held bool) {
	all := slices.Clone(settings.LostDraws)
	for _, prefix := range settings.Counters {
		if len(keys.Overlapping(lost, keys.Prefix(prefix))) == 0 {
			continue
		}
		if i := slices.IndexFunc(all, func(earlier *pb.LostDraws) bool { return bytes.Equal(earlier.Prefix, prefix) }); i >= 0 {
			all[i] = &pb.LostDraws{Prefix: prefix, Held: true, Floor: all[i].Floor}
		} else {
			all = append(all, &pb.LostDraws{Prefix: prefix, Held: true})
		}
		held = true
	}
	if held { // even if they were held already, since the loss may have undone part of an advance
		settings.LostDraws = all
		reviseCounters(settings, now)
	}
	return held
}

// RecoverCounters is HoldCounters for a recovery, and returns the settings. logged are the latest rules that any range has, or nil.
// The settings take those first if they have lost them. mayHold says why no counter can be held, or is nil.
func (db *DB) RecoverCounters(ctx context.Context, lost []*pb.Span, logged *pb.CounterRules, mayHold error) (settings *pb.Settings, _ error) {
	err := db.Update(ctx, func(tx *Tx) error {
		stored, err := storedSettings(tx.Get(settingsKey))
		if err != nil {
			return err
		}
		settings = stored.Settings
		outdated := logged.GetRevision() > settings.CountersRevision
		if outdated {
			settings.Counters, settings.LostDraws, settings.CountersRevision = logged.Prefixes, logged.LostDraws, logged.Revision
			settings.NoCounters = settings.NoCounters && len(logged.Prefixes) == 0
		}
		held := HoldCounters(settings, lost, tx.Now())
		if held && mayHold != nil {
			return mayHold
		} else if held || outdated {
			tx.PutMessage(settingsKey, settings)
		}
		return nil
	})
	return settings, err
}

// releaseCounters applies an operator's word on lost draws to settings.
func releaseCounters(settings *pb.Settings, req *pb.Configure) error {
	advanced := req.GetAdvanced()
	switch {
	case req.GetConfirmCounters():
		settings.LostDraws = nil
		return nil
	case advanced == nil:
		return nil
	case advanced.By <= 0:
		return pb.Errorf(pb.Code_INVALID, "counters can only be moved ahead, by a number above zero")
	case advanced.Revision != settings.CountersRevision:
		return pb.Errorf(pb.Code_CONFLICT, "a recovery or an operator has changed the rules of the counters meanwhile")
	}
	// A prefix that is not held may have lost draws too, before it was declared.
	all := slices.Clone(settings.LostDraws)
	for _, prefix := range settings.Counters {
		if settings.LogsCounters() && !slices.ContainsFunc(all, func(lost *pb.LostDraws) bool { return bytes.Equal(lost.Prefix, prefix) }) {
			all = append(all, &pb.LostDraws{Prefix: prefix})
		}
	}
	released := make([]*pb.LostDraws, len(all))
	for i, lost := range all {
		floor, fits := keys.Add(lost.Floor, advanced.By)
		if !fits {
			return pb.Errorf(pb.Code_INVALID, "moving the counters under %.100q ahead by %d overflows a signed 64-bit integer", lost.Prefix, advanced.By)
		}
		released[i] = &pb.LostDraws{Prefix: lost.Prefix, Floor: floor}
	}
	settings.LostDraws = released
	return nil
}
