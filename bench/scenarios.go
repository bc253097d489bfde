//go:build linux

package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

type scenario struct {
	name, about string
	run         func(*trial, context.Context) error
	shares      bool // runs on the trial's loaded cluster
	ebbOnly     bool
}

// scenarios run in this order: those that leave the least behind come first.
var scenarios = []scenario{
	{"single", "one client, one request at a time", (*trial).single, true, false},
	{"scan", "an as-of scan of a million keys, all overwritten since", (*trial).scan, true, false},
	{"plain", "the plain mix at its peak", (*trial).plain, true, false},
	{"etcd-client", "the same through etcd's client", (*trial).etcdClient, true, false},
	{"hot-account", "conditional transfers that all touch one account", (*trial).hotAccount, true, false},
	{"closed-lag", "closed-timestamp lag, idle and at half of peak", (*trial).closedLag, true, true},
	{"elections", "needless elections at peak, for -soak", (*trial).elections, true, false},
	{"kill", "writes resume after the leader is killed, at 70% of peak", (*trial).kill, true, false},
	{"pause", "writes resume after the leader is paused, at 70% of peak", (*trial).pause, true, false},
	{"cut", "writes resume after the leader is cut off, at 70% of peak", (*trial).cut, false, true},
	{"billing", "the billing mix at its peak, with collection running", (*trial).billing, false, false},
	{"incident", "repair 3 million invoices in 200 ranges, at half of peak", (*trial).incident, false, true},
	{"filtered", "find the same damage, and undo only its tag", (*trial).filtered, false, true},
	{"bytes", "a rewind of ten times the bytes in the same ranges", (*trial).bytes, false, true},
	{"ranges", "a rewind of 4,000 ranges", (*trial).manyRanges, false, true},
	{"spans", "a rewind of 10,000 scattered spans", (*trial).manySpans, false, true},
	{"ascending", "only writes, on ascending keys", (*trial).ascending, false, false},
	{"stacked", "a scan through ten unsettled rewinds", (*trial).stacked, false, true},
	{"aftermath", "what a rewind costs traffic, readers and the disk", (*trial).aftermath, false, true},
	{"undo", "undo a rewind of 3 million rows, beside 30,000 scattered puts a second", undoing{}.run, false, true},
	{"undo-open", "the same, from senders that do not wait for their answers", undoing{open: true}.run, false, true},
	{"undo-early", "the same again, while the rewind still settles", undoing{open: true, early: true}.run, false, true},
	{"cold", "damage that is old, and in no cache", (*trial).cold, false, true},
	{"values", "values of 16 bytes, 16 KiB and 1 MiB", (*trial).values, false, true},
	{"disk", "disk bytes for each retained version", (*trial).disk, false, true},
	{"memory", "data five times a node's memory", (*trial).memory, false, true},
	{"sizes", "every command and protocol, at its usual size and ten times that", (*trial).sizes, false, true},
}

func (t *trial) anyKey() dataset.Key {
	return t.data.OwnLoaded(rand.IntN(t.data.OwnAccounts() * dataset.Slots))
}

func (t *trial) single(ctx context.Context) error {
	var stats latency.Stats
	chooser, random := traffic.NewChooser(t.data, traffic.Plain, 1), rand.New(rand.NewPCG(t.data.Seed, 0))
	for begin := time.Now(); time.Since(begin) < t.step; {
		request, start := chooser.Draw(random), time.Now()
		if err := t.checked.Do(ctx, request); err != nil {
			return err
		}
		stats.Record(latency.Sample{Took: time.Since(start), Write: request.IsWrite()})
	}
	t.report("One request at a time: read p50, ms", stats.Reads.Millis(50))
	t.report("One request at a time: write p50, ms", stats.Writes.Millis(50))
	return nil
}

// scan takes the median of three scans. Comparing the rows with the record is outside the timing.
func (t *trial) scan(ctx context.Context) error {
	at := t.checked.Record.Newest()
	if err := t.load(ctx); err != nil {
		return err
	}
	var rates []float64
	for range 3 {
		rate, err := t.timeScan(ctx, at)
		if err != nil {
			return err
		}
		rates = append(rates, rate)
	}
	t.report("As-of scan: rows/s", median(rates))
	return nil
}

// timeScan returns the rows a second of a scan of every loaded key.
func (t *trial) timeScan(ctx context.Context, at int64) (float64, error) {
	return t.timeScanThen(ctx, at, func() {})
}

// timeScanThen calls update between the scan and its audit, to bring the record up to date.
func (t *trial) timeScanThen(ctx context.Context, at int64, update func()) (float64, error) {
	answer, start := t.checked.Record.NewAnswer(), time.Now()
	if err := t.cluster.scanAll(ctx, t.data, at, func(row traffic.Row) { t.checked.Take(answer, row) }); err != nil {
		return 0, err
	}
	rate := float64(answer.Digests[0].Count) / time.Since(start).Seconds()
	log.Printf("    scan at %.0f/s", rate)
	update()
	all := t.data.Fixed().Contains
	t.checked.Record.Audit("the scan", t.checked.Record.Rows(all, at), answer, all, answer.Digests[0])
	return rate, nil
}

