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
	s, closeAll, err := t.connect(ctx, Independent, mix)
	if err != nil {
		return err
	}
	defer closeAll()
	other := *t
	other.Connect = connect
	flooder, closeFlooder, err := other.connect(ctx, floodClients, mix)
	if err != nil {
		return err
	}
	defer closeFlooder()
	steady := func(when string) error {
		step, stats, err := t.Offer(ctx, s, poisson(mix, rate), 2*t.Step)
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
