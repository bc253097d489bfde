//go:build integration

package backup

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/drill/ledger"
)

var invoices = flag.Int("invoices", 2_000_000, "the size of the benchmarks' ledger")

const benchNodes = 3

func onTwoCores(i int) []string { return []string{"taskset", "-c", fmt.Sprintf("%d,%d", 2*i, 2*i+1)} }

// usage returns the bytes of versions on all nodes together, and their CPU time.
func usage(b *testing.B, c *client.Client) (bytes, cpu float64) {
	for id := range uint32(benchNodes) {
		n := must(c.NodeStatus(b.Context(), id+1))(b)
		bytes, cpu = bytes+float64(n.Bytes), cpu+n.CPUSeconds
	}
	return bytes, cpu
}

// p99During issues 2,000 invoices a second, whatever their latency, for as long as some work takes.
func p99During(b *testing.B, service *ledger.Service, work func()) time.Duration {
	var mu sync.Mutex
	var latencies []time.Duration
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	running.Go(func() {
		for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Second / 2000) {
			time.Sleep(time.Until(due))
			running.Go(func() {
				began := time.Now()
				if _, err := service.Issue(b.Context(), rand.IntN(service.Tenants()), false); err != nil {
					b.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				latencies = append(latencies, time.Since(began))
			})
		}
	})
	work()
	stop()
	running.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func BenchmarkFolder(b *testing.B) { benchmark(b, devtest.BackupRoot(b)) }
func BenchmarkS3(b *testing.B)     { benchmark(b, s3Root(b)) }

// benchmark takes a ledger through every step once, so run it with -benchtime 1x. Its rates are for each
// node, in bytes of versions before compression. A node backs up a third of the data, and restores all of it.
func benchmark(b *testing.B, root string) {
	ctx, url, schema := b.Context(), newURL(root), ledger.Schema{Prefix: "ledger/", Invoices: *invoices}
	old, c := start(b, root, devcluster.Options{Nodes: benchNodes, SplitKeys: schema.Splits(24), Wrap: onTwoCores})
	service := ledger.New(ledger.Options{Schema: schema, InvoiceSize: 500, Client: func() *client.Client { return c }, Check: checker(b)})
	report := func(value float64, unit string) {
		b.Logf("after %v: %.1f %s", b.Elapsed().Round(time.Second), value, unit)
		b.ReportMetric(value, unit)
	}
	var next atomic.Int64
	var loading errgroup.Group
	for range 16 {
		loading.Go(func() (err error) {
			for n := int(next.Add(1)); n <= service.Tenants() && err == nil; n = int(next.Add(1)) {
				err = service.Open(ctx, n-1)
			}
			return err
		})
	}
	must(0, loading.Wait())(b)
	eventually(b, "compactions to end", func() bool {
		_, before := usage(b, c)
		time.Sleep(time.Second)
		_, after := usage(b, c)
		return after-before < 0.2
	})
	var job client.BackupJob
	backUp := func(full bool) float64 {
		began := time.Now()
		job = must(c.Backup(ctx, url, client.BackupOptions{Full: full, Keep: time.Second}))(b)
		return time.Since(began).Seconds()
	}

	bytes, before := usage(b, c)
	megabytes, took := bytes/benchNodes/1e6, backUp(true)
	_, after := usage(b, c)
	report(megabytes, "data-MB")
	report(float64(job.LastBytes)/1e6, "backup-MB")
	report(megabytes/benchNodes/took, "backup-MB/s")
	report(megabytes/(after-before), "backup-MB/cpu-s")
	report(1e3*backUp(false), "empty-increment-ms")

	calm := p99During(b, service, func() { time.Sleep(5 * time.Second) })
	report(1e3*backUp(false), "increment-ms")
	report(float64(job.LastBytes)/1e6, "increment-MB")
	busy := p99During(b, service, func() { took = backUp(true) })
	report(megabytes/benchNodes/took, "busy-backup-MB/s")
	report(1e3*calm.Seconds(), "calm-p99-ms")
	report(1e3*busy.Seconds(), "busy-p99-ms")
	want := must(service.Books(ctx, job.Chain.To))(b)
	destroy(b, old)

	_, c = start(b, root, devcluster.Options{Nodes: benchNodes, Unformed: true, Wrap: onTwoCores})
	began := time.Now()
	must(c.VerifyBackups(ctx, url, client.VerifyOptions{Latest: true}))(b)
	report(megabytes/benchNodes/time.Since(began).Seconds(), "verify-MB/s")
	began = time.Now()
	restored := must(c.Restore(ctx, url, client.RestoreOptions{}))(b)
	took = time.Since(began).Seconds()
	bytes, after = usage(b, c)
	report(bytes/benchNodes/1e6/took, "restore-MB/s")
	report(bytes/1e6/after, "restore-MB/cpu-s")
	if got := must(service.Books(ctx, restored.At))(b); got.Rows != want.Rows || got.Checksum != want.Checksum {
		b.Errorf("restored %d rows with checksum %x, want %d with %x", got.Rows, got.Checksum, want.Rows, want.Checksum)
	}
}
