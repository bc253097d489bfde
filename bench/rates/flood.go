//go:build linux

package rates

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// floodClients is how many processes a batch job has.
const floodClients = 32

// Flooded measures a steady load, and then the same while some callers, who connect as another user, send all that they can.
func (t *Target) Flooded(ctx context.Context, what string, mix traffic.Mix, rate float64, callers int, connect func(clients int) (traffic.Server, func(), error)) error {
	s, closeAll, err := t.Warm(ctx, Independent, mix)
	if err != nil {
		return err
	}
	defer closeAll()
	other := *t
	other.Connect = connect
	flooder, closeFlooder, err := other.Warm(ctx, floodClients, mix)
	if err != nil {
		return err
	}
	defer closeFlooder()
	steady := func(when string) error {
		step, stats, err := t.Offer(ctx, s, Poisson(mix, rate), 2*t.Step)
		if err != nil || step.Failed > 0 {
			return errors.Join(err, fmt.Errorf("%d requests failed", step.Failed))
		}
		t.Report(what+": "+when+", p99, ms", step.P99)
		t.Report(what+": "+when+", get p99, ms", stats.Gets.Millis(99))
		return nil
	}
	if err := steady("alone"); err != nil {
		return err
	}
	var flood traffic.Step
	var flooding errgroup.Group
	flooding.Go(func() (err error) {
		flood, _, err = other.saturate(ctx, flooder, mix, callers)
		return err
	})
	err = errors.Join(steady("beside the flood"), flooding.Wait())
	t.Report(what+": the flood, ops/s", flood.Served)
	return err
}

// nearPeak is the share of a closed loop's rate that a busy main service is offered.
const nearPeak = 0.7

// Accompanied measures a main service near its peak: alone, beside another user's health checks, and beside that user's steady load.
func (t *Target) Accompanied(ctx context.Context, what string, mix traffic.Mix, rate float64, callers int, connect func(clients int) (traffic.Server, func(), error)) error {
	s, closeAll, err := t.Warm(ctx, floodClients, mix)
	if err != nil {
		return err
	}
	defer closeAll()
	light, closeLight, err := connect(1)
	if err != nil {
		return err
	}
	defer closeLight()
	peak, _, err := t.saturate(ctx, s, mix, callers)
	if err != nil {
		return err
	}
	t.Report(what+": offered, ops/s", nearPeak*peak.Served)
	for _, other := range []struct {
		name string
		rate float64
	}{{"alone", 0}, {"beside checks", 15}, {"beside a steady user", rate}, {"alone again", 0}} {
		stop := func() {}
		if other.rate > 0 {
			run := traffic.Start(ctx, light, t.Data, Poisson(mix, other.rate), "light")
			stop = func() { run.Stop() }
		}
		step, _, err := t.Offer(ctx, s, Poisson(mix, nearPeak*peak.Served), 5*t.Step)
		if stop(); err != nil {
			return err
		}
		t.Report(what+": "+other.name+", ops/s", step.Served)
		t.Report(what+": "+other.name+", p99, ms", step.P99)
		t.Report(what+": "+other.name+", failures", float64(step.Failed))
	}
	return nil
}
