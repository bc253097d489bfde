//go:build linux

package main

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// cold repairs damage that later traffic has buried, and that no cache on this machine holds. Each step is timed warm as well.
func (t *trial) cold(ctx context.Context) error {
	plan, err := t.damage(ctx)
	if err != nil {
		return err
	}
	aging := t.steady(ctx, "aging")
	err = traffic.Sleep(ctx, 5*t.step)
	if aging.Stop(); err != nil {
		return err
	}
	for _, step := range []struct {
		name string
		run  func(context.Context, client.RewindPlan) (time.Duration, error)
	}{{"preview", t.timePreview}, {"as-of read", t.timeRead}} {
		for _, state := range []string{"cold", "warm"} {
			if err := t.timeCold(ctx, step.name, state, func() (time.Duration, error) { return step.run(ctx, plan) }); err != nil {
				return err
			}
		}
	}
	var job client.Rewind
	err = t.timeCold(ctx, "rewind", "cold", func() (took time.Duration, err error) {
		job, took, err = t.rewindLive(ctx, plan)
		return took, err
	})
	if err == nil {
		_, err = t.timeScanThen(ctx, int64(job.At), func() { t.enter(job) })
	}
	return err
}

// timeCold times one step under traffic. A cold step that reads next to nothing from disk is an error, unless it is the rewind, which need not.
func (t *trial) timeCold(ctx context.Context, name, state string, step func() (time.Duration, error)) error {
	if state == "cold" {
		if err := t.chill(ctx); err != nil {
			return err
		}
	}
	before, beforeErr := bytesRead(t.cluster)
	run := t.steady(ctx, "step")
	took, err := step()
	latencies := run.Stop().Phase("step").All()
	after, afterErr := bytesRead(t.cluster)
	if err := errors.Join(beforeErr, err, afterErr, run.FirstError()); err != nil {
		return err
	}
	if state == "cold" && name != "rewind" && after-before < uint64(t.data.Harmed()*t.data.ValueSize) {
		return errors.New("the data stayed in memory: TMPDIR must be on a disk")
	}
	what := "Old damage, " + state + " " + name + ": "
	t.report(what+"ms", 1000*took.Seconds())
	t.report(what+"read from disk, MiB", float64(after-before)/(1<<20))
	t.report(what+"p99 of the traffic, ms", latencies.Millis(99))
	return nil
}

func (t *trial) timeRead(ctx context.Context, plan client.RewindPlan) (took time.Duration, err error) {
	start := time.Now()
	_, err = t.timeScanThen(ctx, int64(plan.To), func() { took = time.Since(start) })
	return took, err
}

func (t *trial) timePreview(ctx context.Context, plan client.RewindPlan) (time.Duration, error) {
	plan.NotCounters = []client.Span{client.All()}
	plan.OnlyTag, plan.Dependents = record.BadDeploy.String(), client.CutTransactions // the record judges key by key
	start := time.Now()
	preview, err := t.ebb().client.Preview(ctx, plan)
	if err != nil {
		return 0, err
	}
	defer preview.Close()
	found := preview.Total.Keys() + preview.Total.Conflicts
	t.checked.Record.Check(found == uint64(t.data.Harmed()), "the preview finds %d of %d damaged keys", found, t.data.Harmed())
	return time.Since(start), nil
}

// chill empties the nodes' own caches by restarting them, and then drops their files from the kernel's.
func (t *trial) chill(ctx context.Context) error {
	ebb := t.ebb()
	for node := range nodes {
		ebb.Terminate(node)
		if err := errors.Join(ebb.Restart(node), ebb.AwaitReady(ctx, node), await(ctx, ebb.healthy)); err != nil {
			return err
		}
	}
	if err := errors.Join(await(ctx, ebb.balanced), t.quiet(ctx)); err != nil {
		return err
	}
	return filepath.WalkDir(t.dataDir(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = evict(path)
		}
		if errors.Is(err, fs.ErrNotExist) { // compacted away
			return nil
		}
		return err
	})
}

func evict(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	// The kernel keeps dirty pages whatever it is advised.
	return errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
}

// bytesRead returns what a cluster's processes have fetched from storage, as the kernel counts it.
func bytesRead(c processes) (uint64, error) {
	return sumProcesses(c, func(p procfs.Proc) (uint64, error) {
		io, err := p.IO()
		return io.ReadBytes, err
	})
}
