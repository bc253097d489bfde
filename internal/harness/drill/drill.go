// Package drill is Ebb's main job: recover from a bad deploy under live billing traffic, and check
// every answer on the way. Its parts are in the packages below it:
//
//	dataset   the keys, their owners, their values and the damage
//	record    what was acknowledged, and the judge of every answer
//	traffic   the load, the mixes and the rate ladder
//	ledger    a billing service in place of random values, and the auditor of its books
//	latency   histograms
//	team      barriers between load machines
//	report    the result
//
// Every worker runs the same code from top to bottom. Steps that one person would take, such as the
// rewind, are wrapped in team.Lead. A drill on one machine is a team of one.
package drill

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// drill is one worker's run.
type drill struct {
	Config
	cluster  *devcluster.Cluster // nil if the drill did not start it
	store    Store
	callers  *callers // nil if all traffic goes through Client
	team     *team.Team
	data     *dataset.Set
	record   *record.Record
	restored bool // from RecordFile
	checked  *traffic.Client
	server   traffic.Server
	usage    *usage
	began    time.Time

	traffic *traffic.Run
	calmCPU float64
	report  report.Report
	// afterAudit releases what the final check still needs.
	afterAudit func()
}

// Run runs a drill. Wrong answers are in the report; an error means that the drill could not finish.
// If the traffic had begun by then, the report has what this worker saw.
// Ending ctx during a run without an incident only cuts the traffic short.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	d := &drill{Config: config, began: time.Now(), afterAudit: func() {}}
	var err error
	if d.data, err = dataset.New(d.Shape, d.Worker); err != nil {
		return nil, err
	}
	if err := d.openRecord(); err != nil {
		return nil, err
	}
	var splits [][]byte
	if d.Client != nil {
		err = d.join(ctx)
	} else if splits, err = d.SplitKeys(); err == nil {
		err = d.onOwnCluster(ctx, splits, d.join, func() bool { return d.record.Verdict().Wrong > 0 })
	}
	switch {
	case err == nil:
		return &d.report, nil
	case d.report.Began.IsZero():
		return nil, d.withWrongAnswers(err)
	}
	d.report.Failure, d.report.Verdict = err.Error(), d.record.Verdict()
	return &d.report, d.withWrongAnswers(err)
}

// join runs this worker's part, among the others.
func (d *drill) join(ctx context.Context) (err error) {
	d.store = Store{Client: d.Client.WithTag("")}
	if d.Clients > 1 {
		d.callers = &callers{open: d.Open, count: d.Clients, done: make(chan struct{})}
		defer d.callers.close()
		if err := d.callers.replace(0); err != nil {
			return err
		}
		d.store.Pick = d.callers.pick
	}
	d.usage = newUsage(d.Client, d.Worker == 0)
	if d.Workers > 1 {
		d.tell("Worker %d of %d is waiting for the others.", d.Worker, d.Workers)
	}
	if d.team, err = team.Join(ctx, Store{Client: d.store.Client}, d.Prefix+"~", d.Worker, d.Workers); err != nil {
		return err
	}
	if err = d.run(ctx); err != nil {
		d.team.Fail(ctx, err)
	}
	return err
}

func (d *drill) run(ctx context.Context) error {
	d.report = report.Report{Seed: d.Seed, Workers: d.Workers, Mix: d.Mix, Invoices: d.Invoices, Corrupt: d.data.Harmed()}
	if err := d.agree(ctx); err != nil {
		return err
	}
	incident, verify := d.incident, d.verifyEverything
	if d.Hard {
		incident = d.hardCase
	}
	if d.Ledger {
		l, err := d.prepareLedger(ctx)
		if err != nil {
			return err
		}
		incident, verify = l.incident, l.audit
	} else if err := d.prepare(ctx); err != nil {
		return err
	}
	defer func() { d.afterAudit() }()
	if d.LadderStep > 0 {
		if err := d.climb(ctx); err != nil {
			return err
		}
	}
	interrupt := ctx
	if d.Corrupt == 0 {
		ctx = context.WithoutCancel(ctx)
	}
	if err := d.underTraffic(ctx, func() error { return d.story(ctx, interrupt, incident) }); err != nil {
		return err
	}
	if err := verify(ctx); err != nil {
		return err
	}
	verdicts, err := team.Exchange(ctx, d.team, d.record.Verdict())
	if err != nil {
		return err
	}
	for _, v := range verdicts {
		d.report.Add(v)
	}
	return d.saveRecord()
}

// story is everything that happens while traffic runs.
func (d *drill) story(ctx, interrupt context.Context, incident func(context.Context) error) error {
	d.tell("%s traffic is running at %s operations a second.", map[string]string{"billing": "Billing", "plain": "Plain"}[d.Mix], report.Rate(d.Rate))
	_ = traffic.Sleep(interrupt, d.Warmup)
	before, start := d.usage.sample(ctx), time.Now()
	d.enter(report.Calm)
	stop := d.Progress(func() string {
		return fmt.Sprintf("calm: %.0f of %.0f s", time.Since(start).Seconds(), d.Duration.Seconds())
	})
	_ = traffic.Sleep(interrupt, d.Duration)
	stop()
	d.calmCPU = d.usage.sample(ctx).CPUSeconds - before.CPUSeconds
	if d.NewClients > 0 {
		if err := d.restartClients(ctx, interrupt); err != nil {
			return err
		}
	}
	if d.Checksum {
		if err := d.checksums(ctx); err != nil {
			return err
		}
	}
	if d.Corrupt > 0 {
		return incident(ctx)
	}
	return nil
}

