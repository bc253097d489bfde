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

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file previews a fix, carries it out, and shows its record.

func (a repairCommands) fix(ctx context.Context, plan client.FixPlan, f planFlags, skipUnjudged bool) error {
	plan.Reason = cmp.Or(f.reason, plan.Reason)
	var warnings []client.Warning
	// Only a preview finds the unjudged rows, so it is made even if it is not to be shown.
	strict := f.yes && plan.Set != nil && plan.Preview == "" && !skipUnjudged
	if !f.noPreview || strict {
		const counting = "Working out the fix"
		progress, set := a.following(counting)
		p, err := a.client.Fixes().Preview(client.WithProgress(ctx, func(p client.Progress) { set(counting + ": " + p.String()) }), plan)
		if progress.stop(); err != nil {
			return a.explainNoFix(err, plan)
		}
		defer p.Close() // its pin holds history until the job has its own
		if f.dryRun {
			return a.dryRunFix(ctx, p, f.changeFlags)
		}
		if f.noPreview {
			if err := checkJudged(p); err != nil {
				return err
			}
		} else if proceed, err := a.approveFix(ctx, p, f.yes, strict); !proceed {
			return err
		}
		plan, warnings = p.Plan, p.Warnings
	}
	if ctx.Err() != nil {
		return errDeclined
	}
	// An interruption here would lose the job's id.
	job, err := a.client.Fixes().Start(context.WithoutCancel(ctx), plan)
	if errors.Is(err, client.ErrUnknownOutcome) {
		return fmt.Errorf("%w\nThe fix may have started. Look before you try again: %s", err, a.command("rewinds"))
	} else if err != nil {
		return a.explainNoFix(err, plan)
	}
	if job, err = a.followFix(ctx, job); err != nil {
		return err
	}
	a.done()
	return a.reportFix(job, warnings)
}

func (a repairCommands) explainNoFix(err error, plan client.FixPlan) error {
	if !errors.Is(err, client.ErrNotFound) || plan.Filter.Empty() || len(plan.Spans) > spelledSpans {
		return err
	}
	what, look := "who has written", append([]string{"activity"}, a.namedSpans(plan.Spans)...)
	if r := plan.Revert; r != nil && len(r.Fields) > 0 {
		what, look = "what they changed", append(a.fixArgs(withAllFields(plan)), "--dry-run")
	}
	return fmt.Errorf("%w\nNo fix was started. You chose %s. To see %s: %s", err, view.Chosen(plan.Filter, a.describe), what, a.command(look...))
}

func withAllFields(plan client.FixPlan) client.FixPlan {
	plan.Revert = &client.Revert{Cut: true}
	return plan
}

// nothingMatches returns an error for a preview that has found nothing at all.
func (a repairCommands) nothingMatches(p *client.FixPreview) error {
	switch {
	case p.Account.Fixed+p.Account.Kept+p.Account.Unchanged > 0:
		return nil
	case p.Plan.Restore != nil:
		return a.nothingToRestore(p)
	case p.Plan.Revert == nil:
		return exitf(exitNotFound, "no row matches, so there is nothing to fix")
	}
	return exitf(exitNotFound, "no chosen write that is in force has changed anything, so there is nothing to fix")
}

func (a repairCommands) dryRunFix(ctx context.Context, p *client.FixPreview, f changeFlags) error {
	if err := a.nothingMatches(p); err != nil {
		return err
	} else if f.wanted() {
		return a.listFixChanges(p.Changes(ctx, client.FixChangeOptions{ConflictsOnly: f.conflicts}), p.Plan)
	}
	id, err := view.SaveFix(ctx, p)
	if err != nil {
		a.notef("The preview has no id, since it could not be saved: %v", err)
	}
	if a.json {
		return a.printJSON(result.FixPreviewOf(p, id))
	}
	a.printFixPreview(p)
	a.printFixAdvice(ctx, p)
	if id != "" {
		a.printf("This is preview %s. To read the data as it would be, give get, scan, export or diff --after-rewind %[1]s.\n"+
			"To commit it: %s", id, a.command("fix", "--apply", id))
	}
	a.printf("This was a dry run. Nothing was changed.")
	return nil
}

// checkJudged refuses a computed fix that would leave rows for which its expressions have no result.
func checkJudged(p *client.FixPreview) error {
	if n := (view.FixOutcome{Plan: p.Plan, Account: p.Account}).Count(client.NoResult, client.NotJSON); n > 0 {
		return usagef("the expressions have no result for %s, so no fix was started; mend them, or add --skip-unjudged to fix the others", text.Count(n, "row"))
	}
	return nil
}

