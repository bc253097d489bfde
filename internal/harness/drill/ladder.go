package drill

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// climb finds the peak rate, and sets the rate for the rest of the drill from it.
func (d *drill) climb(ctx context.Context) error {
	d.awaitQuiet(ctx)
	d.tell("Looking for the highest rate with p99 <= %v.", d.LadderLimit)
	steps, peak, err := traffic.ClimbWithin(d.LadderLimit, d.Rate, func(rate float64) (traffic.Step, error) { return d.step(ctx, rate) })
	if err != nil {
		return err
	}
	if peak.Offered == 0 {
		return errors.New("no rate was served within the limit")
	}
	d.report.Ladder, d.report.Peak, d.report.PeakLimit = steps, peak.Served, 1000*d.LadderLimit.Seconds()
	d.Rate = math.Ceil(peak.Offered * d.OfPeak)
	return nil
}

// awaitQuiet lets the nodes finish compacting the load, for a while at most. Steps tried meanwhile fail
// at any rate, and a peak that is too low would make the incident easier.
func (d *drill) awaitQuiet(ctx context.Context) {
	const window, limit, coresPerNode = 500 * time.Millisecond, 20 * time.Second, 0.2
	for start := time.Now(); time.Since(start) < limit; {
		before := d.usage.sample(ctx)
		if traffic.Sleep(ctx, window) != nil {
			return
		}
		if used := d.usage.sample(ctx).CPUSeconds - before.CPUSeconds; used <= coresPerNode*float64(len(d.usage.nodes()))*window.Seconds() {
			return
		}
	}
}

func (d *drill) step(ctx context.Context, rate float64) (traffic.Step, error) {
	var cpu float64
	var took time.Duration
	m, err := d.offer(ctx, rate, func() error {
		_ = traffic.Sleep(ctx, d.LadderStep/4)
		before, start := d.usage.sample(ctx), time.Now()
		d.traffic.SetPhase(report.Calm)
		err := traffic.Sleep(ctx, d.LadderStep)
		d.traffic.SetPhase(report.Warmup)
		took = time.Since(start)
		cpu = d.usage.sample(ctx).CPUSeconds - before.CPUSeconds
		return err
	})
	if err != nil {
		return traffic.Step{}, err
	}
	step, err := team.Lead(ctx, d.team, func() (traffic.Step, error) {
		return traffic.NewStep(rate, m.Log.Phase(report.Calm), took, cpu), nil
	})
	d.tell("%11s a second: p50 %s, p99 %s, %s failed, %s a server CPU-second.",
		report.Rate(rate), report.Millis(step.P50), report.Millis(step.P99), text.Number(step.Failed), report.Rate(step.OpsPerCPU))
	return step, err
}
