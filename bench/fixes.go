//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
)

func init() {
	scenarios = append(scenarios,
		scenario{name: "fix-busy-keys", about: "revert a field of 16 keys of a million versions, idle and beside ten saves a second", run: (*trial).fixBusyKeys, ebbOnly: true},
		scenario{name: "fix-beside-writes", about: "set a field of 4 million rows beside 40,000 writes a second, on nodes of 256 MiB", run: (*trial).fixBesideWrites, ebbOnly: true},
		scenario{name: "fix-sizes", about: "set a field of 100 rows and of a million, and what that costs other requests", run: (*trial).fixSizes, ebbOnly: true},
	)
}

// fixPatience is how long a fix may take before it counts as never committing.
const fixPatience = 150 * time.Second

// fixRig is a cluster of rows, each of which has the fields tax, fee and n.
type fixRig struct {
	ebbCluster
	rows int
}

type fixRow struct{ Tax, Fee, N int }

func rowKey(i int) []byte { return fmt.Appendf(nil, "row/%09d", i) }

func (r fixRow) put(i int) client.Write {
	return client.Put(rowKey(i), fmt.Appendf(nil, `{"tax":%d,"fee":%d,"n":%d}`, r.Tax, r.Fee, r.N))
}

var allFixRows = []client.Span{client.Prefix([]byte("row/"))}

// withFixRig runs f on a new cluster, whose rows have been loaded.
func (t *trial) withFixRig(ctx context.Context, rows, ranges int, memory string, f func(*fixRig) error) (err error) {
	options, r := t.ebbOptions(t.dataDir()), &fixRig{rows: rows}
	options.Undeclared = false
	options.NodeArgs = func(int) []string { return []string{"--memory", cmp.Or(t.nodeMemory, memory)} }
	for i := range ranges {
		options.SplitKeys = append(options.SplitKeys, rowKey(i*rows/ranges))
	}
	defer func() { err = errors.Join(err, os.RemoveAll(t.dataDir())) }()
	if r.Cluster, err = devcluster.Start(ctx, options); err != nil {
		return err
	}
	defer r.Stop()
	if r.client, err = client.Open(client.Options{Endpoints: r.Endpoints(), Timeout: time.Minute}); err != nil {
		return err
	}
	if err := r.rewrite(ctx, "", fixRow{Tax: 1, Fee: 1}); err != nil {
		return err
	}
	return f(r)
}

// inParallel calls f with 0 to n-1.
func inParallel(ctx context.Context, n, workers int, f func(ctx context.Context, i int) error) error {
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range workers {
		group.Go(func() (err error) {
			for i := int(next.Add(1)) - 1; i < n && err == nil; i = int(next.Add(1)) - 1 {
				err = f(ctx, i)
			}
			return err
		})
	}
	return group.Wait()
}

// rewrite puts every row.
func (r *fixRig) rewrite(ctx context.Context, tag string, row fixRow) error {
	const batch = 500
	batches := rand.Perm((r.rows + batch - 1) / batch)
	return inParallel(ctx, len(batches), 16, func(ctx context.Context, b int) error {
		txn := client.Txn{Tag: tag}
		for i := batches[b] * batch; i < min((batches[b]+1)*batch, r.rows); i++ {
			txn.Then = append(txn.Then, row.put(i))
		}
		_, err := r.client.Txn(ctx, txn)
		return err
	})
}

// steadily makes a call so often, from some workers, until the result is called. That returns how long the calls took.
func steadily(ctx context.Context, every time.Duration, workers int, call func(ctx context.Context, n int) error) (stop func() (*latency.Histogram, error)) {
	var took latency.Histogram
	var mu sync.Mutex
	var stopped atomic.Bool
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for range workers {
		group.Go(func() (err error) {
			for err == nil {
				n := next.Add(1)
				if time.Sleep(time.Until(began.Add(time.Duration(n) * every))); stopped.Load() {
					break
				}
				sent := time.Now()
				err = call(ctx, int(n))
				mu.Lock()
				took.Record(time.Since(sent))
				mu.Unlock()
			}
			return err
		})
	}
	return func() (*latency.Histogram, error) {
		stopped.Store(true)
		return &took, group.Wait()
	}
}

// fix runs one, and returns its record and its seconds.
func (r *fixRig) fix(ctx context.Context, plan client.FixPlan) (client.Rewind, float64, error) {
	ctx, cancel := context.WithTimeout(ctx, fixPatience)
	defer cancel()
	began := time.Now()
	job, err := r.client.Fixes().Run(ctx, plan)
	return job, time.Since(began).Seconds(), err
}

// checkFix requires that a fix has made of each row what it should have, given the row just before.
func (r *fixRig) checkFix(ctx context.Context, job client.Rewind, change func(*fixRow)) error {
	var wanted []fixRow
	for _, at := range []client.Timestamp{job.At - 1, job.At} {
		i := 0
		for found, err := range r.client.Scan(ctx, allFixRows, client.ScanOptions{At: at}).All() {
			var row fixRow
			if err = cmp.Or(err, json.Unmarshal(found.Value, &row)); err != nil {
				return err
			} else if at != job.At {
				change(&row)
				wanted = append(wanted, row)
			} else if i >= len(wanted) || row != wanted[i] {
				return fmt.Errorf("after the fix, %s is %s", found.Key, found.Value)
			}
			i++
		}
		if i != r.rows || job.Fix.Account.Puts != uint64(r.rows) {
			return fmt.Errorf("of %d rows, %d are there, and the fix counts %+v", r.rows, i, job.Fix.Account)
		}
	}
	return nil
}

