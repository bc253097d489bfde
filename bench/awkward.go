//go:build linux

package main

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// ascending sends every request to the end of one range.
func (t *trial) ascending(ctx context.Context) error {
	if err := t.start(ctx, 0, 0); err != nil {
		return err
	}
	peak, err := t.climb(ctx, "ascending", t.checked, traffic.Mix{Creates: 1})
	return t.reportPeak("Ascending keys, writes only", peak, err)
}

// stacked damages every invoice, rewinds, undoes nine times without a pause, and scans at once.
func (t *trial) stacked(ctx context.Context) error {
	plan, err := t.damage(ctx)
	if err != nil {
		return err
	}
	meaning := record.Rewind{To: int64(plan.To)}
	before, err := t.timeScan(ctx, meaning.To)
	if err != nil {
		return err
	}
	var done []record.Rewind
	var took time.Duration
	for range 10 {
		start := time.Now()
		job, err := t.ebb().client.Rewind(ctx, plan)
		if err != nil {
			return err
		}
		took, meaning.At, meaning.Tag = time.Since(start), int64(job.At), record.RewindTag(job.ID)
		done = append(done, meaning)
		plan, meaning = client.RewindPlan{Undo: job.ID, Dependents: client.CutTransactions}, record.Rewind{To: meaning.At - 1, Only: meaning.Tag}
	}
	after, err := t.timeScanThen(ctx, done[len(done)-1].At, func() {
		for _, rewind := range done {
			t.checked.Record.Apply(rewind)
		}
	})
	t.report("Ten stacked rewinds: the tenth, ms", 1000*took.Seconds())
	t.report("Ten stacked rewinds: scan before them, rows/s", before)
	t.report("Ten stacked rewinds: scan just after, rows/s", after)
	return err
}

func (t *trial) values(ctx context.Context) error {
	for _, v := range []struct {
		size, corrupt int
		rate          float64
	}{{16, 1_000_000, 5000}, {16 << 10, 20_000, 1000}, {1 << 20, 300, 20}} {
		r, err := t.drill(ctx, max(v.corrupt, int(30/t.scale)), func(c *drill.Config) {
			c.ValueSize, c.Rate, c.Ranges, c.RepairOnly, c.Duration = v.size, v.rate, ranges, true, t.step
		})
		if err != nil {
			return err
		}
		what := text.Bytes(uint64(v.size)) + " values: "
		t.report(what+"as-of read, rows/s", float64(r.ScanRows)/r.ScanS)
		t.report(what+"rewind, ms", 1000*r.RewindS)
		t.report(what+"calm p99 at "+number(v.rate)+" ops/s, ms", r.CalmP99)
	}
	return nil
}

// disk writes every key twice, and measures the tables of a node that has stopped, and so has flushed.
func (t *trial) disk(ctx context.Context) error {
	if err := t.start(ctx, 0, 0); err != nil {
		return err
	}
	if err := t.load(ctx); err != nil {
		return err
	}
	ebb := t.ebb()
	ebb.Terminate(0)
	var size int64
	err := filepath.Walk(ebb.DataDir(0), func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Ext(path) == ".sst" {
			size += info.Size()
		}
		return err
	})
	t.report("Disk bytes for a version of 288, on one replica", float64(size)/float64(2*t.data.OwnAccounts()*dataset.Slots))
	return err
}

// memory gives each node 256 MiB and 1.3 GiB of keys and values. The kernel's page cache is not limited.
func (t *trial) memory(ctx context.Context) error {
	const what = "Data five times memory: "
	r, err := t.drill(ctx, 1_000_000, func(c *drill.Config) {
		c.Invoices, c.RepairOnly, c.Duration = t.scaled(4_300_000), true, t.step
		c.Cluster.NodeArgs = func(int) []string { return []string{"--memory", "256MiB"} }
	})
	if err != nil {
		return err
	}
	var peak uint64
	for _, n := range r.Nodes {
		peak = max(peak, n.PeakMemory)
	}
	t.report(what+"repair of a million invoices, s", r.RepairS)
	t.report(what+"calm p99 at 5,000 ops/s, ms", r.CalmP99)
	t.report(what+"peak of a 256 MiB node, MiB", float64(peak)/(1<<20))
	return nil
}
