//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

func init() {
	deep := func(what string, invoices int) func(*trial, context.Context) error {
		return func(t *trial, ctx context.Context) error { return t.depth(ctx, what, invoices) }
	}
	scenarios = append(scenarios,
		scenario{"shallow", "find and repair 3 million invoices among 3.3 million, cold", deep("Shallow: ", 3_300_000), false, true},
		scenario{"deep", "the same with ten times the data and the later writes, which is 35 times a node's memory", deep("Deep: ", 33_000_000), false, true},
	)
}

// depth times all that support does, over every key, on nodes of 256 MiB whose files are kept out of the kernel's cache.
func (t *trial) depth(ctx context.Context, what string, invoices int) error {
	began, err := t.startDeep(ctx, invoices)
	if err == nil {
		_, err = t.checked.Deploy(ctx, traffic.Bulk{Splits: t.data.Splits(200, 0), Width: 32, Progress: func(int) {}})
	}
	if err == nil {
		err = errors.Join(t.bury(ctx), t.chill(ctx))
	}
	if err != nil {
		return err
	}
	defer t.keepCold(ctx)()
	calm := t.steady(ctx, "calm")
	defer calm.Stop()
	if err := traffic.Sleep(ctx, t.step); err != nil {
		return err
	}
	calm.SetPhase("repair")
	job, err := t.findAndRepair(ctx, what, began)
	if err != nil {
		return err
	}
	measured := calm.Stop()
	t.report(what+"calm p99, ms", measured.Phase("calm").All().Millis(99))
	t.report(what+"p99 meanwhile, ms", measured.Phase("repair").All().Millis(99))
	t.checked.Record.Apply(record.Rewind{To: int64(job.To), At: int64(job.At), Only: record.BadDeploy, Tag: record.RewindTag(job.ID)})
	return errors.Join(calm.FirstError(), t.auditDamage(ctx, int64(job.At)))
}

// startDeep loads a cluster, and returns a time before its first write.
func (t *trial) startDeep(ctx context.Context, invoices int) (began client.Timestamp, err error) {
	shape := dataset.Shape{Prefix: "drill/", Seed: rand.Uint64(), Invoices: t.scaled(invoices), Corrupt: t.scaled(3_000_000), Spans: 1, ValueSize: 256, Workers: 1}
	if t.data, err = dataset.New(shape, 0); err != nil {
		return 0, err
	}
	options, splits := t.ebbOptions(t.dataDir()), t.data.Splits(200, 0)
	options.NodeArgs = func(int) []string { return []string{"--memory", "256MiB"} }
	for _, k := range splits {
		options.SplitKeys = append(options.SplitKeys, t.data.Bytes(k))
	}
	c := &ebbCluster{}
	if c.Cluster, err = devcluster.Start(ctx, options); err != nil {
		return 0, err
	}
	t.cluster = c
	if c.client, err = client.Open(client.Options{Endpoints: c.Endpoints()}); err == nil {
		began, err = c.client.Now(ctx)
	}
	if err != nil {
		return 0, err
	}
	t.checked = &traffic.Client{Store: c.store(), Data: t.data, Record: record.New(t.data)}
	return began, t.checked.Load(ctx, traffic.Bulk{Splits: splits, Width: 32, Progress: func(int) {}})
}

// bury rewrites one invoice of each account, but only one in four among those that are damaged.
func (t *trial) bury(ctx context.Context) error {
	const accounts = 250
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for _, n := range rand.Perm(t.data.OwnAccounts() / accounts) {
		group.Go(func() error {
			var batch []record.Change
			for i := range accounts {
				if k := t.data.InvoicesOf(t.data.OwnAccount(n*accounts + i)).Start; !t.data.Damaged(k) || i%4 == 0 {
					batch = append(batch, record.Change{Key: k})
				}
			}
			return traffic.WhileBusy(ctx, func(ctx context.Context) error {
				_, err := t.checked.Write(ctx, record.Untagged, batch...)
				return err
			})
		})
	}
	return group.Wait()
}

// keepCold drops the nodes' tables from the kernel's cache again and again, until the function that it returns is called.
func (t *trial) keepCold(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var evicting sync.WaitGroup
	evicting.Go(func() {
		for traffic.Sleep(ctx, 100*time.Millisecond) == nil {
			_ = filepath.WalkDir(t.dataDir(), func(path string, _ fs.DirEntry, _ error) error { // tables come and go meanwhile
				if strings.HasSuffix(path, ".sst") {
					_ = evict(path)
				}
				return nil
			})
		}
	})
	return func() { cancel(); evicting.Wait() }
}

func (t *trial) findAndRepair(ctx context.Context, what string, began client.Timestamp) (client.Rewind, error) {
	db, all, start := t.ebb().client, []client.Span{client.All()}, time.Now()
	chart, err := db.Activity(ctx, all, client.ActivityOptions{From: began})
	if err != nil {
		return client.Rewind{}, err
	}
	charted, bad := time.Now(), record.BadDeploy.String()
	line := slices.IndexFunc(chart.Tags, func(line client.TagActivity) bool { return line.Tag == bad && line.Total == uint64(t.data.Harmed()) })
	if line < 0 {
		return client.Rewind{}, fmt.Errorf("the chart does not show %d bad writes", t.data.Harmed())
	}
	// The record judges key by key.
	preview, err := db.Preview(ctx, client.RewindPlan{Spans: all, To: chart.Tags[line].FirstWrite - 1, NotCounters: []client.Span{client.All()}, OnlyTag: bad, Dependents: client.CutTransactions})
	if err != nil {
		return client.Rewind{}, err
	}
	defer preview.Close()
	previewed, found := time.Now(), preview.Total.Keys()+preview.Total.Conflicts
	t.checked.Record.Check(found == uint64(t.data.Harmed()), "the preview finds %d of %d damaged keys", found, t.data.Harmed())
	job, rewinding, err := t.rewindLive(ctx, preview.Plan)
	t.report(what+"activity, ms", 1000*charted.Sub(start).Seconds())
	t.report(what+"preview, ms", 1000*previewed.Sub(charted).Seconds())
	t.report(what+"repair, ms", 1000*rewinding.Seconds())
	t.report(what+"in all, ms", 1000*time.Since(start).Seconds())
	return job, err
}

// auditDamage compares the damaged keys with the record.
func (t *trial) auditDamage(ctx context.Context, at int64) error {
	damage, answer := t.data.Damage()[0], t.checked.Record.NewAnswer()
	_, err := t.cluster.store().Scan(ctx, t.data.Bytes(damage.Start), t.data.Bytes(damage.End), at, func(row traffic.Row) { t.checked.Take(answer, row) })
	if err == nil {
		t.checked.Record.Audit("the repaired keys", t.checked.Record.Rows(damage.Contains, at), answer, damage.Contains, answer.Digests[0])
	}
	return err
}
