package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// hardCase is the story for more data than one client can read. Each reading of the past is shared by all the workers, and runs beside a rewind.
//
// Each is judged as soon as it has ended, so that no later failure hides it.
//
//	scattered damage, overwrite of all, rest, repair by tag | rewind, settling                      | undo             | its settling    | (traffic stops)
//	                                                        | read as of before, then of the rewind | of the rewind    | read as of undo | read the present
func (d *drill) hardCase(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, unpin, err := d.pin(ctx)
	if err != nil {
		return err
	}
	defer unpin()
	firstStray, err := d.scatter(ctx)
	if err != nil {
		return err
	}
	firstBad, err := d.deploy(ctx)
	if err != nil {
		return err
	}
	if err := d.repairLate(ctx, began, firstStray); err != nil {
		return err
	}
	repair, err := d.rewindAll(ctx, client.Timestamp(firstBad-1))
	if err != nil {
		return err
	}
	// A pin keeps the undos of later rewinds possible, so collection can now take only what was replaced before the early deploy.
	_, release, err := d.pinAs(ctx, fmt.Sprintf("drill-%d-undo", d.Seed), client.Timestamp(repair.At-1))
	if err != nil {
		return err
	}
	defer release()
	unpin()
	if err := d.undoAll(ctx, repair); err != nil {
		return err
	}
	if d.report.Repair, err = team.Lead(ctx, d.team, func() (report.Repair, error) { return d.report.Repair, nil }); err != nil {
		return err
	}
	return d.announce(ctx, report.Verify)
}

// announce enters a phase, and writes its name to a key, by which faults from outside are timed.
func (d *drill) announce(ctx context.Context, phase string) error {
	d.enter(phase)
	_, err := team.Lead(ctx, d.team, func() (bool, error) {
		d.tell("The phase %q begins at %s.", phase, time.Now().UTC().Format("15:04:05.0"))
		return true, traffic.WhileBusy(ctx, func(ctx context.Context) error {
			_, err := d.store.Write(ctx, "", traffic.Put{Key: []byte(d.Prefix + "~phase"), Value: []byte(phase)})
			return err
		})
	})
	return err
}

// scatter does the early deploy's damage, and returns the timestamp of its first write.
func (d *drill) scatter(ctx context.Context) (int64, error) {
	if err := d.announce(ctx, report.Deploy); err != nil {
		return 0, err
	}
	d.tell("A deploy tagged %s overwrites %s, which lie far apart.", record.EarlyDeploy, text.Count(d.Scattered, "invoice"))
	bulk, stop := d.bulk("damaged", d.DeployRate)
	first, err := d.checked.Scatter(ctx, bulk)
	if stop(); err != nil {
		return 0, fmt.Errorf("the early deploy: %w", err)
	}
	firsts, err := team.Exchange(ctx, d.team, first)
	if err != nil {
		return 0, err
	}
	return slices.Min(firsts), nil
}

// repairLate rests for as long as the calm, and then finds, previews and repairs the scattered damage. The next rewind takes that back too.
func (d *drill) repairLate(ctx context.Context, before client.Timestamp, firstStray int64) error {
	if err := d.announce(ctx, report.Wait); err != nil {
		return err
	}
	_ = traffic.Sleep(ctx, d.Duration)
	if err := d.announce(ctx, report.Find); err != nil {
		return err
	}
	r, tag := &d.report.Repair, record.EarlyDeploy
	plan := client.RewindPlan{
		Spans: d.spans(d.data.Damage()), To: client.Timestamp(firstStray - 1), OnlyTag: tag.String(), Dependents: client.CutTransactions,
		NotCounters: []client.Span{client.All()}, Reason: "drill: repair the early deploy",
	}
	previewed, err := team.Lead(ctx, d.team, func() (totals, error) {
		bad, err := d.activityOf(ctx, tag.String(), plan.Spans, before)
		if err != nil {
			return totals{}, err
		}
		d.record.Check(int64(bad.FirstWrite) == firstStray && bad.Total == uint64(d.Scattered),
			"the activity shows %d bad writes from %d, want %d from %d", bad.Total, bad.FirstWrite, d.Scattered, firstStray)
		return d.preview(ctx, plan)
	})
	if err != nil {
		return err
	}
	done, err := d.rewind(ctx, report.LateRepair, &r.LateRepairS, "Repaired it", plan, record.Rewind{To: int64(plan.To), Only: tag})
	if err != nil {
		return err
	}
	if err := d.enterInRecord(ctx, done); err != nil {
		return err
	}
	if err := d.announce(ctx, report.Verify); err != nil {
		return err
	}
	if err := d.checkPreview(ctx, previewed, record.Rewind{To: int64(plan.To), Only: tag}); err != nil {
		return err
	}
	return d.readStrays(ctx, done)
}

