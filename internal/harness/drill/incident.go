package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const (
	rewindTimeout = 2 * time.Minute
	// rewindTail keeps a rewind's phase open after it is visible, while ranges may still hold their fence.
	rewindTail = 250 * time.Millisecond
)

// incident is the story: a bad deploy, its repair, an undo, and the repair again.
func (d *drill) incident(ctx context.Context) error {
	before, unpin, err := d.pin(ctx)
	if err != nil {
		return err
	}
	defer unpin()
	firstBad, err := d.deploy(ctx)
	if err != nil {
		return err
	}
	plan := client.RewindPlan{Spans: d.spans(d.data.Damage()), To: before, Reason: "drill: repair the bad deploy"}
	if plan.NotCounters = []client.Span{client.All()}; d.Filtered {
		if plan, err = d.find(ctx, plan, firstBad); err != nil {
			return err
		}
	}
	repair, err := d.repair(ctx, plan)
	if err == nil && !d.RepairOnly {
		err = d.undoAndRedo(ctx, plan, repair)
	}
	if err != nil {
		return err
	}
	d.report.Repair, err = team.Lead(ctx, d.team, func() (report.Repair, error) { return d.report.Repair, nil })
	return err
}

func (d *drill) undoAndRedo(ctx context.Context, plan client.RewindPlan, repair rewound) error {
	undo, err := d.rewindAndVerify(ctx, report.Undo, &d.report.UndoS, "Undid it", undoKeyByKey(repair.ID, "drill: undo the repair"),
		record.Rewind{To: repair.At - 1, Only: repair.Tag})
	if err != nil {
		return err
	}
	meaning := record.Rewind{To: int64(plan.To)}
	if d.Filtered { // the damage now has the undo's tag, so the way back is to undo the undo
		plan, meaning = undoKeyByKey(undo.ID, plan.Reason), record.Rewind{To: undo.At - 1, Only: undo.Tag}
	}
	_, err = d.rewindAndVerify(ctx, report.RewindAgain, &d.report.RewindAgainS, "Rewound again", plan, meaning)
	return err
}

// undoKeyByKey plans an undo that cuts transactions. The hard case and the ledger's incident check the other rules.
func undoKeyByKey(id uint64, reason string) client.RewindPlan {
	return client.RewindPlan{Undo: id, Dependents: client.CutTransactions, Reason: reason}
}

// deploy does the damage, and returns the timestamp of the first bad write.
func (d *drill) deploy(ctx context.Context) (int64, error) {
	d.enter(report.Deploy)
	d.tell("A bad deploy, tagged %s, overwrites, deletes and creates %s.", record.BadDeploy, text.Count(d.data.Harmed(), "invoice"))
	bulk, stop := d.bulk("damaged", d.DeployRate)
	if d.Hard { // as an application's transactions, which unlike an import's do not give way to other traffic
		bulk.Keys, bulk.Width = 3*dataset.InvoicesPerAccount, 4*bulkWidth
	}
	first, err := d.checked.Deploy(ctx, bulk)
	stop()
	d.finished("the deploy")
	if err != nil {
		return 0, fmt.Errorf("the bad deploy: %w", err)
	}
	firsts, err := team.Exchange(ctx, d.team, first)
	if err != nil {
		return 0, err
	}
	return slices.Min(firsts), nil
}

// repair is the timed job: read the damage as it was, and rewind it. Checking both comes afterwards.
func (d *drill) repair(ctx context.Context, plan client.RewindPlan) (rewound, error) {
	r := &d.report.Repair
	d.enter(report.Read)
	answer := d.record.NewAnswer()
	if _, err := team.Lead(ctx, d.team, func() (bool, error) { return true, d.readDamage(ctx, plan, answer) }); err != nil {
		return rewound{}, err
	}
	if err := d.awaitRewindTime(ctx); err != nil {
		return rewound{}, err
	}
	tag, _ := plan.OnlyTag.(string)
	done, err := d.rewind(ctx, report.Rewind, &r.RewindS, "Rewound", plan, record.Rewind{To: int64(plan.To), Only: record.ParseTag(tag)})
	if err != nil {
		return done, err
	}
	r.Filtered, r.DamagedRanges, r.DamagedSpans, r.RepairS = d.Filtered, done.Ranges, len(plan.Spans), r.ScanS+r.RewindS
	d.enter(report.Settle)
	if err := d.enterInRecord(ctx, done); err != nil {
		return done, err
	}
	if _, err := team.Lead(ctx, d.team, func() (bool, error) { return true, d.awaitSettling(ctx, done) }); err != nil {
		return done, err
	}
	d.enter(report.Verify)
	read := question{name: "the as-of read", at: done.To, in: d.data.Damaged, received: d.ledHere, want: d.record.Rows(d.data.Damaged, done.To)}
	if _, err := d.audit(ctx, read, answer); err != nil {
		return done, err
	}
	if r.Effect, err = d.verify(ctx, done); err != nil {
		return done, err
	}
	if d.Filtered && d.team.Leads() {
		d.record.Check(r.Changed+r.Conflicts == int64(d.data.Harmed()) && r.GoodDiscarded == 0,
			"of %d damaged keys %d were restored and %d are conflicts; %d good writes were lost", d.data.Harmed(), r.Changed, r.Conflicts, r.GoodDiscarded)
	}
	return done, nil
}

