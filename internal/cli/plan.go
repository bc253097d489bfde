package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file carries out a plan, for rewind and undo.

var rewindStyle = changeStyle{view.Style{Rewind: true}}

// planFlags are shared by rewind and undo.
type planFlags struct {
	exact                  bool
	dryRun, yes, noPreview bool
	reason                 string
	acceptOldHistory       bool
	changeFlags
}

func (f *planFlags) add(cmd *cobra.Command) {
	f.addConsent(cmd)
	cmd.Flags().BoolVar(&f.exact, "exact", false, exactUsage)
	cmd.Flags().BoolVar(&f.acceptOldHistory, "accept-old-history", false, "repair or undo writes of releases before 0.3.0, which may revive erased keys or cut transactions")
	f.changeFlags.add(cmd, "with --dry-run: ")
}

// addConsent adds the flags that a fix has too.
func (f *planFlags) addConsent(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.dryRun, "dry-run", false, "show the preview and change nothing")
	flags.BoolVarP(&f.yes, "yes", "y", false, "do not ask")
	flags.BoolVar(&f.noPreview, "no-preview", false, "with --yes: start at once, without the preview")
	flags.StringVar(&f.reason, "reason", "", "why, for the record in ebb rewinds")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "no-preview")
}

func (f *planFlags) check(a *app) error {
	switch {
	case f.wanted() && !f.dryRun:
		return usagef("--%s lists what would happen, so add --dry-run; afterwards, use ebb rewinds ID --%[1]s", f.name())
	case f.noPreview && !f.yes:
		return usagef("--no-preview needs --yes")
	case !f.dryRun && !f.yes && !isTerminal(a.stdin):
		return usagef("there is no terminal to ask on: add --yes to go ahead, or --dry-run to see the preview")
	default:
		return nil
	}
}

func (a repairCommands) rewind(ctx context.Context, plan client.RewindPlan, f planFlags) error {
	if err := f.fit(plan); err != nil {
		return err
	}
	plan.Reason, plan.AcceptOldHistory = cmp.Or(f.reason, plan.Reason), f.acceptOldHistory || plan.AcceptOldHistory
	given, report := plan, &result.RewindReport{}
	if !f.noPreview {
		const counting = "Counting what would change"
		plan.MayEstimate = !f.exact && !a.json
		progress, set := a.following(counting)
		preview, err := a.client.Preview(client.WithProgress(ctx, func(p client.Progress) { set(counting + ": " + p.String()) }), plan)
		progress.stop()
		if err != nil {
			return a.explainNoMatch(err, plan)
		}
		defer preview.Close() // its pin holds history until the job has its own
		if f.dryRun {
			return a.dryRun(ctx, preview, f.changeFlags)
		}
		if proceed, err := a.approve(ctx, preview, f.yes); !proceed {
			return err
		}
		report.Warnings, plan = result.Each(preview.Warnings, result.WarningOf), preview.Plan // which bounds the discards by what was shown
		if !f.yes {
			plan = preview.Confirmed()
		}
	}
	if ctx.Err() != nil {
		return errDeclined
	}
	// An interruption here would lose the job's id.
	job, err := a.client.StartRewind(context.WithoutCancel(ctx), plan)
	if errors.Is(err, client.ErrUnknownOutcome) {
		return fmt.Errorf("%w\nThe rewind may have started. Look before you try again: %s", err, a.command("rewinds"))
	}
	if err != nil {
		return a.explainNoMatch(err, plan)
	}
	plan.To = job.To
	if job, err = a.follow(ctx, job); errors.Is(err, client.ErrRefused) {
		return a.reportRefusal(job, plan, err)
	} else if err != nil {
		return err
	}
	a.done()
	if f.noPreview {
		report.Warnings = result.Each(a.noteSlips(ctx, given, job), result.WarningOf)
	}
	return a.reportRewind(ctx, job, plan, report, !f.noPreview)
}

// slipsTime bounds the search for slips in a plan that was not previewed.
const slipsTime = 2 * time.Second

// noteSlips waits until the rewind has committed, so that it does not delay the repair.
func (a repairCommands) noteSlips(ctx context.Context, plan client.RewindPlan, job client.Rewind) []client.Warning {
	if plan.Undo != 0 || plan.Filter.Empty() && len(plan.Spans)+len(plan.Leave) == 1 { // all of it has matched
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, slipsTime)
	defer cancel()
	warnings, err := a.client.CheckPlan(ctx, plan)
	for _, w := range warnings {
		a.notef("WARNING: %s", w.Message)
	}
	if err != nil {
		a.notef("Not checked in time: whether each span and tag matched, and whether chosen writes came earlier. To see: %s", a.previewCommand(view.SameWrites(job, plan)))
	}
	return warnings
}

