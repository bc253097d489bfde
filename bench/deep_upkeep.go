//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

func init() {
	scenarios = append(scenarios,
		scenario{name: "deep-copy", about: "replace a node that holds ten times its memory", run: (*trial).deepCopy, ebbOnly: true},
		scenario{name: "deep-steady", about: "collection of such data under 10,000 scattered writes a second", run: (*trial).deepSteady, ebbOnly: true},
		scenario{name: "deep-round", about: "one round of collection that takes a version of a tenth of its keys", run: (*trial).deepRound, ebbOnly: true},
		scenario{name: "deep-settle", about: "settle a rewind that restores a third of it", run: (*trial).deepSettle, ebbOnly: true},
		scenario{name: "deep-faults", about: "rewind all of it while nodes die, ranges split and history is collected", run: (*trial).deepFaults, ebbOnly: true},
		scenario{name: "deep-ledger", about: "the ledger drill on as much data", run: (*trial).deepLedger, ebbOnly: true},
	)
}

var deepRate = flag.Float64("deep-rate", 6000, "requests a second beside deep-copy, deep-round, deep-settle and deep-faults; with 10, their bytes and CPU are the work's alone")

const deepPatience = 10 * time.Minute

// deepCopy wipes the last node, and times its replacement from its start to its last copy.
func (t *trial) deepCopy(ctx context.Context) error {
	const what, victim, rangeBytes = "Replacing a node: ", nodes - 1, 128e6
	ranges := int(float64(t.scaled(deepInvoices))*650/rangeBytes) + nodes
	d, err := t.loadDeepData(ctx, ranges)
	if err != nil {
		return err
	}
	statuses, err := d.ebb.survey(ctx)
	if err != nil {
		return err
	}
	address := d.ebb.Endpoints()[victim]
	old := statuses[slices.IndexFunc(statuses, func(s client.NodeStatus) bool { return s.Address == address })]
	d.ebb.Terminate(victim)
	err = errors.Join(os.RemoveAll(d.ebb.DataDir(victim)), d.SetNodeState(ctx, old.ID, client.Lost))
	if err = errors.Join(err, d.ebb.Restart(victim)); err != nil {
		return err
	}
	log.Print("    copying")
	before, err := cpuSeconds(d.ebb)
	began, run := time.Now(), d.offer(ctx, *deepRate, 0.2, "work")
	err = errors.Join(err, awaitWithin(ctx, deepPatience, func(ctx context.Context) error {
		m, err := scrape(ctx, []string{address})
		if err == nil && int(m["ebb_replicas"]) <= ranges {
			err = fmt.Errorf("the new node has %v replicas", m["ebb_replicas"])
		}
		return err
	}))
	took, served := time.Since(began), run.Stop().Phase("work").All()
	err = errors.Join(err, t.quiet(ctx)) // it has then indexed them too
	after, afterErr := cpuSeconds(d.ebb)
	receiver, receiverErr := rates.CPUSeconds([]int{d.ebb.Pid(victim)})
	if err := errors.Join(err, afterErr, receiverErr); err != nil {
		return err
	}
	gigabytes := float64(old.Bytes) / 1e9
	t.report(what+"MB/s", 1000*gigabytes/took.Seconds())
	t.report(what+"p99, ms", served.Millis(99))
	t.report(what+"senders' CPU-s a GB", (after-before-receiver)/gigabytes)
	t.report(what+"receiver's CPU-s a GB", receiver/gigabytes)
	return d.check(ctx, nodes)
}