// approveFix shows a preview where the person will see it, and asks unless told not to.
func (a repairCommands) approveFix(ctx context.Context, p *client.FixPreview, yes, strict bool) (bool, error) {
	if err := a.nothingMatches(p); err != nil {
		return false, err
	}
	out, outcome := a, view.FixOutcome{Plan: p.Plan, Account: p.Account}
	if a.json || !yes && !isTerminal(a.rawStdout) {
		out = a.aside().repairs()
	}
	out.printFixPreview(p)
	if !yes || p.Account.Writes() == 0 {
		out.printFixAdvice(ctx, p)
	}
	_ = out.stdout.Flush()
	if err := checkJudged(p); strict && err != nil {
		return false, err
	}
	// A restore is recorded even if the keys are right already, so that no undo of an earlier repair changes them.
	idle := p.Account.Writes() == 0 && p.Plan.Restore == nil && warningOf(p, client.RaisesCounters) == ""
	switch {
	case idle && a.json:
		return false, a.printJSON(result.FixPreviewOf(p, ""))
	case idle:
		return false, nil
	case yes:
		return true, nil
	}
	err := out.confirm(ctx, "Fix "+outcome.Extent()+"?")
	return err == nil, err
}

func (a repairCommands) printFixPreview(p *client.FixPreview) {
	a.printf("Fix %s", view.FixScope(p.Plan, len(p.Plan.Spans)))
	if leave := p.Plan.Leave; len(leave) > 0 {
		a.printf("  but not %s", view.Spans(leave, len(leave)))
	}
	if left := p.AlwaysLeft; len(left) > 0 {
		a.printf("  leaving %s, as ebb settings says to always do", view.Spans(left, len(left)))
	}
	a.printf("  %s\n", strings.Join(view.FixClauses(p.Plan, a.describe), "\n  "))
	a.printf("%s", strings.Join(view.FixOutcome{Plan: p.Plan, Account: p.Account}.Lines(), "\n"))
	printRows(a.app, "For example:", p.Samples, func(c client.FixChange) []any { return []any{"  " + text.Short(c.Key, 60), showFixChange(c)} })
	printRows(a.app, "The first that stay:", p.Conflicts[:min(len(p.Conflicts), shownSamples)], func(c client.FixConflict) []any {
		return []any{"  " + text.Short(c.Key, 60), view.FixConflict(c, p.Plan, a.showTime)}
	})
	printRows(a.app, "CHECK these writers, which have put the additive amounts since. The fix is right only if each added to what it read.\n"+
		"If one set an amount outright, as a job that recomputes balances does, the bad change is gone and would be subtracted again.",
		p.Account.LaterWriters, func(w client.LaterWriter) []any {
			return []any{"  " + view.Writer(w.Tag, w.User), text.Count(w.Writes, "write")}
		})
	a.printf("")
	a.printWarnings(p.Warnings)
}

// printRows prints a table under a heading, or nothing if it has no rows.
func printRows[T any](a *app, heading string, items []T, row func(T) []any) {
	if len(items) == 0 {
		return
	}
	a.printf("\n%s", heading)
	t := a.table()
	for _, item := range items {
		t.row(row(item)...)
	}
	t.flush()
}

func showFixChange(c client.FixChange) string {
	if fields := view.FieldChanges(c.Before, c.After, sampleBytes); fields != "" {
		return fields
	}
	before, after := showDifference(c.Before, c.After)
	return before + " -> " + after
}

func (a repairCommands) printFixAdvice(ctx context.Context, p *client.FixPreview) {
	if p.Account.Kept > 0 {
		a.printf("To list what stays, run this again with --dry-run --conflicts.")
	}
	outcome := view.FixOutcome{Plan: p.Plan, Account: p.Account}
	a.offerFixes(view.FixAlternatives(ctx, p))
	if p.Plan.Set != nil && p.Account.Writes() > 0 {
		a.printf("%s", view.Spread)
	}
	if outcome.Count(client.Overwritten, client.NoFields) > 0 && p.Plan.Revert != nil {
		a.printf("What cannot be reverted can be corrected, with --set or a draft.")
	}
	if outcome.Count(client.OnlyAdds) > 0 && p.Plan.Revert != nil && !p.Plan.Revert.Cut { // a revert that cuts leaves every add, and its puts then hold those
		a.printf("A rewind can take back the transactions that only added, unless their keys have been put since. Correct those with a draft. After the fix:\n  %s", a.previewCommand(p.Plan.Choice()))
	}
}

// offerFixes prints the commands that preview some fixes.
func (a repairCommands) offerFixes(all []view.FixAlternative) {
	for _, alt := range all {
		a.offerFix(alt)
	}
}

func (a repairCommands) offerFix(alt view.FixAlternative, flags ...string) {
	command := a.dryRunOf(append(a.fixArgs(alt.Plan), flags...))
	if alt.Plan.Set == nil {
		a.printf("%s:\n  %s", alt.Why, command)
	} else {
		a.printf("%s. Only you can fill in the words in capitals:\n  %s\n%s See `ebb help fix`.", alt.Why, command, view.Spread)
	}
}

