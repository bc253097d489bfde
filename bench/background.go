//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

var (
	givenPeak   = flag.Float64("peak", 0, "the peak `rate` that full-speed or overload would otherwise search for")
	overloadFor = flag.Duration("overload", 5*time.Minute, "how long the overload scenario offers three times the peak")
)

func init() {
	scenarios = append(scenarios,
		scenario{name: "beside-scan", about: "small writes beside full scans", run: (*trial).besideScan, ebbOnly: true},
		scenario{name: "full-speed", about: "the incident and all of its settling, with the deploy at full speed", run: (*trial).fullSpeed, ebbOnly: true},
		scenario{name: "overload", about: "three times the peak for -overload, and the return to normal", run: (*trial).overload, ebbOnly: true},
	)
}

func poissonLoad(mix traffic.Mix, rate float64) traffic.Load {
	return traffic.Load{Mix: mix, Rate: rate, Timeout: requestTimeout, Poisson: true}
}

func (t *trial) independent(ctx context.Context, s traffic.Server, mix traffic.Mix, rate float64, phase string) *traffic.Run {
	return traffic.Start(ctx, s, t.data, poissonLoad(mix, rate), phase)
}

// besideScan scans the overwritten keys again and again, first on an idle cluster and then beside light writes.
// Calm and scans take turns, so that a change in the machine's mood falls on both.
func (t *trial) besideScan(ctx context.Context) error {
	const writers, writeRate, turns = 16, 1000, 3
	if err := t.start(ctx, 0, 0); err != nil {
		return err
	}
	at := t.checked.Record.Newest()
	if err := t.load(ctx); err != nil {
		return err
	}
	want := t.checked.Record.NewAnswer()
	t.checked.Record.Rows(t.data.Fixed().Contains, at)(want.Add)
	idle, err := t.keepScanning(ctx, at, want.Digests[0])
	if err != nil {
		return err
	}
	s, closeAll, err := t.ownClients(writers)
	if err != nil {
		return err
	}
	defer closeAll()
	run := t.independent(ctx, s, traffic.Mix{Puts: 1}, writeRate, "warmup")
	defer run.Stop()
	var beside []float64
	for range turns {
		run.SetPhase("warmup")
		_ = traffic.Sleep(ctx, t.step/3)
		run.SetPhase("calm")
		_ = traffic.Sleep(ctx, t.step)
		run.SetPhase("scan")
		speeds, err := t.keepScanning(ctx, at, want.Digests[0])
		if beside = append(beside, speeds...); err != nil {
			return err
		}
	}
	measured := run.Stop()
	calm, scan := measured.Phase("calm").Writes, measured.Phase("scan").Writes
	t.report("Beside a scan: the scan alone, rows/s", median(idle))
	t.report("Beside a scan: the scan beside writes, rows/s", median(beside))
	t.report("Beside a scan: calm write p50, ms", calm.Millis(50))
	t.report("Beside a scan: write p50, ms", scan.Millis(50))
	t.report("Beside a scan: calm write p99, ms", calm.Millis(99))
	t.report("Beside a scan: write p99, ms", scan.Millis(99))
	t.report("Beside a scan: write p99 ÷ calm", scan.Millis(99)/calm.Millis(99))
	return run.FirstError()
}

// keepScanning scans for a step with no pause, and returns each scan's rows a second. Each must have the given checksum.
func (t *trial) keepScanning(ctx context.Context, at int64, want record.Digest) (speeds []float64, _ error) {
	for began := time.Now(); time.Since(began) < t.step; {
		answer, start := t.checked.Record.NewAnswer(), time.Now()
		if err := t.cluster.scanAll(ctx, t.data, at, func(row traffic.Row) { t.checked.Take(answer, row) }); err != nil {
			return nil, err
		}
		got := answer.Digests[0]
		speeds = append(speeds, float64(got.Count)/time.Since(start).Seconds())
		t.checked.Record.Check(got == want, "a scan as of %d has %v, want %v", at, got, want)
	}
	return speeds, nil
}

