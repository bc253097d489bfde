//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
)

// drill runs a whole drill on a cluster of its own, in which a quarter of the invoices are not damaged.
func (t *trial) drill(ctx context.Context, corrupt int, adjust func(*drill.Config)) (*report.Report, error) {
	c := drill.Default()
	c.Cluster, c.Seed = t.ebbOptions(t.dataDir()), rand.Uint64()
	c.Corrupt, c.Invoices, c.Duration = t.scaled(corrupt), t.scaled(corrupt*4/3), time.Second
	c.Tell = func(line string) { log.Print(line) }
	adjust(&c)
	r, err := drill.Run(ctx, c)
	if err == nil {
		for _, p := range r.Phases {
			log.Printf("    phase %s: %.1f s, p99 %.1f ms (reads %.1f, writes %.1f, transfers %.1f), max %.0f",
				p.Name, p.Seconds, p.P99, p.ReadP99, p.WriteP99, p.TransferP99, p.Max)
		}
		if r.Wrong > 0 {
			err = fmt.Errorf("wrong answers: %q", r.Examples)
		}
	}
	return r, errors.Join(err, os.RemoveAll(t.dataDir()))
}

// typicalRewind is the median of a drill's rewind, undo and second rewind, in milliseconds.
func typicalRewind(r *report.Report) float64 {
	return 1000 * median([]float64{r.RewindS, r.UndoS, r.RewindAgainS})
}

func (t *trial) incident(ctx context.Context) error {
	r, err := t.drill(ctx, 3_000_000, func(c *drill.Config) {
		c.Rate, c.LadderStep, c.Duration = max(t.from, 0.8*t.system.lastPeak["incident"]), t.step, 2*t.step
		c.RepairOnly = true
	})
	if err != nil {
		return err
	}
	t.system.lastPeak["incident"] = r.Peak
	t.report("Incident: ops/s offered (half of peak)", r.Offered)
	for _, p := range r.Phases {
		if p.Name == report.Deploy { // a busy node slows batches down, which is part of the price of its p99
			t.report("Incident: the bad deploy, keys/s", float64(r.Corrupt)/p.Seconds)
		}
	}
	t.report("Incident: repair, s", r.RepairS)
	t.report("Incident: as-of read, s", r.ScanS)
	t.report("Incident: rewind, ms", 1000*r.RewindS)
	t.report("Incident: longest stall inside the spans, ms", r.LongestStall)
	t.report("Incident: calm p99, ms", r.CalmP99)
	t.report("Incident: p99 ÷ calm p99", r.IncidentP99/r.CalmP99)
	t.report("Incident: the same without the bad deploy", r.RepairP99/r.CalmP99)
	t.report("Incident: failed requests", float64(r.Failed))
	return nil
}

func (t *trial) filtered(ctx context.Context) error {
	r, err := t.drill(ctx, 3_000_000, func(c *drill.Config) { c.Filtered, c.RepairOnly, c.DeployRate = true, true, 0 })
	if err != nil {
		return err
	}
	t.report("Filtered: activity, s", r.ActivityS)
	t.report("Filtered: preview, s", r.PreviewS)
	t.report("Filtered: diff summary, s", r.DiffS)
	t.report("Filtered: rewind, ms", 1000*r.RewindS)
	t.report("Filtered: conflicts", float64(r.Conflicts))
	t.report("Filtered: good writes lost", float64(r.GoodDiscarded))
	return nil
}

func (t *trial) bytes(ctx context.Context) error {
	var took [2]float64
	for i, corrupt := range []int{100_000, 1_000_000} {
		r, err := t.drill(ctx, corrupt, func(c *drill.Config) { c.DeployRate = 0 })
		if err != nil {
			return err
		}
		took[i] = typicalRewind(r)
	}
	t.report("Rewind of 200 ranges, ms", took[0])
	t.report("The same with ten times the bytes, ms", took[1])
	t.report("Ten times the bytes ÷ the first", took[1]/took[0])
	return nil
}

func (t *trial) manyRanges(ctx context.Context) error {
	r, err := t.drill(ctx, 200_000, func(c *drill.Config) { c.Ranges, c.OtherRanges = 4000, 30 })
	if err != nil {
		return err
	}
	t.report(fmt.Sprintf("Rewind of %s ranges, ms", number(float64(r.DamagedRanges))), typicalRewind(r))
	return nil
}

func (t *trial) manySpans(ctx context.Context) error {
	r, err := t.drill(ctx, 0, func(c *drill.Config) { c.Spans, c.Corrupt, c.Invoices = 10_000, 100_000, 250_000 })
	if err != nil {
		return err
	}
	t.report("Rewind of 10,000 scattered spans, ms", typicalRewind(r))
	return nil
}
