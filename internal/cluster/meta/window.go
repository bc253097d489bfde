package meta

import (
	"cmp"
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Settings' defaults and limits.
const (
	defaultRetention   = 24 * time.Hour
	defaultRangeBytes  = 512 << 20
	defaultRepairAfter = 5 * time.Minute

	shortestSetting = time.Second
	longestSetting  = 10 * 365 * 24 * time.Hour
	smallestRange   = 1 << 10
)

// The horizon and paced time move at most maxSpeed times as fast as the monotonic clock.
const maxSpeed = 2

// horizonSlack is how far, in microseconds, the readable window's edge may run ahead of the
// horizon, which moves only about once a second.
const horizonSlack = maxSpeed * 2_000_000

// window is the records that decide how much history there is.
type window struct {
	settings        *pb.Settings
	settingsWritten int64
	// horizon follows now minus retention, and never falls.
	horizon int64
	// paced follows now. It lags after the clocks jump ahead or the whole cluster has been stopped.
	paced int64
	// ticked is when Advance last ran, or 0, and skippedAtTick is Policy.Skipped.
	ticked, skippedAtTick int64
	now                   int64
}

func windowOf(entries []Entry, now int64) (w window, err error) {
	w.now = now
	for _, e := range entries {
		switch e.Key {
		case horizonKey:
			w.horizon = intOf(e)
		case pacedKey:
			w.paced = intOf(e)
		case tickedKey:
			w.ticked = intOf(e)
		case skippedKey:
			w.skippedAtTick = intOf(e)
		case settingsKey:
			w.settingsWritten = e.At
			w.settings, err = Decode[pb.Settings](e)
		}
	}
	if err == nil && w.settings == nil {
		err = errUnseeded
	}
	return w, err
}

// window reads the window for a transaction that will change it.
func (tx *Tx) window() (window, error) {
	entries, err := tx.List(windowPrefix)
	if err != nil {
		return window{}, err
	}
	w, err := windowOf(entries, tx.at)
	if err != nil || w.settings.Version != pb.SpanDeletesRecorded {
		return w, err
	}
	seeded, err := tx.Peek(seededByKey)
	w.findOldHistory(seeded.At)
	return w, err
}

// Earliest returns the oldest timestamp that can be read without a pin, under a policy that is fresh at now.
func Earliest(p *pb.Policy, now int64) int64 {
	return max(p.GetBegan(), p.GetHorizon(), min(now-p.GetSettings().GetRetention(), p.GetHorizon()+horizonSlack))
}

// Advance moves the horizon and paced time as far as elapsed, a monotonic duration that no other
// call has counted, allows.
func (db *DB) Advance(ctx context.Context, elapsed time.Duration) error {
	step := maxSpeed * elapsed.Microseconds()
	return db.Update(ctx, func(tx *Tx) error {
		w, err := tx.window()
		if err != nil {
			return err
		}
		if err := w.redate(tx); err != nil {
			return err
		}
		tx.putInt(horizonKey, max(w.horizon, min(w.now-w.settings.Retention, w.horizon+step)))
		tx.putInt(pacedKey, max(w.paced, min(w.now, w.paced+step)))
		w.tick(tx)
		return nil
	})
}

// redate mends a window that an earlier release seeded in 1970, and that would take decades to reach the present.
// Its paced time has run at top speed ever since, and so tells for how long the cluster has run.
func (w *window) redate(tx *Tx) error {
	if w.paced >= w.now/2 {
		return nil
	}
	seeded, err := tx.Peek(seededByKey)
	if w.paced < seeded.At/2 {
		w.paced = min(w.now, seeded.At+w.paced/maxSpeed)
		w.horizon = max(w.horizon, w.paced-w.settings.Retention)
	}
	return err
}

// Paced returns paced time, which follows the clock but does not jump with it.
func (db *DB) Paced(ctx context.Context) (int64, error) { return db.begin(ctx).Paced() }

// Paced is DB.Paced as of the snapshot. The commit does not depend on it.
func (tx *Tx) Paced() (int64, error) {
	w, err := tx.peekWindow()
	return w.paced, err
}

// Configure changes the settings that are not zero in change. A shorter retention moves the horizon
// at once. A longer one leaves it where it is, so the window grows only as time passes.
func (db *DB) Configure(ctx context.Context, req *pb.Configure) error {
	change := req.GetSettings()
	if err := CheckSettings(change); err != nil {
		return err
	}
	return db.Once(ctx, nil, func(tx *Tx) error {
		w, err := tx.window()
		if err != nil {
			return err
		}
		if most := req.GetReplacesAtMost(); most > 0 && w.settings.Retention > most {
			return pb.Errorf(pb.Code_CONFLICT, "the retention is now %v, so nothing was changed", time.Duration(w.settings.Retention)*time.Microsecond)
		}
		if change.GetSingleNode() {
			nodes, err := tx.nodes()
			if err = cmp.Or(err, CheckSingleNode(nodes)); err != nil {
				return err
			}
		}
		settings := overlay(change, w.settings)
		if err := cmp.Or(changeAlwaysLeave(settings, req), configureCounters(settings, req, w.now)); err != nil {
			return err
		}
		tx.PutMessage(settingsKey, settings)
		if settings.Retention < w.settings.Retention {
			tx.putInt(horizonKey, max(w.horizon, w.now-settings.Retention))
		}
		return nil
	})
}

// WithDefaults returns settings with the defaults in place of zeros.
func WithDefaults(settings *pb.Settings) *pb.Settings {
	return overlay(settings, &pb.Settings{
		Retention: defaultRetention.Microseconds(), RangeBytes: defaultRangeBytes, RepairAfter: defaultRepairAfter.Microseconds(),
		AlwaysLeave: settings.GetAlwaysLeave(), CountersNamed: settings.GetCountersNamed(), OldHistoryUntil: cmp.Or(settings, new(pb.Settings)).OldHistoryUntil,
		Version: settings.GetVersion(), MendedAt: settings.GetMendedAt(), MendedHorizon: settings.GetMendedHorizon(),
		UntracedUntil:    settings.GetUntracedUntil(),
		UsersUnconfirmed: settings.GetUsersUnconfirmed(), Counters: settings.GetCounters(), NoCounters: settings.GetNoCounters(),
		Indexes:          settings.GetIndexes(),
		CountersRevision: settings.GetCountersRevision(), LostDraws: settings.GetLostDraws(),
	})
}

func overlay(top, base *pb.Settings) *pb.Settings {
	return &pb.Settings{
		Retention:       cmp.Or(top.GetRetention(), base.Retention),
		RangeBytes:      cmp.Or(top.GetRangeBytes(), base.RangeBytes),
		RepairAfter:     cmp.Or(top.GetRepairAfter(), base.RepairAfter),
		CopyRate:        cmp.Or(top.GetCopyRate(), base.CopyRate),
		SingleNode:      top.GetSingleNode() || base.SingleNode,
		AlwaysLeave:     base.AlwaysLeave,
		CountersNamed:   base.CountersNamed,
		Counters:        base.Counters,
		NoCounters:      base.NoCounters,
		Indexes:         base.Indexes,
		Version:         base.Version,
		MendedAt:        base.MendedAt,
		MendedHorizon:   base.MendedHorizon,
		OldHistoryUntil: base.OldHistoryUntil,

		UsersUnconfirmed: base.UsersUnconfirmed,
		UntracedUntil:    base.UntracedUntil,
		CountersRevision: base.CountersRevision,
		LostDraws:        base.LostDraws,
	}
}

// CheckSettings refuses settings that the cluster could not run with. Zeros pass.
func CheckSettings(s *pb.Settings) error {
	s = WithDefaults(s)
	fits := func(micros int64) bool {
		return shortestSetting.Microseconds() <= micros && micros <= longestSetting.Microseconds()
	}
	switch {
	case !fits(s.Retention):
		return pb.Errorf(pb.Code_INVALID, "retention must be from 1 second to 10 years")
	case !fits(s.RepairAfter):
		return pb.Errorf(pb.Code_INVALID, "the wait before repair must be from 1 second to 10 years")
	case s.CopyRateOrDefault() < pb.SlowestCopyRate:
		return pb.Errorf(pb.Code_INVALID, "the copy rate must be at least 8 MiB a second")
	case s.RangeBytes < smallestRange:
		return pb.Errorf(pb.Code_INVALID, "the range size must be at least 1 KiB")
	}
	return nil
}
