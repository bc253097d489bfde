//go:build linux

// Package rates measures what a store costs and holds under many independent clients.
//
// It is also compiled inside checkouts of older commits, whose clients speak other protocols (see ./older).
// So it imports nothing of Ebb but the drill's generator and checks.
package rates

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const (
	// Independent is how many clients share the load, so that its requests seldom share a packet.
	Independent = 256
	// everyday is a rate at which nothing is saved by batching.
	everyday = 12_000
	// The closed loop has sharers clients, and manyCallers goroutines between them.
	sharers, manyCallers = 5, 1024
	requestTimeout       = 5 * time.Second
	// holdFactor is the step between the rates that are tried for the whole of Hold.
	holdFactor = 1.1
)

// Target is a loaded cluster under measurement.
type Target struct {
	// WarmRate, if set, replaces the everyday rate while clients connect.
	WarmRate float64
	Data     *dataset.Set
	// Connect opens clients of which each request takes one at random.
	Connect func(clients int) (_ traffic.Server, closeAll func(), _ error)
	// Pids are the servers' processes.
	Pids   []int
	Report func(measure string, figure float64)
	// Step is how long a rate is measured, and Hold how long the best must then last.
	Step, Hold time.Duration
	// From is the first rate of a ladder.
	From float64
	// Count, if set, waits for some time, and returns what else was used meanwhile. Each is reported for one operation.
	Count func(context.Context, time.Duration) (map[string]float64, error)

	// These are from the latest measurement.
	counted map[string]float64
	ownCPU  float64
}

// Scenario is one measurement of a target.
type Scenario struct {
	Name, About string
	Run         func(*Target, context.Context) error
}

// Scenarios run in this order.
var Scenarios = []Scenario{
	{"lone-reads", "reads alone at 12,000 a second, from 256 clients", func(t *Target, ctx context.Context) error {
		return t.Cost(ctx, "Lone reads", traffic.Mix{}, everyday)
	}},
	{"lone-mix", "the plain mix at 12,000 a second, from 256 clients", func(t *Target, ctx context.Context) error {
		return t.Cost(ctx, "Lone plain mix", traffic.Plain, everyday)
	}},
	{"held", "the highest rate of the plain mix from 256 clients that lasts for -hold", func(t *Target, ctx context.Context) error {
		return t.Held(ctx, "Plain mix held", traffic.Plain)
	}},
	{"shared", "the plain mix in a closed loop, from 1,024 callers on five clients", (*Target).shared},
	{"few", "the same from 1, 16 and 128 callers, whom any wait slows down", func(t *Target, ctx context.Context) (err error) {
		for _, callers := range []int{1, 16, 128} {
			err = errors.Join(err, t.Closed(ctx, fmt.Sprintf("Closed loop of %d", callers), traffic.Plain, sharers, callers))
		}
		return err
	}},
}

// CPUSeconds returns the CPU time of some processes, as the kernel counts it.
func CPUSeconds(pids []int) (total float64, err error) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		total += stat.CPUTime()
	}
	return total, nil
}

// CPUDuring waits for d, and returns the CPU time that some processes used meanwhile.
func CPUDuring(ctx context.Context, pids []int, d time.Duration) (float64, error) {
	before, beforeErr := CPUSeconds(pids)
	sleepErr := traffic.Sleep(ctx, d)
	after, afterErr := CPUSeconds(pids)
	return after - before, errors.Join(beforeErr, sleepErr, afterErr)
}

// Quiet waits, for a while at most, until some processes use under half a core between them.
func Quiet(ctx context.Context, pids []int) error {
	const window = 250 * time.Millisecond
	for range 60 {
		cpu, err := CPUDuring(ctx, pids, window)
		if err != nil || cpu < window.Seconds()/2 {
			return err
		}
	}
	return nil
}

