//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// steadyRate is the billing traffic of the scenarios that must load every build alike, whatever its peak.
const steadyRate = 20_000

// longestSettling allows for a busy node, which settles slowly for its first minutes.
const longestSettling = 12 * time.Minute

func (t *trial) ebb() *ebbCluster { return t.cluster.(*ebbCluster) }

// damage starts a cluster and has a bad deploy write every invoice. It returns the plan that repairs them.
func (t *trial) damage(ctx context.Context) (plan client.RewindPlan, err error) {
	if err := t.start(ctx, 0, 1_000_000); err != nil {
		return plan, err
	}
	damage := t.data.Damage()[0]
	plan.Spans, plan.To = []client.Span{{Start: t.data.Bytes(damage.Start), End: t.data.Bytes(damage.End)}}, client.Timestamp(t.checked.Record.Newest())
	if _, err := t.checked.Deploy(ctx, traffic.Bulk{Splits: t.splits(), Width: 32, Progress: func(int) {}}); err != nil {
		return plan, err
	}
	return plan, t.quiet(ctx)
}

// steady starts billing traffic that outwaits any stall, so that no write's outcome is left unknown.
func (t *trial) steady(ctx context.Context, phase string) *traffic.Run {
	return t.checked.Start(ctx, traffic.Load{Mix: traffic.Billing, Rate: steadyRate, Timeout: time.Minute}, phase)
}

// rewindLive rewinds under traffic, until every range serves again. Reads of the spans are not judged until enter is called.
func (t *trial) rewindLive(ctx context.Context, plan client.RewindPlan) (job client.Rewind, took time.Duration, err error) {
	t.checked.Record.Hold()
	start := time.Now()
	for job, err = t.ebb().client.Rewind(ctx, plan); err == nil && !job.Ended(); time.Sleep(5 * time.Millisecond) {
		job, err = t.ebb().client.GetRewind(ctx, job.ID)
	}
	return job, time.Since(start), err
}

// enter brings the record up to date with a rewindLive.
func (t *trial) enter(job client.Rewind) {
	for ended := t.checked.Record.Pending(t.data.Damaged); !ended(); {
		time.Sleep(5 * time.Millisecond)
	}
	t.checked.Record.Apply(record.Rewind{To: int64(job.To), At: int64(job.At), Tag: record.RewindTag(job.ID)})
}

// aftermath measures what one rewind costs while it runs and afterwards. With -baseline it compares two ways of rewinding.
func (t *trial) aftermath(ctx context.Context) error {
	plan, err := t.damage(ctx)
	if err != nil {
		return err
	}
	run := t.steady(ctx, "warmup")
	defer run.Stop()
	if err := t.beforeRewind(ctx, run); err != nil {
		return err
	}
	if err := t.rewindAndSettle(ctx, run, plan); err != nil {
		return err
	}
	measured := run.Stop()
	during := measured.Phase("rewind")
	t.report("Aftermath: longest stall inside the spans, ms", during.Inside.Millis(100))
	t.report("Aftermath: p99 outside them meanwhile, ms", during.Outside.Millis(99))
	for _, phase := range []string{"before", "just after"} {
		reads := measured.Phase(phase).Reads
		t.report("Aftermath: read p50 "+phase+", ms", reads.Millis(50))
		t.report("Aftermath: read p99 "+phase+", ms", reads.Millis(99))
	}
	return run.FirstError()
}

func (t *trial) beforeRewind(ctx context.Context, run *traffic.Run) error {
	at, err := t.ebb().client.Now(ctx)
	if err != nil {
		return err
	}
	rate, err := t.timeScanThen(ctx, int64(at), func() { time.Sleep(time.Second) })
	if err != nil {
		return err
	}
	t.report("Aftermath: scan before, rows/s", rate)
	run.SetPhase("before")
	return errors.Join(traffic.Sleep(ctx, t.step), t.reportDisk(ctx, "before"))
}

func (t *trial) rewindAndSettle(ctx context.Context, run *traffic.Run, plan client.RewindPlan) error {
	run.SetPhase("rewind")
	job, took, err := t.rewindLive(ctx, plan)
	if err != nil {
		return err
	}
	var settling errgroup.Group
	var settled time.Duration
	settling.Go(func() error {
		start := time.Now().Add(-took)
		defer func() { settled = time.Since(start) }()
		return awaitWithin(ctx, longestSettling, t.ebb().settled)
	})
	t.report("Aftermath: the rewind, ms", 1000*took.Seconds())
	if err := t.reportDisk(ctx, "just after"); err != nil {
		return err
	}
	run.SetPhase("draining") // what a stall has left is not the cost of reading
	time.Sleep(time.Second)
	run.SetPhase("just after")
	time.Sleep(time.Second)
	run.SetPhase("scan")
	rate, err := t.timeScanThen(ctx, int64(job.At), func() { t.enter(job) })
	if err != nil {
		return err
	}
	t.report("Aftermath: scan just after, rows/s", rate)
	if err := settling.Wait(); err != nil {
		return err
	}
	t.report("Aftermath: every replica has the versions after, s", settled.Seconds())
	return t.reportDisk(ctx, "once settled")
}

func (t *trial) reportDisk(ctx context.Context, when string) error {
	size, err := t.ebb().sum(ctx, func(s client.NodeStatus) int { return int(s.DiskBytes) })
	t.report(fmt.Sprintf("Aftermath: disk %s, MiB a node", when), float64(size)/nodes/(1<<20))
	return err
}