// measured is what a worker brings back from a stretch of traffic.
type measured struct {
	Log        *latency.Log
	Took       time.Duration // until the last answer, which under overload is long after the last request was due
	FirstError string
	ByWorker   []report.Phase
}

// offer runs traffic on every worker for as long as f takes, and returns the sum of their measurements.
// Beside an error it returns this worker's own, if it has any.
func (d *drill) offer(ctx context.Context, rate float64, f func() error) (measured, error) {
	if err := d.team.Meet(ctx); err != nil {
		return measured{}, err
	}
	load := traffic.Load{Mix: d.mix(), Rate: rate, HotKeyCap: d.HotKeyCap, Timeout: d.Timeout, Poisson: d.Clients > 1}
	running, cancel := context.WithCancel(ctx)
	defer cancel()
	d.traffic = traffic.Start(running, d.server, d.data, load, report.Warmup)
	failure := f()
	if failure != nil {
		cancel()
	}
	mine := measured{Log: d.traffic.Stop(), Took: d.traffic.Elapsed()}
	if err := d.traffic.FirstError(); err != nil {
		mine.FirstError = err.Error()
	}
	if failure != nil {
		return mine, failure
	}
	all, err := team.Reduce(ctx, d.team, mine, addUp)
	if err != nil {
		return mine, err
	}
	return all, nil
}

func addUp(all []measured) measured {
	sum := measured{Log: &latency.Log{}}
	for worker, m := range all {
		if len(all) > 1 {
			sum.ByWorker = append(sum.ByWorker, report.Describe(fmt.Sprint("worker ", worker), m.Log.Phase(report.Calm)))
		}
		sum.Log.Add(m.Log)
		sum.Took, sum.FirstError = max(sum.Took, m.Took), cmp.Or(sum.FirstError, m.FirstError)
	}
	return sum
}

// underTraffic runs f under the configured traffic, and reports on that traffic.
func (d *drill) underTraffic(ctx context.Context, f func() error) error {
	r := &d.report
	r.Offered, r.Marks = d.Rate, []report.Mark{{Phase: report.Warmup}}
	before := d.usage.sample(ctx)
	stopSampling := every(2*time.Second, func() { d.usage.sample(ctx) }) // or a node's restart would lose its counters
	defer stopSampling()
	m, err := d.offer(ctx, d.Rate, f)
	if m.Log == nil {
		return err
	}
	r.Began, r.Machines = d.traffic.Began(), m.ByWorker
	r.Usage, r.Nodes = since(before, d.usage.sample(ctx)), d.usage.nodes()
	r.DurationS, r.FirstError = report.Seconds(m.Took), m.FirstError
	r.SetTraffic(m.Log)
	r.CalmOpsPerCPU = traffic.PerCPU(float64(m.Log.Phase(report.Calm).Ended), d.calmCPU)
	return err
}

// enter starts a phase.
func (d *drill) enter(phase string) {
	d.traffic.SetPhase(phase)
	d.report.Marks = append(d.report.Marks, report.Mark{Phase: phase, AtS: report.Seconds(d.traffic.Elapsed())})
}

// withWrongAnswers keeps a drill that cannot finish from hiding the wrong answers that it has seen.
func (d *drill) withWrongAnswers(err error) error {
	if v := d.record.Verdict(); v.Wrong > 0 {
		return fmt.Errorf("%w\nby then there were %s, the first: %s", err, text.Count(v.Wrong, "wrong answer"), v.Examples[0])
	}
	return err
}

func (d *drill) tell(format string, args ...any) {
	d.Tell(fmt.Sprintf("%6.1fs  %s", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...)))
}

// finished tells when this worker's share of some work was done, so that the slowest of a team can be found.
func (d *drill) finished(work string) {
	if d.Workers > 1 {
		d.tell("Worker %d finished %s at %s.", d.Worker, work, time.Now().UTC().Format("15:04:05.0"))
	}
}

// every calls f at an interval until stop is called. stop waits for a call in progress.
func every(interval time.Duration, f func()) (stop func()) {
	quit := make(chan struct{})
	go func() {
		for ticks := time.Tick(interval); ; f() {
			select {
			case <-ticks:
			case <-quit:
				return
			}
		}
	}()
	return func() { quit <- struct{}{} }
}

// timed runs f and stores how many seconds it took.
func timed[T any](seconds *float64, f func() (T, error)) (T, error) {
	start := time.Now()
	defer func() { *seconds = report.Seconds(time.Since(start)) }()
	return f()
}

func (d *drill) span(i dataset.Interval) client.Span {
	return client.Span{Start: d.data.Bytes(i.Start), End: d.data.Bytes(i.End)}
}

func (d *drill) spans(intervals []dataset.Interval) (spans []client.Span) {
	for _, i := range intervals {
		spans = append(spans, d.span(i))
	}
	return spans
}

// everything returns the span of the drill's data. The team's keys follow it.
func (d *drill) everything() client.Span {
	return client.Span{Start: []byte(d.Prefix), End: []byte(d.Prefix + "~")}
}
