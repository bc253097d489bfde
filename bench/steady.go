//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/bench/documents"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

func init() {
	scenarios = append(scenarios,
		scenario{name: "retained", about: "disk against the data retained, under steady overwrites, for 40 steps", run: (*trial).retained, ebbOnly: true},
		scenario{name: "steady-writes", about: "40,000 writes a second for -soak, with a fifth of that retained", run: (*trial).steadyWrites, ebbOnly: true},
		scenario{name: "hour", about: "the billing mix at half of peak for -soak (give 1h), with a twelfth of that retained", run: (*trial).hour, ebbOnly: true},
	)
}

func (t *trial) hour(ctx context.Context) error {
	if err := t.start(ctx, t.soak/12, 0); err != nil {
		return err
	}
	peak, err := t.climb(ctx, "hour", t.checked, traffic.Billing)
	if err != nil {
		return err
	}
	// Without creations the data that is retained stays level, so whatever grows is waste.
	mix := traffic.Billing
	mix.Puts, mix.Creates = mix.Puts+mix.Creates, 0
	return t.level(ctx, "Half of peak", mix, peak.Offered/2, t.soak/12)
}

func (t *trial) steadyWrites(ctx context.Context) error {
	if err := t.start(ctx, t.soak/5, 0); err != nil {
		return err
	}
	return t.level(ctx, "40,000 writes a second", traffic.Mix{Puts: 1}, 40_000, t.soak/5)
}

// level offers a load for -soak. It compares the last third of the time in which history expires with the first.
func (t *trial) level(ctx context.Context, what string, mix traffic.Mix, rate float64, retention time.Duration) error {
	const windows = 30
	window := t.soak / windows
	var disk, memory, cpu, p99 [windows]float64
	run := t.checked.Start(ctx, offered(mix, rate), "0")
	var err error
	for w := 0; w < windows && err == nil; w++ {
		run.SetPhase(strconv.Itoa(w))
		cpu[w], err = t.cpuDuring(ctx, window)
		resident, residentErr := sumProcesses(t.cluster, func(p procfs.Proc) (float64, error) {
			stat, err := p.Stat()
			return float64(stat.ResidentMemory()), err
		})
		tables, _, diskErr := t.diskUse()
		disk[w], memory[w], err = tables/(1<<20), resident/nodes/(1<<20), errors.Join(err, residentErr, diskErr)
	}
	latencies := run.Stop()
	if err := errors.Join(err, run.FirstError()); err != nil {
		return err
	}
	for w := range windows {
		all := latencies.Phase(strconv.Itoa(w)).All()
		p99[w] = all.Millis(99)
		log.Printf("    to %v: p50 %.1f ms, p99 %.1f ms, %.2f cores, tables %.0f MiB, memory %.0f MiB", time.Duration(w+1)*window, all.Millis(50), p99[w], cpu[w]/window.Seconds(), disk[w], memory[w])
	}
	first := min(int(2*retention/window), windows-3)
	third := (windows - first) / 3
	growth := func(of [windows]float64) float64 { return median(of[windows-third:]) / median(of[first:first+third]) }
	t.report(what+": p99 of the worst window, ms", slices.Max(p99[first:]))
	t.report(what+": p99 of the median window, ms", median(p99[first:]))
	t.report(what+": p99, last third ÷ first", growth(p99))
	t.report(what+": disk, last third ÷ first", growth(disk))
	t.report(what+": memory, last third ÷ first", growth(memory))
	t.report(what+": tables ÷ data retained", median(disk[first:])*(1<<20)/
		((float64(t.data.OwnAccounts()*dataset.Slots)+rate*(mix.Puts+2*mix.Transfers)*retention.Seconds())*float64(len(t.data.Bytes(0))+t.data.ValueSize)))
	return nil
}

// diskUse returns the bytes of a node's tables, and of all its files, as the mean of the nodes.
func (t *trial) diskUse() (tables, all float64, err error) {
	err = filepath.WalkDir(t.dataDir(), func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err == nil {
			if all += float64(info.Size()) / nodes; strings.Contains(path, "/store/data/") {
				tables += float64(info.Size()) / nodes
			}
		} else if errors.Is(err, fs.ErrNotExist) { // compacted away
			return nil
		}
		return err
	})
	return tables, all, err
}

// retained overwrites two million keys at random, at a rate that makes a third of what is retained history.
func (t *trial) retained(ctx context.Context) error {
	for _, kind := range []struct {
		name  string
		value func(*rand.Rand) []byte
	}{{"random values", randomValue}, {"JSON invoices", documents.Invoice}} {
		if err := errors.Join(t.overwrite(ctx, "Disk under traffic, "+kind.name, kind.value), t.stop()); err != nil {
			return err
		}
	}
	return nil
}

func randomValue(r *rand.Rand) []byte {
	value := make([]byte, 256)
	for i := range value {
		value[i] = byte(r.Uint32())
	}
	return value
}

