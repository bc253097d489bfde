//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/bench/rates"
	switches "github.com/ebbkv/ebb/internal/base/trial"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// A machine's speed drifts by more than most changes gain. So with -turns, a cluster of each system stays up on the same cores,
// and they take short turns under one point's steady load. The drift then falls on all of them alike.

// contender is one of those clusters.
type contender struct {
	*rig
	server traffic.Server
	stats  latency.Stats
	// cost sums its turns' CPU, in µs an operation, and kernel that of the kernel's own threads meanwhile.
	cost, kernel float64
}

// alternate makes one run of a point.
func (o *options) alternate(ctx context.Context, systems []*system, p point, results *table) (err error) {
	var all []*contender
	defer func() {
		for _, c := range slices.Backward(all) {
			err = errors.Join(err, c.stop())
		}
	}()
	mix, seed := pointMixes[p.mix], rand.Uint64()
	for _, s := range systems {
		c := new(contender)
		c.rig, err = (&trial{options: o, system: s, results: results, seed: seed}).startRig(ctx, p.rigKind())
		if all = append(all, c); err != nil {
			return err
		}
		c.prepare(p)
		var closeAll func()
		if c.server, closeAll, err = c.Warm(ctx, rates.Independent, mix.Mix); err != nil {
			return err
		}
		c.Count = nil
		c.onStop(func() error { closeAll(); return nil })
	}
	if variants := strings.Fields(os.Getenv("VARIANTS")); len(variants) > 0 {
		return o.vary(ctx, all[0], variants, rates.Poisson(mix.Mix, o.rate*float64(p.shape.nodes)))
	}
	for range o.turns {
		for _, i := range rand.Perm(len(all)) {
			if err := all[i].takeTurn(ctx, rates.Poisson(mix.Mix, o.rate*float64(p.shape.nodes))); err != nil {
				return err
			}
		}
	}
	for _, c := range all {
		c.Report(p.String()+": server CPU, µs an operation", c.cost/float64(o.turns))
		c.Report(p.String()+": that ÷ the last system's", c.cost/all[len(all)-1].cost)
		c.Report(p.String()+": the kernel's threads, µs an operation", c.kernel/float64(o.turns))
		c.ReportLatency(p.String(), &c.stats)
	}
	return nil
}

func (c *contender) takeTurn(ctx context.Context, load traffic.Load) error {
	before := kernelSeconds()
	step, stats, err := c.Offer(ctx, c.server, load, c.Step)
	if err != nil || step.Failed > 0 {
		return errors.Join(err, fmt.Errorf("%d requests failed", step.Failed))
	}
	c.stats.Add(stats)
	c.cost += 1e6 / step.OpsPerCPU
	c.kernel += 1e6 * (kernelSeconds() - before) / (load.Rate * (c.Step + c.Step/4).Seconds())
	return nil
}

// vary has one cluster's switches take turns. The first variant is the reference.
func (o *options) vary(ctx context.Context, one *contender, variants []string, load traffic.Load) error {
	costs := make([][]float64, len(variants))
	run := traffic.Start(ctx, one.server, one.Data, load, "between")
	for range o.turns {
		for _, i := range rand.Perm(len(variants)) {
			switches.Set(variants[i])
			run.SetPhase("between")
			time.Sleep(o.step / 5)
			run.SetPhase(variants[i])
			began := time.Now()
			cpu, _ := rates.CPUDuring(ctx, one.Pids, o.step)
			costs[i] = append(costs[i], math.Log(1e6*cpu/time.Since(began).Seconds()/load.Rate))
		}
	}
	switches.Set("")
	result := run.Stop()
	// A tenth of the turns at each end are left out, for their flushes and collections.
	trimmed := func(x []float64) (mean, se float64) {
		x = slices.Sorted(slices.Values(x))[len(x)/10 : len(x)-len(x)/10]
		for _, d := range x {
			mean, se = mean+d/float64(len(x)), se+d*d/float64(len(x))
		}
		return math.Exp(mean), 1.4 * math.Sqrt((se-mean*mean)/float64(len(x)))
	}
	for i, name := range variants {
		diffs := slices.Clone(costs[i])
		for n := range diffs {
			diffs[n] -= costs[0][n]
		}
		own, _ := trimmed(costs[i])
		ratio, se := trimmed(diffs)
		s := result.Phase(name)
		fmt.Printf("%-20s %5.1f us %.3f +-%.3f get %.2f %.1f put %.2f %.1f\n", name, own, ratio, se, s.Gets.Millis(50), s.Gets.Millis(99), s.Puts.Millis(50), s.Puts.Millis(99))
	}
	return nil
}
