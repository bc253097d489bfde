package view

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/when"
)

// ClockFor returns the present by which to read what someone has typed. For an age, that is the moment when it was entered.
// The error is client.ErrClocksDisagree if it may name the wrong moment, because cluster time is or was wrong.
func ClockFor(ctx context.Context, db *client.Client, typed string, entered time.Time, zone *time.Location) (client.Timestamp, error) {
	switch {
	case when.IsDated(typed):
		now, err := db.Clock(ctx)
		if err != nil {
			return 0, err
		}
		if at, err := when.Parse(typed, now.Time().In(zone)); err == nil { // a mistake is for the caller to report
			return now, db.CheckDate(ctx, client.Timestamp(at))
		}
		return now, nil
	case when.IsAge(typed):
		local := time.Now().In(zone)
		if at, err := when.Parse(typed, local); err == nil {
			age := local.Sub(time.UnixMicro(at))
			then, err := db.Ago(ctx, age+time.Since(entered))
			return then.Add(age), err
		}
	}
	return db.NodeClock(ctx)
}
