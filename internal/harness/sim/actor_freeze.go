package sim

import (
	"errors"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// freeze adds a freeze, whose name is the call's.
func (a *actor) freeze(spans []check.Span, filter eager.Filter, ttl time.Duration) *check.Freeze {
	ctx, cancel := a.context()
	defer cancel()
	f := &check.Freeze{Spans: spans, Filter: filter}
	a.begin(&f.Call)
	a.record.Freezes = append(a.record.Freezes, f)
	held, err := a.client.Freeze(ctx, f.Name, spansOf(spans), ask.Filter(filter), ttl)
	if f.At, f.Expires = int64(held.At), int64(held.Expires); err == nil {
		a.counts["freeze added"]++
	}
	a.finish(&f.Call, err)
	a.show(&f.Call, *f)
	return f
}

// unfreeze returns nil once a freeze has been released, or is not on record.
func (a *actor) unfreeze(f *check.Freeze) error {
	ctx, cancel := a.context()
	defer cancel()
	if f.Releasing == 0 {
		f.Releasing = a.moment()
	}
	err := a.client.Unfreeze(ctx, f.Name)
	a.logf(a.address, "unfreeze %s: %v", f.Name, err)
	if err == nil && f.Released == 0 && f.Outcome == check.OK {
		f.Released = a.moment()
	}
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

// thaw releases every freeze, and succeeds once none is on record.
func (a *actor) thaw() error {
	ctx, cancel := a.context()
	defer cancel()
	listed, err := a.client.Freezes(ctx)
	for _, left := range listed {
		for _, f := range a.record.Freezes {
			if f.Name == left.Name {
				err = errors.Join(err, a.unfreeze(f))
			}
		}
	}
	return err
}
