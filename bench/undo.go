//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// The undo scenario writes its rows twice, in transactions of rowsInTxn, rewinds the second time, and undoes that beside single puts.
// Each of putCallers waits for its answer, so they make fewer than putRate when they are slowed. In an open loop they do not wait.
const (
	undoRanges, rowsInTxn = 12, 30
	putCallers, putRate   = 1024, 30_000
	longestUndo           = 150 * time.Second
)

var undoSpans = []client.Span{client.Prefix([]byte("inv/"))}

func undoKey(row int) []byte { return fmt.Appendf(nil, "inv/%09d", row) }

// undoValue has 300 bytes that compress to about half.
func undoValue(row int, by string) []byte {
	value, random := fmt.Appendf(nil, `{"by":%q,"notes":"`, by), rand.NewPCG(uint64(row), 1)
	for len(value) < 300 {
		value = fmt.Appendf(value, "%015x, and the usual words again; ", random.Uint64()>>4)
	}
	return append(value, `"}`...)
}

// undoing is a variant of the scenario.
type undoing struct {
	// open sends each put on time, whatever has become of those before. early begins while the rewind still settles.
	open, early bool
}

func (u undoing) run(t *trial, ctx context.Context) error {
	rows, options := t.scaled(3_000_000)/rowsInTxn*rowsInTxn, t.ebbOptions(t.dataDir())
	options.Undeclared, options.NodeArgs = false, func(int) []string { return []string{"--memory", cmp.Or(t.nodeMemory, "256MiB")} }
	for i := 1; i < undoRanges; i++ {
		options.SplitKeys = append(options.SplitKeys, undoKey(rows*i/undoRanges))
	}
	c := new(ebbCluster)
	var err error
	if c.Cluster, err = devcluster.Start(ctx, options); err != nil {
		return err
	}
	t.cluster = c
	if c.client, err = client.Open(client.Options{Endpoints: c.Endpoints(), Timeout: time.Minute}); err != nil {
		return err
	}
	rewind, err := t.rewindRows(ctx, rows)
	if err == nil && !u.early {
		err = cmp.Or(awaitWithin(ctx, longestSettling, c.settled), t.quiet(ctx))
	}
	if err != nil {
		return err
	}
	puts := &scatteredPuts{db: c.client, open: u.open, first: make([]client.Timestamp, rows)}
	stop := puts.start(ctx)
	defer stop()
	if err := traffic.Sleep(ctx, t.step); err != nil {
		return err
	}
	t.reportPuts("before it", puts.lap(), t.step)

	began := time.Now()
	waiting, cancel := context.WithTimeout(ctx, longestUndo)
	defer cancel()
	job, err := c.client.StartRewind(waiting, client.RewindPlan{Undo: rewind.ID})
	if err == nil {
		job, err = c.client.WaitRewind(waiting, job.ID, nil)
	}
	took := time.Since(began)
	stop()
	if t.reportPuts("meanwhile", puts.lap(), took); err != nil {
		return fmt.Errorf("after %v: %w", took, err)
	}
	t.report("Undo: s", took.Seconds())
	t.report("Undo: attempts", float64(job.Attempt))
	return puts.checkUndone(ctx, job.At)
}

func (t *trial) reportPuts(when string, s *latency.Stats, took time.Duration) {
	t.report("Undo: puts/s "+when, float64(s.Served())/took.Seconds())
	t.report("Undo: their p99 "+when+", ms", s.Writes.Millis(99))
	t.report("Undo: the slowest "+when+", ms", s.Writes.Millis(100))
	t.report("Undo: failed "+when, float64(s.Failed))
}

// rewindRows returns the rewind that is to be undone.
func (t *trial) rewindRows(ctx context.Context, rows int) (job client.Rewind, err error) {
	db, plan := t.ebb().client, client.RewindPlan{Spans: undoSpans}
	for _, by := range []string{"load", "bad"} {
		if plan.To, err = db.Now(ctx); err != nil {
			return job, err
		}
		var writers errgroup.Group
		writers.SetLimit(64)
		for _, txn := range rand.Perm(rows / rowsInTxn) {
			writers.Go(func() error {
				var writes []client.Write
				for row := txn * rowsInTxn; len(writes) < rowsInTxn; row++ {
					writes = append(writes, client.Put(undoKey(row), undoValue(row, by)))
				}
				_, err := db.Txn(ctx, client.Txn{Then: writes})
				return err
			})
		}
		if err := writers.Wait(); err != nil {
			return job, err
		}
	}
	return db.Rewind(ctx, plan)
}

// scatteredPuts is the traffic beside the undo.
type scatteredPuts struct {
	db   *client.Client
	open bool

	mu sync.Mutex
	// first has the timestamp of each row's first put, or 0.
	first []client.Timestamp
	stats latency.Stats
}

func (p *scatteredPuts) start(ctx context.Context) (stop func()) {
	const every = putCallers * time.Second / putRate
	running, cancel := context.WithCancel(ctx)
	var callers sync.WaitGroup
	for range putCallers {
		callers.Go(func() {
			time.Sleep(rand.N(every))
			for ticks := time.Tick(every); running.Err() == nil; <-ticks {
				if row := rand.IntN(len(p.first)); p.open {
					callers.Go(func() { p.put(ctx, row) })
				} else {
					p.put(ctx, row)
				}
			}
		})
	}
	return func() { cancel(); callers.Wait() }
}

func (p *scatteredPuts) put(ctx context.Context, row int) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	began := time.Now()
	at, err := p.db.Put(ctx, undoKey(row), undoValue(row, "put"))
	p.mu.Lock()
	defer p.mu.Unlock()
	if first := p.first[row]; err == nil && (first == 0 || at < first) {
		p.first[row] = at
	}
	if p.stats.Record(latency.Sample{Took: time.Since(began), Write: true, Failed: err != nil}); err != nil && p.stats.Failed == 1 {
		log.Printf("    a put failed: %v", err)
	}
}

// lap returns what the puts have seen since the last one.
func (p *scatteredPuts) lap() *latency.Stats {
	p.mu.Lock()
	defer p.mu.Unlock()
	stats := p.stats
	p.stats = latency.Stats{}
	return &stats
}

// checkUndone reads every row as of the undo. A transaction comes back whole, unless one of its rows has been put since.
func (p *scatteredPuts) checkUndone(ctx context.Context, at client.Timestamp) error {
	wasPut := func(row int) bool { return 0 < p.first[row] && p.first[row] < at }
	row, held := 0, false
	for found, err := range p.db.Scan(ctx, undoSpans, client.ScanOptions{At: at}).Borrow() {
		if err != nil {
			return err
		}
		if row%rowsInTxn == 0 {
			held = false
			for i := row; i < min(row+rowsInTxn, len(p.first)); i++ {
				held = held || wasPut(i)
			}
		}
		by := "bad"
		if held && wasPut(row) {
			by = "put"
		} else if held {
			by = "load"
		}
		if !bytes.Equal(found.Key, undoKey(row)) || !bytes.Equal(found.Value, undoValue(row, by)) {
			return fmt.Errorf("row %d should be by %q after the undo, and %s is %.20s", row, by, found.Key, found.Value)
		}
		row++
	}
	if row != len(p.first) {
		return fmt.Errorf("%d of %d rows are left after the undo", row, len(p.first))
	}
	return nil
}
