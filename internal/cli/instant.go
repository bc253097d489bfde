package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/view"
)

const timeHelp = `A time T is ` + when.Forms + `.
Times without a zone are local, or in --tz.`

// zoneFlag is --tz.
type zoneFlag struct{ loc *time.Location }

func (z *zoneFlag) Type() string { return "zone" }

func (z *zoneFlag) String() string {
	if z.loc == nil {
		return ""
	}
	return z.loc.String()
}

func (z *zoneFlag) Set(name string) (err error) {
	z.loc, err = when.Zone(name)
	return err
}

var localZone = sync.OnceValues(when.Local)

// location is the zone that times are shown in. If TZ cannot be read it is UTC, as every time shown says,
// and instant refuses a time without a zone.
func (a *app) location() *time.Location {
	local, _ := localZone()
	return cmp.Or(a.zone.loc, local, time.UTC)
}

// timeFlag is a time as typed. Only the cluster's clock can give it a meaning.
type timeFlag struct {
	name  string
	typed string
}

func (t *timeFlag) add(cmd *cobra.Command, name, usage string) {
	t.name = "--" + name
	cmd.Flags().StringVar(&t.typed, name, "", usage)
}

func (t *timeFlag) given() bool { return t.typed != "" }

// instant returns the timestamp that a flag names: client.AsOfNow for "now", and 0 if it was not given.
func (a *app) instant(ctx context.Context, t timeFlag) (client.Timestamp, error) {
	switch {
	case !t.given():
		return 0, nil
	case when.IsNow(t.typed):
		return client.AsOfNow, nil
	}
	if _, err := a.parseInstant(t, a.clock()); err != nil { // a typing mistake needs no cluster
		return 0, err
	}
	now, err := view.ClockFor(ctx, a.client, t.typed, a.began, a.location())
	if errors.Is(err, client.ErrClocksDisagree) {
		err = fmt.Errorf("%s: %s may name the wrong moment, so give a timestamp, as from `ebb activity` or `ebb history`: %w", t.name, t.typed, err)
	}
	if err != nil {
		return 0, err
	}
	if a.setClock(now); when.IsAge(t.typed) { // which counts from when it was typed
		a.skew += time.Since(a.began)
	}
	return a.parseInstant(t, now.Time())
}

// parseInstant reads a flag's time, given the present one.
func (a *app) parseInstant(t timeFlag, now time.Time) (client.Timestamp, error) {
	if _, err := localZone(); err != nil && a.zone.loc == nil && when.IsLocal(t.typed) {
		return 0, usagef("%s: %s has no zone, and %w; correct it, or add --tz", t.name, t.typed, err)
	}
	at, err := when.Parse(t.typed, now.In(a.location()))
	if err != nil {
		return 0, usagef("%s: %w", t.name, err)
	}
	return client.Timestamp(at), nil
}

// asOf is instant for a time whose keys are asked for. "None" is true of the time before the cluster,
// but whoever asks that has the wrong time or the wrong cluster.
func (a *app) asOf(ctx context.Context, t timeFlag) (client.Timestamp, error) {
	at, err := a.instant(ctx, t)
	if err != nil {
		return 0, err
	}
	if began := view.BeganAfter(ctx, a.client, at); began != 0 {
		return 0, exitf(exitTooOld, "%s is before this cluster existed: the earliest readable time is %s", a.describe(at), a.describe(began))
	}
	return at, nil
}

// noteSince says so if the changes since a time are all that the cluster has had.
func (a *app) noteSince(ctx context.Context, from client.Timestamp) {
	if began := view.BeganAfter(ctx, a.client, from); began != 0 {
		a.notef("This cluster did not exist at that time. It began, with no keys, at %s.", a.describe(began))
	}
}

// fixedInstant is instant, with "now" turned into a timestamp too.
func (a *app) fixedInstant(ctx context.Context, t timeFlag) (client.Timestamp, error) {
	at, err := a.instant(ctx, t)
	if at == client.AsOfNow {
		return a.client.Now(ctx)
	}
	return at, err
}

// syncClock returns the cluster's time and sets clock by it, so that ages do not depend on this machine's.
func (a *app) syncClock(ctx context.Context) (client.Timestamp, error) {
	now, err := a.client.Clock(ctx)
	if err == nil {
		a.setClock(now)
	}
	return now, err
}

func (a *app) setClock(now client.Timestamp) { a.skew = time.Until(now.Time()) }

func (a *app) clock() time.Time { return time.Now().Add(a.skew).In(a.location()) }

// describe shows a timestamp in a sentence: as a time, exactly, and as an age.
func (a *app) describe(at client.Timestamp) string {
	if a.skew == 0 { // the age is unknown
		return when.Describe(int64(at), at.Time().In(a.location()))
	}
	return when.Describe(int64(at), a.clock())
}

// showTime shows a timestamp in a column.
func (a *app) showTime(at client.Timestamp) string {
	if at == 0 {
		return "-"
	}
	return when.Format(int64(at), a.location())
}

func (a *app) showSecond(at client.Timestamp) string {
	if at == 0 {
		return "-"
	}
	return when.FormatSecond(int64(at), a.location())
}