// overwritten is keys whose values follow from how often each has been written.
type overwritten struct {
	*client.Client
	seed     uint64
	generate func(*rand.Rand) []byte
	writes   []uint32
	bytes    atomic.Int64 // of all keys and values written
}

func (o *overwritten) key(k int) []byte { return fmt.Appendf(nil, "invoices/tenant-07/%013d", k) }

func (o *overwritten) value(k int) []byte {
	return o.generate(rand.New(rand.NewPCG(o.seed, dataset.Mix(uint64(k)<<32|uint64(o.writes[k])))))
}

// write takes keys that nobody else is writing.
func (o *overwritten) write(ctx context.Context, keys []int) error {
	var writes []client.Write
	for _, k := range keys {
		o.writes[k]++
		key, value := o.key(k), o.value(k)
		o.bytes.Add(int64(len(key) + len(value)))
		writes = append(writes, client.Put(key, value))
	}
	_, err := o.Txn(ctx, client.Txn{Then: writes})
	return err
}

func (o *overwritten) audit(ctx context.Context, options client.ScanOptions) error {
	k := 0
	for row, err := range o.Scan(ctx, []client.Span{client.Prefix([]byte("invoices/"))}, options).Borrow() {
		if err != nil {
			return err
		}
		if k == len(o.writes) || string(row.Key) != string(o.key(k)) || string(row.Value) != string(o.value(k)) {
			return fmt.Errorf("wrong answer: row %d is %s", k, row.Key)
		}
		k++
	}
	if k < len(o.writes) {
		return fmt.Errorf("wrong answer: %d rows of %d", k, len(o.writes))
	}
	return nil
}

func (t *trial) overwrite(ctx context.Context, what string, generate func(*rand.Rand) []byte) error {
	const batch = 20
	perRange, retention, length := t.scaled(2_000_000)/ranges, 10*t.step, 40*t.step
	o := &overwritten{seed: rand.Uint64(), generate: generate, writes: make([]uint32, perRange*ranges)}
	options := t.ebbOptions(t.dataDir())
	options.Settings = &pb.Settings{Retention: retention.Microseconds()}
	options.NodeArgs = func(int) []string { return []string{"--memory", "512MiB"} }
	for n := 1; n < ranges; n++ {
		options.SplitKeys = append(options.SplitKeys, o.key(n*perRange))
	}
	ebb, err := t.startBare(ctx, options)
	if err != nil {
		return err
	}
	o.Client = ebb.client
	inEachRange := func(work func(first int) error) *errgroup.Group {
		g := new(errgroup.Group)
		for n := range ranges {
			g.Go(func() error { return work(n * perRange) })
		}
		return g
	}
	err = inEachRange(func(first int) (err error) {
		for k := first; k < first+perRange && err == nil; {
			var keys []int
			for ; k < first+perRange && len(keys) < 500; k++ {
				keys = append(keys, k)
			}
			err = o.write(ctx, keys)
		}
		return err
	}).Wait()
	if err != nil {
		return err
	}
	live, began := o.bytes.Load(), time.Now()
	gap := 2 * retention * batch / time.Duration(perRange)
	writers := inEachRange(func(first int) (err error) {
		for next := began; time.Since(began) < length && err == nil; next = next.Add(gap) {
			keys := make([]int, batch)
			for i := range keys {
				keys[i] = first + rand.IntN(perRange)
			}
			slices.Sort(keys)
			err = errors.Join(traffic.Sleep(ctx, time.Until(next)), o.write(ctx, slices.Compact(keys)))
		}
		return err
	})
	// What is retained is each key as of the window's edge, and every write since.
	const samplesPerWindow = 20
	var written []int64
	var ratios, whole []float64
	var cpuBefore float64
	for ; time.Since(began) < length && err == nil; err = errors.Join(err, traffic.Sleep(ctx, time.Until(began.Add(time.Duration(len(written))*retention/samplesPerWindow)))) {
		written = append(written, o.bytes.Load())
		if n := len(written) - 1; n == 2*samplesPerWindow {
			cpuBefore, err = cpuSeconds(ebb)
		} else if n > 2*samplesPerWindow {
			var tables, all float64
			tables, all, err = t.diskUse()
			retained := float64(live + written[n] - written[n-samplesPerWindow])
			ratios, whole = append(ratios, tables/retained), append(whole, (all-tables)/(1<<20))
		}
	}
	cpu, cpuErr := cpuSeconds(ebb)
	if err := errors.Join(err, cpuErr, writers.Wait(), o.audit(ctx, client.ScanOptions{})); err != nil {
		return err
	}
	log.Printf("    %.2f", ratios)
	writes := float64(o.bytes.Load()-written[2*samplesPerWindow]) / float64(live) * float64(len(o.writes))
	t.report(what+": tables ÷ data retained, peak", slices.Max(ratios))
	t.report(what+": tables ÷ data retained, median", median(ratios))
	t.report(what+": log and ballast, MiB", median(whole))
	t.report(what+": writes/s", writes/(length-2*retention).Seconds())
	t.report(what+": server µs for a write", 1e6*(cpu-cpuBefore)/writes)
	return nil
}