func (t *trial) deepSteady(ctx context.Context) error {
	const what, rate = "Steady collection: ", 10_000
	d, err := t.loadDeepData(ctx, t.scaled(deepRanges))
	if err != nil {
		return err
	}
	retention := 8 * t.step
	if err := errors.Join(d.expire(ctx), t.quiet(ctx), d.retain(ctx, retention)); err != nil {
		return err
	}
	run := d.offer(ctx, rate, 1, "calm")
	defer run.Stop()
	_ = traffic.Sleep(ctx, retention)
	run.SetPhase("warmup")
	_ = traffic.Sleep(ctx, retention/2)
	run.SetPhase("work")
	log.Print("    collecting")
	used, err := d.during(ctx, func() error { return traffic.Sleep(ctx, retention) })
	writes := rate * retention.Seconds()
	t.report(what+"collection, µs a write", 1e6*used[maintenanceMetric]/writes)
	t.report(what+"a node's CPU, µs a write", 1e6*used[cpuMetric]/writes)
	t.report(what+"reads a write", used["ebb_engine_reads_total"]/writes)
	t.report(what+"KB read a write", used["ebb_engine_read_bytes_total"]/writes/1e3)
	t.report(what+"bytes collected a write", used["ebb_collected_bytes_total"]/writes)
	return errors.Join(err, d.reportLatency(what, run, run), d.check(ctx, 0))
}

func (t *trial) deepRound(ctx context.Context) error {
	d, err := t.loadDeepData(ctx, t.scaled(deepRanges))
	if err != nil {
		return err
	}
	loaded := d.bytes.Load()
	if err := errors.Join(d.expire(ctx), d.retain(ctx, time.Hour), d.rewrite(ctx, 0.1)); err != nil {
		return err
	}
	garbage := float64(d.bytes.Load() - loaded)
	calm := d.calm(ctx)
	// All of the garbage expires at once, and is then paced as under the default retention. Writes would put off
	// a range's round, so there are only gets until the thresholds have risen.
	if err := errors.Join(traffic.Sleep(ctx, 2*time.Second), d.retain(ctx, time.Second), d.retain(ctx, 24*time.Hour)); err != nil {
		return err
	}
	var run *traffic.Run
	const what = "A round of collection: "
	err = d.measure(ctx, what, garbage, func() error {
		gets := d.offer(ctx, *deepRate, 0, "warmup")
		_ = traffic.Sleep(ctx, 3*time.Second)
		gets.Stop()
		run = d.offer(ctx, *deepRate, 0.2, "work")
		return d.awaitCollected(ctx, garbage)
	})
	return errors.Join(err, d.reportLatency(what, calm, run), d.check(ctx, 0))
}

// calm returns traffic that has run with nothing beside it.
func (d *deepData) calm(ctx context.Context) *traffic.Run {
	run := d.offer(ctx, *deepRate, 0.2, "warmup")
	defer run.Stop()
	_ = traffic.Sleep(ctx, d.t.step)
	run.SetPhase("calm")
	_ = traffic.Sleep(ctx, 3*d.t.step)
	return run
}

func (t *trial) deepSettle(ctx context.Context) error {
	d, err := t.loadDeepData(ctx, t.scaled(deepRanges))
	if err != nil {
		return err
	}
	calm := d.calm(ctx)
	restored, err := d.damageAndRewind(ctx, 1.0/3)
	if err != nil {
		return err
	}
	run := d.offer(ctx, *deepRate, 0.2, "work")
	const what = "Settling: "
	err = d.measure(ctx, what, restored, func() error { return awaitWithin(ctx, deepPatience, d.ebb.settled) })
	return errors.Join(err, d.reportLatency(what, calm, run), d.check(ctx, 0))
}

// deepFaults reads the rewound data after each fault, and from every replica once it has settled and been collected.
func (t *trial) deepFaults(ctx context.Context) error {
	const what, splitsEach = "Rewinding all through faults: ", 30
	d, err := t.loadDeepData(ctx, t.scaled(deepRanges))
	if err != nil {
		return err
	}
	if _, err := d.damageAndRewind(ctx, 1); err != nil {
		return err
	}
	began, run := time.Now(), d.offer(ctx, *deepRate, 0, "work")
	defer run.Stop()
	err = d.retain(ctx, t.step)
	for node := 0; node < nodes && err == nil; node++ {
		if d.ebb.settled(ctx) == nil {
			log.Printf("    it had settled before the fault of node %d", node)
		}
		d.ebb.Kill(node)
		for range splitsEach {
			err = errors.Join(err, d.Split(ctx, d.key(rand.IntN(len(d.writes)))))
		}
		err = errors.Join(err, d.check(ctx, 0), d.ebb.Restart(node), awaitWithin(ctx, deepPatience, d.ebb.healthy))
	}
	if err = errors.Join(err, awaitWithin(ctx, deepPatience, d.ebb.settled), d.awaitCollected(ctx, 0)); err != nil {
		return err
	}
	gets := run.Stop().Phase("work")
	t.report(what+"settled and collected after, s", time.Since(began).Seconds())
	t.report(what+"gets checked", float64(gets.Served()))
	t.report(what+"gets failed", float64(gets.Failed))
	for replica := range nodes {
		err = errors.Join(err, d.check(ctx, replica+1))
	}
	return err
}