// readStrays checks this worker's scattered invoices as of their repair.
func (d *drill) readStrays(ctx context.Context, done rewound) error {
	var strays []dataset.Key
	for n := range d.data.OwnAccounts() * dataset.Slots {
		if k := d.data.OwnLoaded(n); d.data.Stray(k) {
			strays = append(strays, k)
		}
	}
	for some := range slices.Chunk(strays, 1000) {
		var names [][]byte
		for _, k := range some {
			names = append(names, d.data.Bytes(k))
		}
		versions, _, err := d.Client.GetMany(ctx, names, client.Timestamp(done.At))
		if err != nil {
			return fmt.Errorf("reading the repaired invoices: %w", err)
		}
		for i, v := range versions {
			d.record.Read(some[i], 0, done.At, d.observe(some[i], v))
		}
	}
	return nil
}

// rewindAll takes back everything since before, and returns once that has settled and the data has been read as of then and of the rewind.
func (d *drill) rewindAll(ctx context.Context, before client.Timestamp) (rewound, error) {
	r := &d.report.Repair
	if err := d.announce(ctx, report.Rewind); err != nil {
		return rewound{}, err
	}
	judge := d.readPast(ctx, "the invoices before the overwrite", before)
	plan := client.RewindPlan{Spans: d.spans(d.data.Damage()), To: before, NotCounters: []client.Span{client.All()}, Reason: "drill: repair the bad deploy"}
	done, err := d.rewind(ctx, report.Rewind, &r.RewindS, "Rewound", plan, record.Rewind{To: int64(before)})
	if err != nil {
		return done, err
	}
	r.DamagedRanges, r.DamagedSpans = done.Ranges, len(plan.Spans)
	if err := d.enterInRecord(ctx, done); err != nil {
		return done, err
	}
	if err := d.announce(ctx, report.Settle); err != nil {
		return done, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var settling errgroup.Group
	defer func() { cancel(); _ = settling.Wait() }() // its error counts only if nothing else has failed
	if d.team.Leads() {
		settling.Go(func() error { return d.awaitSettling(ctx, done) })
	}
	read, err := judge()
	if err != nil {
		return done, err
	}
	r.ScanRows, r.ScanS, r.RepairS = read.Rows, read.Seconds, r.RewindS
	if _, err := d.readPast(ctx, "the invoices after the rewind", client.Timestamp(done.At))(); err != nil {
		return done, err
	}
	if r.Effect, err = d.effect(ctx, done.Rewind); err != nil {
		return done, err
	}
	_, err = team.Lead(ctx, d.team, func() (bool, error) { return true, settling.Wait() })
	return done, err
}

// undoAll undoes the rewind by the default rule, and returns once the data has been read as each left it.
// An undo that fails is only noted, so that the rest is still judged.
func (d *drill) undoAll(ctx context.Context, repair rewound) error {
	if err := d.announce(ctx, report.Undo); err != nil {
		return err
	}
	judge := d.readPast(ctx, "the invoices after the rewind, beside its undo", client.Timestamp(repair.At))
	plan := client.RewindPlan{Undo: cmp.Or(d.undoes, repair.ID), Reason: "drill: undo the repair"}
	done, err := d.rewind(ctx, report.Undo, &d.report.UndoS, "Undid it", plan, record.Rewind{})
	if d.report.UndoFailure = done.Failure; done.Failure != "" {
		d.tell("The undo failed: %s", done.Failure)
		d.record.Release()
	} else if err == nil {
		if err = d.decide(ctx, d.data.Damaged, done.At); err == nil {
			d.record.ApplyUndo(repair.Rewind, done.At, done.Tag)
		}
	}
	if err == nil {
		err = d.announce(ctx, report.Read)
	}
	if err == nil {
		_, err = judge()
	}
	if err == nil && done.Failure == "" {
		_, err = d.readPast(ctx, "the invoices after the undo", client.Timestamp(done.At))()
	}
	return err
}

// readPast begins this worker's share of reading the damaged spans. The seconds that judge returns are the slowest worker's.
func (d *drill) readPast(ctx context.Context, name string, at client.Timestamp) (judge func() (report.Sum, error)) {
	var seconds float64
	q := d.rows(name, d.data.Damaged, dataset.Share(d.data.Damage(), d.Worker, d.Workers), client.ScanOptions{At: at})
	scan := q.ask
	q.ask = func(ctx context.Context, answer *record.Answer) error {
		_, err := timed(&seconds, func() (bool, error) { return true, scan(ctx, answer) })
		return err
	}
	examined := d.ask(ctx, q)
	return func() (report.Sum, error) {
		digest, err := examined()
		if err != nil {
			return report.Sum{}, err
		}
		all, err := team.Exchange(ctx, d.team, seconds)
		if err != nil {
			return report.Sum{}, err
		}
		sum := report.Sum{At: int64(at), Rows: digest.Count, Checksum: fmt.Sprintf("%016x", digest.Sum), Seconds: slices.Max(all)}
		d.report.Checksums = append(d.report.Checksums, sum)
		d.tell("Checked %s: %s, read in %s. This worker has seen %s.", name, text.Count(sum.Rows, "row"), report.Duration(sum.Seconds), text.Count(d.record.Verdict().Wrong, "wrong answer"))
		return sum, nil
	}
}