func (a repairCommands) explainNoMatch(err error, plan client.RewindPlan) error {
	if plan.Undo != 0 || !errors.Is(err, client.ErrNotFound) {
		return err
	}
	for _, tag := range plan.Filter.Tags {
		if id, ok := strings.CutPrefix(tag, pb.RewindTagPrefix); ok {
			return fmt.Errorf("%w\nA filter does not choose a rewind's writes. To take those back: %s", err, a.command("undo", id))
		}
	}
	if plan.Filter.Empty() || len(plan.Spans) > spelledSpans {
		return fmt.Errorf("%w\nNo rewind was started", err)
	}
	return fmt.Errorf("%w\nNo rewind was started. You chose %s. To see who has written: %s",
		err, view.Chosen(plan.Filter, a.describe), a.command(append([]string{"activity"}, spanArgs(plan.Spans)...)...))
}

// reportRefusal is for a rewind that its preview, if it had one, did not find fault with.
func (a repairCommands) reportRefusal(job client.Rewind, plan client.RewindPlan, err error) error {
	if a.json {
		_ = a.printJSON(result.RewindOf(job))
	}
	return fmt.Errorf("%w\nTo see why, and what else can be done: %s", err, a.refusedCommand(plan))
}

// follow shows a job's progress until it commits.
func (a repairCommands) follow(ctx context.Context, job client.Rewind) (client.Rewind, error) {
	var latest atomic.Pointer[client.Rewind]
	latest.Store(&job)
	progress := a.startProgress(func(elapsed time.Duration) string {
		return fmt.Sprintf("Rewind %d (%.0fs): %s", job.ID, elapsed.Seconds(), view.Phase(*latest.Load()))
	})
	last, err := a.client.WaitRewind(ctx, job.ID, func(r client.Rewind) { latest.Store(&r) })
	progress.stop()
	if !errors.Is(err, client.ErrUnknownOutcome) {
		return last, err
	}
	id := strconv.FormatUint(job.ID, 10)
	if a.json {
		_ = a.printJSON(result.RewindOf(*latest.Load()))
	}
	return last, exitf(exitUnknown, "stopped waiting, but rewind %s carries on in the cluster and may still commit. Last seen: %s\n  Follow it: %s\n  Cancel it: %s",
		id, view.Phase(*latest.Load()), a.command("rewinds", id, "--wait"), a.command("rewinds", "cancel", id))
}

// reportRewind says that a job has committed. Writes go on during a preview, so it counts again.
func (a repairCommands) reportRewind(ctx context.Context, job client.Rewind, plan client.RewindPlan, report *result.RewindReport, count bool) error {
	id := strconv.FormatUint(job.ID, 10)
	undo := a.command(a.planArgs(client.RewindPlan{Undo: job.ID, AcceptOldHistory: plan.AcceptOldHistory})...)
	switch {
	case !a.json && job.Account.Kept > 0:
		a.printf("Rewind %s committed, all but %s, at %s", id, text.Count(job.Account.Kept, "transaction"), a.describe(job.At))
	case !a.json:
		a.printf("Rewind %s committed at %s", id, a.describe(job.At))
	}
	if !a.json {
		a.printAccount(ctx, job, plan)
	} else if (view.Outcome{Account: job.Account}).Listed() > 0 {
		out := a.aside()
		out.repairs().printAccount(ctx, job, plan)
		_ = out.stdout.Flush()
	}
	for _, w := range job.Warnings {
		a.notef("WARNING: %s", w.Message)
	}
	if count {
		a.countRewound(ctx, job, report)
	}
	if a.json {
		report.Rewind, report.Undo = result.RewindOf(job), undo
		return a.printJSON(report)
	}
	if job.Attempt > 1 {
		a.printf("It took %d attempts. To see why: %s", job.Attempt, a.command("rewinds", id))
	}
	a.printf("To undo it: %s", undo)
	return nil
}

func (a repairCommands) printOutcome(job client.Rewind, summary client.Summary) {
	id, total := strconv.FormatUint(job.ID, 10), summary.Total
	a.printf("It changed %s and discarded %s.", view.Effect(total), text.Count(total.Discarded, "write"))
	if job.Undoes == 0 && job.Filter.Empty() && len(summary.Tags) > 1 {
		a.printTags(summary, rewindStyle)
		a.printf("")
	}
	if total.Keys()+total.Unchanged > 0 {
		a.printf("To list them: %s", a.command("rewinds", id, "--changes"))
	}
	if total.Conflicts > 0 {
		a.printf("It left conflicts in %s. To list them: %s", text.Count(total.Conflicts, "key"), a.command("rewinds", id, "--conflicts"))
	}
}