func (r *fixRig) reportMemory(ctx context.Context, t *trial, what string) error {
	statuses, err := r.survey(ctx)
	var peak uint64
	for _, s := range statuses {
		peak = max(peak, s.PeakMemory)
	}
	t.report(what+": a node's peak memory, MiB", float64(peak>>20))
	return err
}

// fixBusyKeys reverts two fields in turn, so that both fixes read the same history.
func (t *trial) fixBusyKeys(ctx context.Context) error {
	return t.withFixRig(ctx, 16, 1, "512MiB", func(r *fixRig) error {
		save := func(ctx context.Context, n int) error { return r.rewrite(ctx, "good", fixRow{9, 9, n}) }
		if err := cmp.Or(r.rewrite(ctx, "bad", fixRow{9, 9, 0}), inParallel(ctx, t.scaled(1_000_000), 256, save), rates.Quiet(ctx, pids(r))); err != nil {
			return err
		}
		revert := func(field string) client.FixPlan {
			return client.FixPlan{Spans: allFixRows, Filter: client.Filter{Tags: []string{"bad"}}, Revert: &client.Revert{Fields: []string{field}}}
		}
		job, seconds, err := r.fix(ctx, revert("tax"))
		if err != nil {
			return err
		}
		t.report("Fixing 16 busy keys: idle, s", seconds)
		if err := cmp.Or(r.checkFix(ctx, job, func(row *fixRow) { row.Tax = 1 }), r.reportMemory(ctx, t, "Fixing 16 busy keys")); err != nil {
			return err
		}
		stop := steadily(ctx, 100*time.Millisecond, 1, save)
		job, seconds, err = r.fix(ctx, revert("fee"))
		saves, failed := stop()
		if err = cmp.Or(err, failed); err != nil {
			return err
		}
		t.report("Fixing 16 busy keys: beside ten saves a second, s", seconds)
		t.report("Fixing 16 busy keys: the slowest save, ms", saves.Millis(100))
		return r.checkFix(ctx, job, func(row *fixRow) { row.Fee = 1 })
	})
}

// fixBesideWrites has a job put batches of rows, each within one range. A tenth of the rows get half of them.
func (t *trial) fixBesideWrites(ctx context.Context) error {
	const what, rate, batch, ranges = "Fixing 4 million rows beside 40,000 writes a second", 40_000, 100, 12
	return t.withFixRig(ctx, t.scaled(4_000_000), ranges, "256MiB", func(r *fixRig) error {
		if err := rates.Quiet(ctx, pids(r)); err != nil {
			return err
		}
		var written atomic.Int64
		stop := steadily(ctx, time.Second*batch/rate, 32, func(ctx context.Context, n int) error {
			stride, writes := r.rows/ranges/batch, make([]client.Write, batch)
			first := rand.IntN(ranges)*r.rows/ranges + rand.IntN(max(stride/(1+n%2*9), 1))
			for i := range writes {
				writes[i] = fixRow{1, 1, n}.put(first + i*stride)
			}
			_, err := r.client.Batch(ctx, writes)
			written.Add(batch)
			return err
		})
		job, seconds, err := r.fix(ctx, client.FixPlan{Spans: allFixRows, Set: &client.Set{Assignments: []string{"tax=7"}}})
		achieved := float64(written.Load()) / seconds
		writes, failed := stop()
		if err = errors.Join(err, failed, r.reportMemory(ctx, t, what)); err != nil {
			return err
		}
		t.report(what+": s", seconds)
		t.report(what+": attempts", float64(job.Attempt))
		t.report(what+": writes a second meanwhile", achieved)
		t.report(what+": the slowest write, ms", writes.Millis(100))
		return r.checkFix(ctx, job, func(row *fixRow) { row.Tax = 7 })
	})
}

// fixSizes has others get and put keys of another range, a thousand times a second each.
func (t *trial) fixSizes(ctx context.Context) error {
	return t.withFixRig(ctx, t.scaled(1_000_000), 12, "2GiB", func(r *fixRig) error {
		if err := rates.Quiet(ctx, pids(r)); err != nil {
			return err
		}
		var small []float64
		for i := range 21 {
			_, seconds, err := r.fix(ctx, client.FixPlan{Spans: []client.Span{{Start: rowKey(100 * i), End: rowKey(100*i + 100)}}, Set: &client.Set{Assignments: []string{"fee=2"}}})
			if small = append(small, 1000*seconds); err != nil {
				return err
			}
		}
		t.report("Fixing 100 rows: median, ms", median(small))
		other := func(n int) []byte { return fmt.Appendf(nil, "other/%d", n%1000) }
		beside := func(what string, f func() error) error {
			stopPuts := steadily(ctx, time.Millisecond, 64, func(ctx context.Context, n int) error {
				_, err := r.client.Put(ctx, other(n), []byte("value"))
				return err
			})
			stopGets := steadily(ctx, time.Millisecond, 64, func(ctx context.Context, n int) error {
				_, err := r.client.Get(ctx, rowKey(rand.IntN(r.rows)))
				return err
			})
			err := f()
			puts, failedPut := stopPuts()
			gets, failedGet := stopGets()
			t.report(what+": a get's p99, ms", gets.Millis(99))
			t.report(what+": a put's p99, ms", puts.Millis(99))
			return errors.Join(err, failedPut, failedGet)
		}
		var job client.Rewind
		err := errors.Join(beside("Before a fix", func() error { time.Sleep(t.step); return nil }), beside("Fixing a million rows", func() (err error) {
			var seconds float64
			job, seconds, err = r.fix(ctx, client.FixPlan{Spans: allFixRows, Set: &client.Set{Assignments: []string{"tax=7"}}})
			t.report("Fixing a million rows: s", seconds)
			return err
		}))
		if err != nil {
			return err
		}
		return r.checkFix(ctx, job, func(row *fixRow) { row.Tax = 7 })
	})
}