// followFix shows a job's progress until it commits.
func (a repairCommands) followFix(ctx context.Context, job client.Rewind) (client.Rewind, error) {
	var latest atomic.Pointer[client.Rewind]
	latest.Store(&job)
	progress := a.startProgress(func(elapsed time.Duration) string {
		r := latest.Load()
		return fmt.Sprintf("Fix %d (%.0fs): %s", r.ID, elapsed.Seconds(), view.Phase(*r))
	})
	last, err := a.client.WaitRewind(ctx, job.ID, func(r client.Rewind) { latest.Store(&r) })
	if progress.stop(); err == nil {
		return last, nil
	} else if a.json {
		_ = a.printJSON(result.RewindOf(*latest.Load()))
	}
	if id := strconv.FormatUint(job.ID, 10); errors.Is(err, client.ErrUnknownOutcome) && !last.Committed() {
		err = exitf(exitUnknown, "stopped waiting, but fix %s carries on in the cluster. Last seen: %s\n  Follow it: %s\n  Stop it: %s",
			id, view.Phase(*latest.Load()), a.command("rewinds", id, "--wait"), a.command("rewinds", "cancel", id))
	}
	return last, err
}

func (a repairCommands) reportFix(job client.Rewind, previewed []client.Warning) error {
	for _, w := range job.Warnings {
		a.notef("WARNING: %s", w.Message)
	}
	if a.json {
		report := result.RewindReport{Rewind: result.RewindOf(job), Warnings: result.Each(previewed, result.WarningOf)}
		if job.Undoable() {
			report.Undo = a.command("undo", strconv.FormatUint(job.ID, 10))
		}
		return a.printJSON(report)
	}
	a.printf("Fix %d is done.", job.ID)
	a.printFixOutcome(job)
	return nil
}

func (a repairCommands) printFixOutcome(job client.Rewind) {
	if job.Partial || !job.Committed() {
		return
	}
	id := strconv.FormatUint(job.ID, 10)
	a.printf("%s", strings.Join(view.OutcomeOfFix(job).Lines(), "\n"))
	if job.Fix.Account.Kept > 0 {
		a.printf("To list what it left: %s", a.command("rewinds", id, "--conflicts"))
		if job.Fix.Plan.Stored.Given() && view.OutcomeOfFix(job).Count(client.Overwritten, client.NotWritten) > 0 {
			a.printf("Draft again only what is still wrong, from the present values. A write that is in the way may be the same correction.")
		}
	}
	if job.Undoable() {
		a.printf("To list what it wrote: %s\nTo undo it: %s", a.command("rewinds", id, "--changes"), a.command("undo", id))
	}
}

// showFix is ebb rewinds ID, for a fix.
func (a repairCommands) showFix(ctx context.Context, job client.Rewind, f changeFlags, wait bool) (err error) {
	if wait {
		if job, err = a.followFix(ctx, job); err != nil {
			return err
		}
	}
	switch {
	case f.changes || f.conflicts:
		return a.listFixChanges(a.client.Fixes().Changes(ctx, job.ID, client.FixChangeOptions{ConflictsOnly: f.conflicts}), job.Fix.Plan)
	case f.wanted():
		return usagef("%d is a fix, which has no list for --%s; it has --changes and --conflicts. To list its own transactions: %s",
			job.ID, f.name(), a.command("transactions", "--all", "--only-tag", job.Tag()))
	case a.json:
		return a.printJSON(result.RewindReport{Rewind: result.RewindOf(job)})
	}
	_, _ = a.syncClock(ctx) // without it there are just no ages
	t := a.table()
	a.describeJob(t, "Fix", job)
	t.row("Does", strings.Join(view.FixClauses(job.Fix.Plan, a.describe), ", "))
	t.row("As of", a.describe(job.Fix.Plan.At))
	if job.Fix.Plan.Preview != "" {
		t.row("Preview", job.Fix.Plan.Preview)
	}
	if job.Committed() {
		t.row("Committed", fmt.Sprintf("%s, with the tag %s", a.describe(job.At), job.Tag()))
	}
	a.describeSetbacks(t, job)
	t.flush()
	a.printUndos(ctx, job)
	a.printFixOutcome(job)
	return nil
}

func (a repairCommands) listFixChanges(changes *client.Listing[client.FixChange], plan client.FixPlan) error {
	appendLine := func(dst []byte, c client.FixChange) []byte {
		start, kind := len(dst), client.Change{Before: c.Before, After: c.After, Conflict: c.Conflict != nil}.Kind()
		dst = append(append(appendKey(dst, c.Key), '\t'), kind.String()...)
		dst = appendVersionValue(append(appendVersionValue(append(dst, '\t'), c.Before), "\t->\t"...), c.After)
		if dst = append(dst, '\t'); c.Conflict != nil {
			dst = text.AppendValue(dst, []byte(view.FixConflict(*c.Conflict, plan, a.showTime)))
		} else {
			dst = append(dst, view.Tag(c.Before.Tag)...)
		}
		return bulk.Unmistakable(dst, start)
	}
	if a.json {
		appendLine = result.AppendFixChange
	}
	n, err := list(a.app, changes.All(), func(c client.FixChange) int { return len(c.Key) + versionSize(c.Before) + versionSize(c.After) }, appendLine)
	if err == nil {
		a.notef("%s", text.Count(n, "key"))
	}
	return err
}