// measure waits for d, and returns the CPU time that the servers used meanwhile.
func (t *Target) measure(ctx context.Context, d time.Duration) (float64, error) {
	var counting errgroup.Group
	if t.Count != nil {
		counting.Go(func() (err error) {
			t.counted, err = t.Count(ctx, d)
			return err
		})
	}
	counting.Go(func() (err error) {
		t.ownCPU, err = CPUDuring(ctx, []int{os.Getpid()}, d)
		return err
	})
	cpu, err := CPUDuring(ctx, t.Pids, d)
	return cpu, errors.Join(err, counting.Wait())
}

// Offer measures one load for d, after a warm-up.
func (t *Target) Offer(ctx context.Context, s traffic.Server, load traffic.Load, d time.Duration) (traffic.Step, *latency.Stats, error) {
	runtime.GC() // or this step would pay for the last one's garbage
	run := traffic.Start(ctx, s, t.Data, load, "warmup")
	_ = traffic.Sleep(ctx, t.Step/4)
	run.SetPhase("measured")
	start := time.Now()
	cpu, err := t.measure(ctx, d)
	took := time.Since(start)
	stats := run.Stop().Phase("measured")
	step := traffic.NewStep(load.Rate, stats, took, cpu)
	log.Printf("    %.0f/s for %v: p50 %.2f ms, p99 %.1f ms, %d failed, %.0f per CPU-second", load.Rate, d, step.P50, step.P99, step.Failed, step.OpsPerCPU)
	if err == nil && !step.Good() {
		err = Quiet(ctx, t.Pids)
	}
	return step, stats, err
}

// Poisson is the load of independent callers.
func Poisson(mix traffic.Mix, rate float64) traffic.Load {
	return traffic.Load{Mix: mix, Rate: rate, Timeout: requestTimeout, Poisson: true}
}

// Warm opens clients, and uses them until all have their connections and routes.
func (t *Target) Warm(ctx context.Context, clients int, mix traffic.Mix) (traffic.Server, func(), error) {
	s, closeAll, err := t.Connect(clients)
	if err != nil {
		return nil, nil, err
	}
	// Writes alone at this rate could swamp the cluster.
	run := traffic.Start(ctx, s, t.Data, Poisson(mix, cmp.Or(t.WarmRate, everyday)*(1-0.8*(mix.Creates+mix.Transfers))), "warmup")
	err = traffic.Sleep(ctx, min(3*time.Second, 3*t.Step/2))
	run.Stop()
	if err = errors.Join(err, Quiet(ctx, t.Pids)); err != nil {
		closeAll()
	}
	return s, closeAll, err
}

func (t *Target) reportStep(what string, step traffic.Step, stats *latency.Stats) {
	t.Report(what+": server CPU, µs an operation", 1e6/step.OpsPerCPU)
	t.Report(what+": the clients' and generator's CPU, µs an operation", 1e6*t.ownCPU/float64(stats.Ended))
	for _, name := range slices.Sorted(maps.Keys(t.counted)) {
		t.Report(what+": "+name+" an operation", t.counted[name]/float64(stats.Ended))
	}
	t.ReportLatency(what, stats)
}

// ReportLatency reports each kind of request apart.
func (t *Target) ReportLatency(what string, stats *latency.Stats) {
	for _, kind := range []struct {
		name string
		took latency.Histogram
	}{{"get", stats.Gets}, {"list", stats.Lists}, {"put", stats.Puts}, {"creation", stats.Creates}, {"transfer", stats.Transfers}} {
		if kind.took.Count() > 0 {
			t.Report(what+": "+kind.name+" p50, ms", kind.took.Millis(50))
			t.Report(what+": "+kind.name+" p99, ms", kind.took.Millis(99))
		}
	}
}

// Cost measures a mix at one rate.
func (t *Target) Cost(ctx context.Context, what string, mix traffic.Mix, rate float64) error {
	s, closeAll, err := t.Warm(ctx, Independent, mix)
	if err != nil {
		return err
	}
	defer closeAll()
	step, stats, err := t.Offer(ctx, s, Poisson(mix, rate), 2*t.Step)
	if err != nil {
		return err
	}
	if step.Failed > 0 {
		return fmt.Errorf("%d requests failed", step.Failed)
	}
	t.reportStep(what, step, stats)
	return nil
}