// readDamage reads the damaged spans as of before the deploy, in key order, to one client.
func (d *drill) readDamage(ctx context.Context, plan client.RewindPlan, answer *record.Answer) error {
	r := &d.report.Repair
	take := func(row traffic.Row) {
		r.ScanRows++
		d.checked.Take(answer, row)
	}
	revive := func() error { return nil }
	if d.Kill {
		take, revive = d.killDuringScan(ctx, take)
	}
	_, err := timed(&r.ScanS, func() (int64, error) { return d.store.scan(ctx, plan.Spans, client.ScanOptions{At: plan.To}, take) })
	if err != nil {
		return fmt.Errorf("reading the damage as of %v: %w", plan.To, err)
	}
	d.tell("Read %s as they were before the deploy, in %s.", text.Count(r.ScanRows, "invoice"), report.Duration(r.ScanS))
	return revive()
}

// rewound is a rewind that has committed.
type rewound struct {
	record.Rewind
	ID     uint64
	Ranges int
	// Failure is set if it is the hard case's undo, and has ended without changing anything.
	Failure string

	visible time.Time // on the leader
}

// rewind runs a plan. meaning is the drill's own understanding of it, without At and Tag.
func (d *drill) rewind(ctx context.Context, phase string, seconds *float64, verb string, plan client.RewindPlan, meaning record.Rewind) (rewound, error) {
	d.record.Hold()
	if err := d.team.Meet(ctx); err != nil {
		return rewound{}, err
	}
	d.enter(phase)
	var visible time.Time
	done, err := team.Lead(ctx, d.team, func() (rewound, error) {
		stopSplitting := func() {}
		if d.Split && phase == report.Rewind {
			stopSplitting = sync.OnceFunc(d.splitDamage(ctx))
			defer stopSplitting()
		}
		job, err := d.timeRewind(ctx, d.Kill && phase == report.Rewind, seconds, plan, func(job client.Rewind) {
			visible = time.Now()
			stopSplitting()
			d.tell("%s in %s: %s changed at one timestamp, as rewind %d.", verb, report.Duration(*seconds), text.Count(job.Ranges, "range"), job.ID)
		})
		if err != nil && d.Hard && phase == report.Undo && d.stopped(ctx, job, err) {
			return rewound{Failure: err.Error()}, nil
		} else if err != nil {
			return rewound{}, fmt.Errorf("%s: %w", phase, err)
		}
		meaning.At, meaning.Tag = int64(job.At), record.RewindTag(job.ID)
		return rewound{Rewind: meaning, ID: job.ID, Ranges: job.Ranges}, nil
	})
	done.visible = visible
	return done, err
}

// stopped cancels a rewind that has not ended, and reports whether it has surely changed nothing.
func (d *drill) stopped(ctx context.Context, job client.Rewind, err error) bool {
	if job.ID == 0 {
		return !errors.Is(err, client.ErrUnknownOutcome)
	} else if !job.Ended() {
		job, _ = d.Client.CancelRewind(ctx, job.ID) // without an answer it has not ended
	}
	return job.Ended() && !job.Committed()
}

// timeRewind runs a plan, killing its coordinator if asked to. It calls visible as soon as the rewind is,
// and returns once the fences are gone and a killed node is back.
func (d *drill) timeRewind(ctx context.Context, kill bool, seconds *float64, plan client.RewindPlan, visible func(client.Rewind)) (client.Rewind, error) {
	ctx, cancel := context.WithTimeout(ctx, max(rewindTimeout, d.inProportion()))
	defer cancel()
	run, revive := d.Client.Rewind, func() error { return nil }
	if kill {
		run, revive = d.killDuringRewind(ctx)
	}
	job, err := timed(seconds, func() (client.Rewind, error) { return run(ctx, plan) })
	if err != nil {
		return job, err
	}
	visible(job)
	_ = traffic.Sleep(ctx, rewindTail)
	return job, revive()
}

// rewindAndVerify checks a rewind at once, while its markers may not have settled.
func (d *drill) rewindAndVerify(ctx context.Context, phase string, seconds *float64, verb string, plan client.RewindPlan, meaning record.Rewind) (rewound, error) {
	done, err := d.rewind(ctx, phase, seconds, verb, plan, meaning)
	if err != nil {
		return done, err
	}
	d.enter(report.Verify)
	if err := d.enterInRecord(ctx, done); err != nil {
		return done, err
	}
	_, err = d.verify(ctx, done)
	return done, err
}

func (d *drill) enterInRecord(ctx context.Context, done rewound) error {
	if err := d.decide(ctx, d.data.Damaged, done.At); err != nil {
		return err
	}
	d.record.Apply(done.Rewind)
	return nil
}

// inProportion is the patience for work that grows with the damage.
func (d *drill) inProportion() time.Duration {
	return time.Duration(d.data.Harmed()) * 100 * time.Microsecond
}

// awaitSettling keeps the incident open while replicas settle the rewind, so that its latency includes
// that work. It gives up after SettleWait, or else the length of the calm, or a time that grows with the damage.
func (d *drill) awaitSettling(ctx context.Context, done rewound) error {
	limit := cmp.Or(d.SettleWait, max(d.Duration, d.inProportion()))
	defer d.Progress(func() string { return "replicas are settling the rewind" })()
	for start := time.Now(); time.Since(start) < limit; {
		if d.usage.settled(ctx) {
			d.report.SettleS = report.Seconds(time.Since(done.visible))
			d.tell("Every replica had settled it after %s.", report.Duration(d.report.SettleS))
			return nil
		}
		if err := traffic.Sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