func (t *trial) deepLedger(ctx context.Context) error {
	r, err := t.drill(ctx, 1_000_000, func(c *drill.Config) {
		c.Cluster, c.Ledger = t.deepOptions(), true
		c.Invoices, c.ValueSize = t.scaled(deepInvoices), 600
		c.Ranges = max(1, t.scaled(deepRanges)*c.Corrupt/c.Invoices)
	})
	if err == nil {
		t.report("Deep ledger: repair, s", r.RepairS)
		t.report("Deep ledger: rewind, s", r.RewindS)
		t.report("Deep ledger: failed requests", float64(r.Failed))
	}
	return err
}

// damageAndRewind overwrites a share of the keys and rewinds them all. It returns the bytes that come back.
func (d *deepData) damageAndRewind(ctx context.Context, share float64) (bytes float64, _ error) {
	writes, written := slices.Clone(d.writes), d.bytes.Load()
	before, err := d.Now(ctx)
	if err = errors.Join(err, d.rewrite(ctx, share)); err != nil {
		return 0, err
	}
	_, err = d.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.All()}, To: before, NotCounters: []client.Span{client.All()}})
	d.writes = writes
	return float64(d.bytes.Load() - written), err
}

func (d *deepData) retain(ctx context.Context, retention time.Duration) error {
	_, err := d.Configure(ctx, client.Settings{Retention: retention})
	return err
}

// expire has all of history collected.
func (d *deepData) expire(ctx context.Context) error {
	return errors.Join(d.retain(ctx, time.Second), traffic.Sleep(ctx, 4*time.Second), d.awaitCollected(ctx, 0))
}

// awaitCollected returns once each node has collected so many bytes or, for 0, all that it can.
func (d *deepData) awaitCollected(ctx context.Context, bytes float64) error {
	return awaitWithin(ctx, deepPatience, func(ctx context.Context) error {
		statuses, err := d.ebb.survey(ctx)
		for _, s := range statuses {
			if float64(s.CollectedBytes) < bytes || bytes == 0 && s.CollectionBacklog > 0 {
				return fmt.Errorf("node %d has collected %d bytes, and has %d replicas to go", s.ID, s.CollectedBytes, s.CollectionBacklog)
			}
		}
		return err
	})
}

// measure reports what a node uses while it works through so many bytes. That includes what the traffic uses.
func (d *deepData) measure(ctx context.Context, what string, bytes float64, work func() error) error {
	log.Printf("    working through %.2f GB", bytes/1e9)
	began := time.Now()
	used, err := d.during(ctx, work)
	d.t.report(what+"s", time.Since(began).Seconds())
	d.t.report(what+"maintenance, s a GB", 1e9*used[maintenanceMetric]/bytes)
	d.t.report(what+"bytes read for each", used["ebb_engine_read_bytes_total"]/bytes)
	d.t.report(what+"bytes written for each", used.written()/bytes)
	return err
}

// reportLatency ends the traffic, and compares one run's phase "work" with the phase "calm" of another, or of the same.
func (d *deepData) reportLatency(what string, calm, busy *traffic.Run) error {
	before, during := calm.Stop().Phase("calm").All().Millis(99), busy.Stop().Phase("work").All().Millis(99)
	d.t.report(what+"p99, ms", during)
	d.t.report(what+"p99 ÷ calm", during/before)
	return errors.Join(calm.FirstError(), busy.FirstError())
}