// Held finds about the peak of a mix in short steps, and then the highest rate that lasts. See journal/held-rate.md.
func (t *Target) Held(ctx context.Context, what string, mix traffic.Mix) error {
	s, closeAll, err := t.Warm(ctx, Independent, mix)
	if err != nil {
		return err
	}
	defer closeAll()
	if _, _, err := t.Offer(ctx, s, Poisson(mix, t.From), t.Hold/4); err != nil { // new nodes are slow while their heaps grow
		return err
	}
	_, peak, err := traffic.Climb(t.From, func(rate float64) (traffic.Step, error) {
		step, _, err := t.Offer(ctx, s, Poisson(mix, rate), t.Step)
		return step, err
	})
	if err != nil {
		return err
	}
	t.Report(what+": best short step, ops/s", peak.Served)
	// A short step may have been lucky or unlucky, so the search goes either way until it has a rate that lasts below one that does not.
	var report func()
	for rate, fell := peak.Offered/holdFactor, false; rate > peak.Offered/8 && (report == nil || !fell); {
		step, stats, err := t.Offer(ctx, s, Poisson(mix, rate), t.Hold)
		if err != nil {
			return err
		}
		if !step.Good() {
			rate, fell = rate/holdFactor, true
			continue
		}
		counted := *t
		rate, report = rate*holdFactor, func() {
			t.Report(what+": ops/s at p99 <= 20 ms", step.Served)
			counted.reportStep(what, step, stats)
		}
	}
	if report == nil {
		return errors.New("no rate lasted within the limit")
	}
	report()
	return nil
}

func (t *Target) shared(ctx context.Context) error {
	return t.Closed(ctx, "Five shared clients", traffic.Plain, sharers, manyCallers)
}

// Closed measures a mix from callers that each send a request as soon as their last is answered.
func (t *Target) Closed(ctx context.Context, what string, mix traffic.Mix, clients, callers int) error {
	s, closeAll, err := t.Warm(ctx, clients, mix)
	if err != nil {
		return err
	}
	defer closeAll()
	step, stats, err := t.saturate(ctx, s, mix, callers)
	if err == nil {
		t.Report(what+": ops/s", step.Served)
		t.reportStep(what, step, stats)
	}
	return err
}

func (t *Target) saturate(ctx context.Context, s traffic.Server, mix traffic.Mix, callers int) (traffic.Step, *latency.Stats, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*t.Step+requestTimeout)
	defer cancel()
	chooser, start := traffic.NewChooser(t.Data, mix, 1), time.Now()
	from, to := t.Step, 3*t.Step
	// Callers share histograms, of which thousands would fill the generator's caches.
	var each [64]struct {
		sync.Mutex
		latency.Stats
	}
	var running sync.WaitGroup
	for n := range callers {
		running.Go(func() {
			// Waiting on a context takes its lock, and thousands of callers would queue for a shared one.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			random := rand.New(rand.NewPCG(t.Data.Seed, uint64(n)))
			for sent := time.Since(start); sent < to && ctx.Err() == nil; {
				request := chooser.Draw(random)
				err := s.Do(ctx, request)
				now := time.Since(start)
				if now >= from && now < to || err != nil {
					stats := &each[n%len(each)]
					stats.Lock()
					stats.Record(request.Sample(now-sent, err))
					stats.Unlock()
				}
				sent = now
			}
		})
	}
	_ = traffic.Sleep(ctx, from-time.Since(start))
	cpu, err := t.measure(ctx, to-from)
	running.Wait()
	var stats latency.Stats
	for n := range each {
		stats.Add(&each[n].Stats)
	}
	if err != nil || stats.Failed > 0 {
		return traffic.Step{}, nil, errors.Join(err, fmt.Errorf("%d requests failed", stats.Failed))
	}
	stats.Ended = stats.Served()
	return traffic.NewStep(0, &stats, to-from, cpu), &stats, nil
}