func (t *trial) reportPeak(what string, peak traffic.Step, err error) error {
	if err == nil {
		t.report(what+": ops/s at p99 <= 20 ms", peak.Served)
		t.report(what+": ops per server-CPU-second", peak.OpsPerCPU)
	}
	return err
}

func (t *trial) plain(ctx context.Context) error {
	peak, err := t.plainPeak(ctx)
	return t.reportPeak("Plain mix, own client", peak, err)
}

func (t *trial) etcdClient(ctx context.Context) error {
	const what = "Plain mix, etcd's client"
	ebb, ok := t.cluster.(*ebbCluster)
	if !ok {
		peak, err := t.plainPeak(ctx)
		return t.reportPeak(what, peak, err)
	}
	store, err := openEtcdStore(ebb.Endpoints())
	if err != nil {
		return err
	}
	defer store.close()
	c := &traffic.Client{Store: store, Data: t.data, Record: t.checked.Record}
	if err := c.Get(ctx, 0); status.Code(err) == codes.Unimplemented {
		log.Print("  this build does not speak etcd's protocol")
		return nil
	}
	peak, err := t.climb(ctx, "etcd-client", c, traffic.Plain)
	return t.reportPeak(what, peak, err)
}

// startCollecting gives Ebb a window short enough that it collects throughout a ladder. etcd does not compact.
func (t *trial) startCollecting(ctx context.Context) error {
	const retention = 5 * time.Second
	if err := t.start(ctx, retention, 0); err != nil {
		return err
	}
	if ebb, ok := t.cluster.(*ebbCluster); ok {
		for _, key := range t.data.BalanceSplits(ranges) {
			if err := ebb.client.Split(ctx, key); err != nil {
				return err
			}
		}
		run := t.checked.Start(ctx, offered(traffic.Billing, 10_000), "warmup")
		err := await(ctx, func(ctx context.Context) error {
			statuses, err := ebb.survey(ctx)
			if err == nil && statuses[0].CollectedBytes == 0 {
				return errors.New("nothing has been collected")
			}
			return err
		})
		if run.Stop(); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) billing(ctx context.Context) error {
	if err := t.startCollecting(ctx); err != nil {
		return err
	}
	peak, err := t.climb(ctx, "billing", t.checked, traffic.Billing)
	return t.reportPeak("Billing mix", peak, err)
}

// hotAccount has clients transfer, each as fast as it can, between the first account and others in other ranges.
func (t *trial) hotAccount(ctx context.Context) error {
	const clients = 32
	var mu sync.Mutex
	var stats latency.Stats
	served := make([]int, clients)
	var running sync.WaitGroup
	start, secondRange := time.Now(), t.splits()[0]
	for n := range clients {
		running.Go(func() {
			for time.Since(start) < t.step && ctx.Err() == nil {
				other := t.anyKey()
				if other < secondRange {
					continue
				}
				ctx, cancel := context.WithTimeout(ctx, requestTimeout)
				sent := time.Now()
				err := t.checked.Transfer(ctx, 0, other)
				cancel()
				mu.Lock()
				if stats.Record(latency.Sample{Took: time.Since(sent), Write: true, Failed: err != nil}); err == nil {
					served[n]++
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	t.report("Hot account: transfers/s", float64(stats.Served())/time.Since(start).Seconds())
	t.report("Hot account: slowest transfer, ms", stats.Writes.Millis(100))
	t.report("Hot account: least served of 32 clients ÷ mean", float64(slices.Min(served)*clients)/float64(max(1, stats.Served())))
	t.report("Hot account: failed", float64(stats.Failed))
	return ctx.Err()
}

// closedLag samples what each node reports: the worst lag among its replicas, leaders and followers.
func (t *trial) closedLag(ctx context.Context) error {
	sample := func(measure string) error {
		var lags latency.Histogram
		for start := time.Now(); time.Since(start) < 2*t.step; time.Sleep(rand.N(20 * time.Millisecond)) {
			statuses, err := t.cluster.(*ebbCluster).survey(ctx)
			if err != nil {
				return err
			}
			for _, s := range statuses {
				lags.Record(s.ClosedLag)
			}
		}
		t.report(measure, lags.Millis(99))
		return nil
	}
	peak, err := t.plainPeak(ctx)
	if err != nil {
		return err
	}
	if err := sample("Closed-timestamp lag, idle: p99, ms"); err != nil {
		return err
	}
	defer t.checked.Start(ctx, offered(traffic.Plain, peak.Offered/2), "busy").Stop()
	return sample("Closed-timestamp lag, busy: p99, ms")
}
