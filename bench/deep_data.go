//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/bench/documents"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

var (
	deepMemory = flag.String("deep-memory", "512MiB", "the --memory of the nodes in the deep- scenarios")
	readDelay  = flag.Duration("read-delay", 0, "what the deep- scenarios add to each read of a table, such as 500us")
)

const (
	// deepInvoices are ten times the default memory.
	deepInvoices = 8_800_000
	deepRanges   = 800
)

// deepData is three nodes that each hold JSON invoices of ten times their memory. It serves traffic, and checks each answer.
type deepData struct {
	overwritten
	t   *trial
	ebb *ebbCluster
	// busy marks the keys that a request is using. One whose write has failed stays busy, since its value is unknown.
	busy  []atomic.Bool
	wrong atomic.Pointer[error]
}

func (t *trial) deepOptions() devcluster.Options {
	options := t.ebbOptions(t.dataDir())
	options.NodeArgs = func(int) []string { return []string{"--memory", *deepMemory} }
	options.Wrap = func(node int) []string {
		return append([]string{"env", devcluster.ReadDelayVariable + "=" + readDelay.String()}, t.pinned(node)...)
	}
	return options
}

func (t *trial) loadDeepData(ctx context.Context, ranges int) (*deepData, error) {
	count := t.scaled(deepInvoices)
	d := &deepData{t: t, busy: make([]atomic.Bool, count)}
	d.seed, d.generate, d.writes = rand.Uint64(), documents.Invoice, make([]uint32, count)
	options := t.deepOptions()
	for n := 1; n < ranges; n++ {
		options.SplitKeys = append(options.SplitKeys, d.key(n*count/ranges))
	}
	var err error
	if d.ebb, err = t.startBare(ctx, options); err != nil {
		return nil, err
	}
	d.Client = d.ebb.client
	err = errors.Join(t.newData(0), d.rewrite(ctx, 1))
	log.Printf("    loaded %.1f GB", float64(d.bytes.Load())/1e9)
	return d, err
}

// rewrite writes a random share of the keys, and waits for the nodes to rest. There must be no traffic.
func (d *deepData) rewrite(ctx context.Context, share float64) error {
	const writers, batch = 32, 200
	var group errgroup.Group
	for n := range writers {
		group.Go(func() (err error) {
			for k, end := n*len(d.writes)/writers, (n+1)*len(d.writes)/writers; k < end && err == nil; {
				var keys []int
				for ; k < end && len(keys) < batch; k++ {
					if rand.Float64() < share {
						keys = append(keys, k)
					}
				}
				if len(keys) > 0 {
					err = d.write(ctx, keys)
				}
			}
			return err
		})
	}
	return errors.Join(group.Wait(), d.t.quiet(ctx))
}

// offer starts traffic in which a share of the requests are puts.
func (d *deepData) offer(ctx context.Context, rate, puts float64, phase string) *traffic.Run {
	return d.t.independent(ctx, deepTraffic{d, puts}, traffic.Plain, rate, phase)
}

// deepTraffic scatters its puts evenly, which is the worst for storage. Its gets favour a few keys.
type deepTraffic struct {
	*deepData
	puts float64
}

func (deepTraffic) Inside(traffic.Request) bool { return false }

func (d deepTraffic) Do(ctx context.Context, _ traffic.Request) error {
	put, count := rand.Float64() < d.puts, len(d.writes)
	k := rand.IntN(count)
	if !put {
		k = int(dataset.Mix(uint64(math.Pow(float64(count), rand.Float64()))) % uint64(count))
	}
	for d.busy[k].Swap(true) {
		k = (k + 1) % count
	}
	if put {
		err := d.write(ctx, []int{k})
		d.busy[k].Store(err != nil)
		return err
	}
	defer d.busy[k].Store(false)
	v, err := d.Get(ctx, d.key(k))
	if err == nil && !bytes.Equal(v.Value, d.value(k)) {
		d.wrong.Store(new(fmt.Errorf("wrong answer: %s is %.60q", d.key(k), v.Value)))
	}
	return err
}

// check compares every key with what it should hold, on the replica of each range that has the given place, or on any for 0.
func (d *deepData) check(ctx context.Context, replica int) error {
	if wrong := d.wrong.Load(); wrong != nil {
		return *wrong
	}
	now, err := d.Now(ctx)
	return errors.Join(err, d.audit(ctx, client.ScanOptions{At: now, Replica: replica}))
}

// metrics has the mean of the nodes' values, by a series's name and labels.
type metrics map[string]float64

const (
	cpuMetric         = "process_cpu_seconds_total"
	maintenanceMetric = `ebb_budget_spent_seconds_total{class="maintenance"}`
)

func scrape(ctx context.Context, endpoints []string) (metrics, error) {
	m := metrics{}
	for _, endpoint := range endpoints {
		page, err := get(ctx, "http://"+endpoint+"/metrics")
		if err != nil {
			return m, err
		}
		for line := range strings.Lines(string(page)) {
			series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			if value, err := strconv.ParseFloat(text, 64); err == nil { // unless it is a comment
				m[series] += value / float64(len(endpoints))
			}
		}
	}
	return m, nil
}

// during returns how much each metric grew while some work was done.
func (d *deepData) during(ctx context.Context, work func() error) (metrics, error) {
	before, beforeErr := scrape(ctx, d.ebb.Endpoints())
	err := work()
	grown, afterErr := scrape(ctx, d.ebb.Endpoints())
	for series := range grown {
		grown[series] -= before[series]
	}
	return grown, errors.Join(beforeErr, err, afterErr)
}

func (m metrics) written() float64 {
	return m[`ebb_engine_written_bytes_total{by="flush"}`] + m[`ebb_engine_written_bytes_total{by="compaction"}`]
}
