//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ebbkv/ebb/bench/rates"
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
