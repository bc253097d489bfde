//go:build linux

package rates

import (
	"context"
	"errors"
	"log"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// window is short enough to tell a flush from a collection.
const window = 500 * time.Millisecond

// Timeline offers one rate for Hold, and logs each window's latency. Beside it goes what describe, which is called as each ends, says that the servers did.
func (t *Target) Timeline(ctx context.Context, what string, mix traffic.Mix, rate float64, describe func() string) error {
	s, closeAll, err := t.Warm(ctx, Independent, mix)
	if err != nil {
		return err
	}
	defer closeAll()
	run := traffic.Start(ctx, s, t.Data, Poisson(mix, rate), "warmup")
	err = traffic.Sleep(ctx, t.Step/4)
	describe()
	before, beforeErr := CPUSeconds(t.Pids)
	began := time.Now()
	var described []string
	for err == nil && time.Since(began) < t.Hold {
		run.SetPhase(strconv.Itoa(len(described)))
		err = traffic.Sleep(ctx, window)
		described = append(described, describe())
	}
	after, afterErr := CPUSeconds(t.Pids)
	took, windows := time.Since(began), run.Stop()
	var whole latency.Stats
	var slow, worst float64
	for n, description := range described {
		stats := windows.Phase(strconv.Itoa(n))
		whole.Add(stats)
		all, verdict := stats.All(), "good"
		if worst = max(worst, all.Millis(99)); all.Millis(99) > 1000*traffic.LatencyLimit.Seconds() {
			slow, verdict = slow+1, "slow"
		}
		log.Printf("    %s %d: p50 %.0f p99 %.0f late %.0f %s", verdict, n, all.Millis(50), all.Millis(99), stats.Late.Millis(99), description)
	}
	step := traffic.NewStep(rate, &whole, took, after-before)
	t.Report(what+": ops/s", step.Served)
	t.Report(what+": server CPU, µs an operation", 1e6/step.OpsPerCPU)
	t.Report(what+": p99, ms", step.P99)
	t.Report(what+": the worst window's p99, ms", worst)
	t.Report(what+": slow windows, %", 100*slow/float64(len(described)))
	t.Report(what+": failures", float64(step.Failed))
	t.ReportLatency(what, &whole)
	return errors.Join(err, beforeErr, afterErr)
}