func (t *trial) fullSpeed(ctx context.Context) error {
	r, err := t.drill(ctx, 3_000_000, func(c *drill.Config) {
		c.DeployRate, c.RepairOnly, c.Clients = 0, true, rates.Independent
		c.Warmup, c.Duration = 3*t.step, 3*t.step
		if c.Rate = *givenPeak / 2; c.Rate == 0 {
			c.Rate, c.LadderStep = t.from, t.step
		}
	})
	if err != nil {
		return err
	}
	if r.SettleS == 0 {
		return errors.New("the rewind did not settle")
	}
	t.report("Full speed: ops/s offered (half of peak)", r.Offered)
	for _, p := range r.Phases {
		switch p.Name {
		case report.Deploy:
			t.report("Full speed: the bad deploy, keys/s", float64(r.Corrupt)/p.Seconds)
			fallthrough
		case report.Calm, report.Read, report.Settle:
			t.report(fmt.Sprintf("Full speed: p99 in phase %q, ms", p.Name), p.P99)
		}
	}
	t.report("Full speed: as-of read, s", r.ScanS)
	t.report("Full speed: settled after, s", r.SettleS)
	t.report("Full speed: p99 ÷ calm p99", r.IncidentP99/r.CalmP99)
	t.report("Full speed: failed requests", float64(r.Failed))
	return nil
}

// overload offers half of the peak, then three times the peak, and then half again. The peak is at a p99 of 20 ms.
func (t *trial) overload(ctx context.Context) error {
	const afterwards = 30 * time.Second
	if *overloadFor < 10*time.Second {
		return errors.New("-overload must be at least 10s")
	}
	if err := t.start(ctx, 0, 0); err != nil {
		return err
	}
	if err := t.load(ctx); err != nil {
		return err
	}
	s, closeAll, err := t.ownClients(rates.Independent)
	if err != nil {
		return err
	}
	defer closeAll()
	peak := *givenPeak
	if peak == 0 {
		_, best, err := traffic.Climb(t.from, func(rate float64) (traffic.Step, error) {
			step, _, err := t.target(t.cluster, nil).Offer(ctx, s, poissonLoad(traffic.Billing, rate), t.step)
			return step, err
		})
		if peak = best.Served; err != nil || peak == 0 {
			return errors.Join(err, errors.New("no peak was found"))
		}
	}
	// The excess is a second load on top of one that goes on throughout, so its end leaves no gap.
	steady := t.independent(ctx, s, traffic.Billing, peak/2, "warmup")
	defer steady.Stop()
	_ = traffic.Sleep(ctx, t.step)
	steady.SetPhase("calm")
	_ = traffic.Sleep(ctx, 3*t.step)
	steady.SetPhase("overload")
	began, excess := steady.Elapsed(), t.independent(ctx, s, traffic.Billing, 2.5*peak, "overload")
	_ = traffic.Sleep(ctx, *overloadFor)
	steady.SetPhase("afterwards")
	ended, extra := steady.Elapsed(), excess.Stop()
	_ = traffic.Sleep(ctx, afterwards-(steady.Elapsed()-ended))
	measured := steady.Stop()

	calm := measured.Phase("calm").All().Millis(99)
	served := float64(measured.Phase("overload").Ended+extra.Phase("overload").Ended) / (ended - began).Seconds()
	t.report("Overload: peak, ops/s", peak)
	t.report("Overload: served, % of peak", 100*served/peak)
	// A burst leaves its compactions for later, so it is served faster than anything that lasts.
	burst := servedIn(measured, began+time.Second, began+5*time.Second) + servedIn(extra, time.Second, 5*time.Second)
	t.report("Overload: served, % of its first seconds", 100*served/burst)
	t.report("Overload: served in its last tenth, % of peak", 100*(servedIn(measured, ended-*overloadFor/10, ended)+servedIn(extra, *overloadFor*9/10, *overloadFor))/peak)
	t.report("Overload: calm p99, ms", calm)
	t.report("Overload: back to normal after, s", backToNormal(measured, ended, calm))
	return ctx.Err()
}

// servedIn returns the requests a second that succeeded in the whole seconds between two times of a run.
func servedIn(l *latency.Log, from, to time.Duration) (rate float64) {
	seconds := l.Seconds[from/time.Second : to/time.Second]
	for _, s := range seconds {
		rate += float64(s.All().Count()-s.Failed) / float64(len(seconds))
	}
	return rate
}

// backToNormal returns how long after a moment the first five seconds in a row began in which nothing failed, and p99 was
// at most twice the calm's. If there are none, it is the rest of the run.
func backToNormal(l *latency.Log, from time.Duration, calm float64) float64 {
	const lasting = 5
	limit, good, n := 2*calm, 0, int(from/time.Second)+1
	for ; n < len(l.Seconds) && good < lasting; n++ {
		s := l.Seconds[n]
		log.Printf("    second %d afterwards: p99 %.1f ms, %d failed", n-int(from/time.Second), s.All().Millis(99), s.Failed)
		if good++; s.Failed > 0 || s.All().Count() == 0 || s.All().Millis(99) > limit {
			good = 0
		}
	}
	return float64(n-good) - from.Seconds()
}
