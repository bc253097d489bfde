package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/stopwatch"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
)

// findings is what support learns from Ebb before it rewinds.
type findings struct {
	To            client.Timestamp // just before the first bad write
	Preview, Diff totals
}

type totals struct {
	At              int64
	Keys, Conflicts int64
}

func totalsOf(s client.Summary) totals {
	return totals{int64(s.At), int64(s.Total.Keys()), int64(s.Total.Conflicts)}
}

// find narrows a plan to the bad deploy's writes, using only what Ebb says, and checks what it said.
func (d *drill) find(ctx context.Context, plan client.RewindPlan, firstBad int64) (client.RewindPlan, error) {
	d.enter(report.Find)
	plan.OnlyTag, plan.Dependents = record.BadDeploy.String(), client.CutTransactions // the record judges key by key
	found, err := team.Lead(ctx, d.team, func() (findings, error) { return d.investigate(ctx, plan, firstBad) })
	if err != nil {
		return plan, err
	}
	plan.To = found.To
	if err := d.decide(ctx, d.data.Damaged, max(found.Preview.At, found.Diff.At)); err != nil {
		return plan, err
	}
	if err := d.checkPreview(ctx, found.Preview, record.Rewind{To: int64(found.To), Only: record.BadDeploy}); err != nil {
		return plan, err
	}
	counts, err := team.Exchange(ctx, d.team, d.record.Differing(int64(found.To), found.Diff.At))
	if err != nil || !d.team.Leads() {
		return plan, err
	}
	var differing int64
	for _, n := range counts {
		differing += n
	}
	d.record.Check(found.Diff.Keys == differing, "the diff counts %d keys, want %d", found.Diff.Keys, differing)
	return plan, nil
}

// checkPreview judges a preview's counts, once the record is definite up to its time.
func (d *drill) checkPreview(ctx context.Context, preview totals, meaning record.Rewind) error {
	meaning.At = preview.At + 1
	effect, err := d.effect(ctx, meaning)
	if err == nil && d.team.Leads() {
		d.record.Check(preview.Keys == effect.Changed && preview.Conflicts == effect.Conflicts,
			"the preview counts %d keys and %d conflicts, want %d and %d", preview.Keys, preview.Conflicts, effect.Changed, effect.Conflicts)
	}
	return err
}

func (d *drill) investigate(ctx context.Context, plan client.RewindPlan, firstBad int64) (findings, error) {
	r := &d.report.Repair
	bad, err := d.activityOf(ctx, record.BadDeploy.String(), plan.Spans, plan.To)
	if err != nil {
		return findings{}, err
	}
	d.record.Check(int64(bad.FirstWrite) == firstBad && bad.Total == uint64(d.data.Harmed()),
		"the activity shows %d bad writes from %d, want %d from %d", bad.Total, bad.FirstWrite, d.data.Harmed(), firstBad)
	plan.To = bad.FirstWrite - 1

	diff, err := timed(&r.DiffS, func() (client.Summary, error) { return d.Client.DiffSummary(ctx, plan.Spans, plan.To, 0) })
	if err != nil {
		return findings{}, fmt.Errorf("diff: %w", err)
	}
	d.tell("The diff shows %s changed since then, in %s.", text.Count(diff.Total.Keys(), "key"), report.Duration(r.DiffS))

	preview, err := d.preview(ctx, plan)
	return findings{plan.To, preview, totalsOf(diff)}, err
}

func (d *drill) preview(ctx context.Context, plan client.RewindPlan) (totals, error) {
	r := &d.report.Repair
	preview, err := timed(&r.PreviewS, func() (*client.Preview, error) { return d.Client.Preview(ctx, plan) })
	if err != nil {
		return totals{}, fmt.Errorf("preview: %w", err)
	}
	preview.Close()
	d.tell("The preview of undoing only that tag shows %s and %s, in %s.",
		text.Count(preview.Total.Keys(), "key"), text.Count(preview.Total.Conflicts, "conflict"), report.Duration(r.PreviewS))
	return totalsOf(preview.Summary), nil
}

// activityOf charts all the writes to some spans, and returns one tag's line.
func (d *drill) activityOf(ctx context.Context, tag string, spans []client.Span, from client.Timestamp) (client.TagActivity, error) {
	r := &d.report.Repair
	steps := stopwatch.New(sched.Real)
	activity, err := timed(&r.ActivityS, func() (client.Activity, error) {
		return d.Client.Activity(steps.Watch(ctx), spans, client.ActivityOptions{From: from})
	})
	steps.Lap("find")
	r.ActivityEnded, r.ActivityRounds = time.Now(), steps.Rounds()
	if err != nil {
		return client.TagActivity{}, fmt.Errorf("activity: %w", err)
	}
	i := slices.IndexFunc(activity.Tags, func(t client.TagActivity) bool { return t.Tag == tag })
	if i < 0 {
		return client.TagActivity{}, fmt.Errorf("wrong answer: the activity does not show %s", tag)
	}
	bad := activity.Tags[i]
	d.tell("Activity shows %s tagged %s from %s on, in %s.", text.Count(bad.Total, "write"), bad.Tag, bad.FirstWrite.Time().Format("15:04:05.000"), report.Duration(r.ActivityS))
	return bad, nil
}
