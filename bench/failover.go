//go:build linux

package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const (
	faultsPerRun  = 3
	probeInterval = 20 * time.Millisecond
)

// kill does not wait for the process to be gone. The kernel can take longer to free its memory than
// the others take to replace it.
func (t *trial) kill(ctx context.Context) error {
	return t.failover(ctx, "killed", func(node int) { _ = syscall.Kill(t.cluster.Pid(node), syscall.SIGKILL) }, t.cluster.Restart)
}

func (t *trial) pause(ctx context.Context) error {
	return t.failover(ctx, "paused", t.cluster.Pause, func(node int) error {
		t.cluster.Resume(node)
		return nil
	})
}

// cut has a cluster and a peak of its own, since every byte passes through a proxy. A leader that its
// clients can still reach is the harder case: it answers their pings, so it must send them away itself.
func (t *trial) cut(ctx context.Context) error {
	t = &trial{options: t.options, system: t.system, results: t.results, proxied: true}
	isolate := func(how string, fromClients bool) error {
		var mend func()
		return t.failover(ctx, how,
			func(node int) { mend = t.cluster.(*ebbCluster).proxies.Isolate(node, fromClients) },
			func(int) error { mend(); return nil })
	}
	err := t.start(ctx, 0, 0)
	if err == nil {
		err = isolate("cut off from all", true)
	}
	if err == nil {
		err = isolate("cut off from the other nodes", false)
	}
	return errors.Join(err, t.stop())
}

func (t *trial) failover(ctx context.Context, how string, harm func(node int), heal func(node int) error) error {
	peak, err := t.plainPeak(ctx)
	if err != nil {
		return err
	}
	var gaps []float64
	var others latency.Stats
	for range faultsPerRun {
		_ = traffic.Sleep(ctx, t.apart)
		run := t.checked.Start(ctx, offered(traffic.Plain, 0.7*peak.Offered), "fault")
		_ = traffic.Sleep(ctx, time.Second)
		// It is asked for only now, since a node that was lately cut off may just have given its leaderships up.
		leader, err := t.cluster.leader(ctx)
		if err != nil {
			run.Stop()
			return err
		}
		start := time.Now()
		harm(leader)
		probeErr := t.writeToEveryRange(ctx)
		gaps = append(gaps, time.Since(start).Seconds())
		healErr := heal(leader)
		others.Add(run.Stop().Phase("fault"))
		if err := errors.Join(probeErr, healErr, await(ctx, t.cluster.healthy), t.quiet(ctx)); err != nil {
			return err
		}
	}
	t.report("Writes resume, leader "+how+": median of 3, s", median(gaps))
	t.report("Writes resume, leader "+how+": worst of 3, s", slices.Max(gaps))
	t.report("Leader "+how+": offered ops/s", 0.7*peak.Offered)
	t.report("Leader "+how+": slowest request, s", others.All().Millis(100)/1000)
	t.report("Leader "+how+": failed requests", float64(others.Failed))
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

// highestPeak climbs three times. One hiccup can halve a ladder's peak, and with it the soak's load.
func (t *trial) highestPeak(ctx context.Context) (traffic.Step, error) {
	highest, err := t.plainPeak(ctx)
	for climbs := 1; climbs < 3 && err == nil; climbs++ {
		var peak traffic.Step
		if peak, err = t.climb(ctx, "plain", t.checked, traffic.Plain); peak.Offered > highest.Offered {
			highest = peak
		}
	}
	return highest, err
}

func (t *trial) elections(ctx context.Context) error {
	peak, err := t.highestPeak(ctx)
	if err != nil {
		return err
	}
	before, beforeErr := t.cluster.elections(ctx)
	ranges, rangesErr := t.countRanges(ctx)
	run := t.checked.Start(ctx, offered(traffic.Plain, peak.Offered), "soak")
	sleepErr := traffic.Sleep(ctx, t.soak)
	stats := run.Stop().Phase("soak")
	after, afterErr := t.cluster.elections(ctx)
	grown, grownErr := t.countRanges(ctx)
	if err := errors.Join(beforeErr, rangesErr, sleepErr, afterErr, grownErr); err != nil {
		return err
	}
	t.report(t.soak.String()+" at peak: offered ops/s", peak.Offered)
	t.report(t.soak.String()+" at peak: elections", float64(after-before))
	t.report(t.soak.String()+" at peak: new ranges, which need one each", float64(grown-ranges))
	t.report(t.soak.String()+" at peak: p99, ms", stats.All().Millis(99))
	t.report(t.soak.String()+" at peak: failed requests", float64(stats.Failed))
	return nil
}

func (t *trial) countRanges(ctx context.Context) (int, error) {
	if !t.system.isEbb {
		return 1, nil
	}
	replicas, err := t.ebb().sum(ctx, func(s client.NodeStatus) int { return s.Replicas })
	return replicas / nodes, err
}
