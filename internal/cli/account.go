package cli

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// spelledSpans is the most spans that a printed command spells out, which a shell still takes.
const spelledSpans = 500

// unspelled stands for more spans than that.
const unspelled = "SPANS"

// namedSpans returns the flags that name some spans. If the running command has read them from files, those are its own.
func (a *app) namedSpans(spans []client.Span) []string {
	switch listed := a.listed; {
	case listed.flags != nil && view.SameKeys(spans, listed.spans):
		return listed.flags
	case len(spans) > spelledSpans:
		return []string{unspelled}
	}
	return spanArgs(spans)
}

// dryRunOf returns the command that previews a repair. One that cannot run as it stands says so first.
func (a *app) dryRunOf(args []string) string {
	command := a.command(append(args, "--dry-run")...)
	if slices.Contains(args[:min(3, len(args))], unspelled) {
		return "with --spans-from and a file of its keys in place of " + unspelled + ": " + command
	}
	return command
}

// planArgs returns the arguments of the command that runs a plan.
func (a repairCommands) planArgs(plan client.RewindPlan) []string {
	var args []string
	if plan.Undo != 0 {
		args = []string{"undo", strconv.FormatUint(plan.Undo, 10)}
	} else {
		args = slices.Concat([]string{"rewind"}, a.namedSpans(plan.Spans), filterArgs(plan.Filter))
	}
	if plan.Filter.List != nil { // a file may have changed, and an expression would choose others in wider spans or a longer time
		args = append(args, "--transaction-list", plan.Filter.List.String())
	}
	if plan.IgnoreAlwaysLeave {
		args = append(args, "--ignore-always-leave")
	}
	if plan.Undo == 0 && plan.To != 0 && !plan.Filter.Transaction.Given() {
		args = append(args, "--to", plan.To.String())
	}
	for _, span := range plan.Leave {
		flag := "--leave"
		kind, arg := view.SpanWords(span)
		if kind != "prefix" { // as a Go program may give, or two prefixes become when they touch
			flag, arg = "--leave-range", view.Range(span)
		}
		if args = append(args, flag, arg); needsQuoted(arg) && !slices.Contains(args, "--quoted") {
			args = append(args, "--quoted")
		}
	}
	if view.SaysNoCounters(plan) {
		args = append(args, "--no-counters")
	}
	if plan.AcceptOldHistory {
		args = append(args, "--accept-old-history")
	}
	if plan.Dependents != client.KeepDependents {
		args = append(args, "--dependents", plan.Dependents.String())
	}
	return args
}

func (a repairCommands) previewCommand(plan client.RewindPlan, flags ...string) string {
	return a.dryRunOf(append(a.planArgs(plan), flags...))
}

// refusedCommand is previewCommand for a plan that was refused, perhaps for its limit on discards.
func (a repairCommands) refusedCommand(plan client.RewindPlan) string {
	args := a.planArgs(plan)
	if plan.MaxDiscards != nil && plan.Undo == 0 {
		args = append(args, "--max-discards", strconv.FormatUint(*plan.MaxDiscards, 10))
	}
	return a.dryRunOf(args)
}

func (a repairCommands) printAlternatives(alternatives []view.Alternative) {
	for _, alt := range alternatives {
		a.printf("%s:\n  %s", alt.Why, a.previewCommand(alt.Plan))
	}
}

func (a repairCommands) outcomeOf(ctx context.Context, plan client.RewindPlan, account client.Account, done bool) view.Outcome {
	outcome, err := view.OutcomeOf(ctx, a.client, plan, account, done)
	if err != nil {
		a.notef("WARNING: if rewind %d is itself an undo, what is said here to be put back may be taken back. Its record could not be read: %v", plan.Undo, err)
	}
	return outcome
}

func (a repairCommands) printRediscarded(outcome view.Outcome) {
	if outcome.Rediscards() {
		a.printf("To list those that it discarded: %s", a.command("rewinds", strconv.FormatUint(outcome.Redone.ID, 10), "--transactions"))
	}
}

// printAccount says what a committed rewind did to transactions, starting with whatever still needs a person.
func (a repairCommands) printAccount(ctx context.Context, job client.Rewind, plan client.RewindPlan) {
	id := strconv.FormatUint(job.ID, 10)
	outcome := a.outcomeOf(ctx, plan, job.Account, true)
	a.printDrift(job)
	if exceptions := outcome.Exceptions(); len(exceptions) > 0 {
		a.printf("%s", strings.Join(exceptions, "\n"))
	}
	a.printRediscarded(outcome)
	if outcome.Listed() > 0 {
		a.printf("To list them: %s", a.command("rewinds", id, "--transactions"))
		followUps := view.FollowUps(ctx, a.client, job, plan)
		if len(followUps) > 0 || plan.Undo != 0 && view.SeenWhole(job) {
			a.offerFixes(view.FixesInstead(ctx, a.client, view.Outcome{Plan: view.SameWrites(job, plan), Account: job.Account}, nil))
		}
		a.printAlternatives(followUps)
	}
	if doubts := outcome.Doubts(); len(doubts) > 0 {
		a.printf("%s\nTo list them: %s", strings.Join(doubts, "\n"), a.command("rewinds", id, "--doubtful"))
	}
	if outcome.Counted() {
		a.printf("%s", outcome.Result())
	}
	if unseen := outcome.NotLookedFor(); unseen != "" {
		a.printf("%s To list those that checked a condition: %s", unseen, a.command("rewinds", id, "--doubtful"))
	}
}
