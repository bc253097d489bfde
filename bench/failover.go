//go:build linux

package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/drill/dataset"
	"github.com/ebbkv/ebb/internal/drill/traffic"
)

const (
	faultsPerRun  = 3
	probeInterval = 20 * time.Millisecond
)

func (t *trial) kill(ctx context.Context) error {
	return t.failover(ctx, "killed", t.cluster.Kill, t.cluster.Restart)
}

// pause is also how a leader that is cut off looks to the other nodes and to clients: silent, with its connections open.
func (t *trial) pause(ctx context.Context) error {
	return t.failover(ctx, "paused", t.cluster.Pause, func(node int) error {
		t.cluster.Resume(node)
		return nil
	})
}

func (t *trial) failover(ctx context.Context, how string, harm func(node int), heal func(node int) error) error {
	peak, err := t.plainPeak(ctx)
	if err != nil {
		return err
	}
	var gaps []float64
	for range faultsPerRun {
		leader, err := t.cluster.leader(ctx)
		if err != nil {
			return err
		}
		run := t.checked.Start(ctx, offered(traffic.Plain, 0.7*peak.Offered), "fault")
		_ = traffic.Sleep(ctx, time.Second)
		start := time.Now()
		harm(leader)
		probeErr := t.writeToEveryRange(ctx)
		gaps = append(gaps, time.Since(start).Seconds())
		healErr := heal(leader)
		run.Stop()
		if err := errors.Join(probeErr, healErr, await(ctx, t.cluster.healthy), t.quiet(ctx)); err != nil {
			return err
		}
	}
	t.report("Writes resume, leader "+how+": median of 3, s", median(gaps))
	t.report("Writes resume, leader "+how+": worst of 3, s", slices.Max(gaps))
	return nil
}

// writeToEveryRange returns once each range has acknowledged a write. It keeps sending new ones,
// so that a request stuck on the lost leader does not count against the system.
func (t *trial) writeToEveryRange(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var probes sync.WaitGroup
	for _, k := range append([]dataset.Key{0}, t.splits()...) {
		if !t.data.Fixed().Contains(k) {
			continue
		}
		ctx, written := context.WithCancel(ctx)
		probes.Go(func() {
			defer written()
			for ; ctx.Err() == nil; _ = traffic.Sleep(ctx, probeInterval) {
				probes.Go(func() {
					if t.checked.Put(ctx, k) == nil {
						written()
					}
				})
			}
		})
	}
	probes.Wait()
	return ctx.Err()
}

func (t *trial) elections(ctx context.Context) error {
	peak, err := t.plainPeak(ctx)
	if err != nil {
		return err
	}
	before, beforeErr := t.cluster.elections(ctx)
	run := t.checked.Start(ctx, offered(traffic.Plain, peak.Offered), "soak")
	sleepErr := traffic.Sleep(ctx, t.soak)
	stats := run.Stop().Phase("soak")
	after, afterErr := t.cluster.elections(ctx)
	if err := errors.Join(beforeErr, sleepErr, afterErr); err != nil {
		return err
	}
	t.report(t.soak.String()+" at peak: elections", float64(after-before))
	t.report(t.soak.String()+" at peak: p99, ms", stats.All().Millis(99))
	t.report(t.soak.String()+" at peak: failed requests", float64(stats.Failed))
	return nil
}
