package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, rewindsCommand) }

func rewindsCommand(a *app) *cobra.Command {
	var f changeFlags
	var wait bool
	var limit countFlag
	cmd := &cobra.Command{
		Use:   "rewinds [ID]",
		Short: "List rewinds and fixes with who, when and why, or show one and what it changed",
		Long: `List rewinds and fixes, newest first, or show one. They share their ids. The records are kept for ever. A rewind's changes,
conflicts and transactions can be listed while the time it went back to is still readable.`,
		Example: `  ebb rewinds
  ebb rewinds 12
  ebb rewinds 12 --changes --json > discarded.jsonl
  ebb rewinds 12 --transactions
  ebb rewinds cancel 13`,
		Args: arguments(0, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if len(args) == 0 {
				if f.wanted() || wait {
					return usagef("say which rewind, as in ebb rewinds 12 --changes")
				}
				return a.repairs().listRewinds(ctx, int(limit))
			}
			id, err := parseRewindID(args[0])
			if err != nil {
				return err
			}
			return a.repairs().showRewind(ctx, id, f, wait)
		}),
	}
	f.add(cmd, "")
	cmd.Flags().BoolVar(&wait, "wait", false, "first wait, for up to --timeout, until the rewind has committed")
	cmd.Flags().Var(&limit, "limit", "list only the newest N")
	cmd.AddCommand(cancelCommand(a))
	return cmd
}

func cancelCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "cancel ID",
		Short:   "Stop a rewind or a fix that has not committed",
		Example: "  ebb rewinds cancel 13",
		Args:    arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			id, err := parseRewindID(args[0])
			if err != nil {
				return err
			}
			job, err := a.client.CancelRewind(ctx, id)
			if err != nil {
				return err
			}
			a.done()
			if a.json {
				return a.printJSON(result.RewindOf(job))
			}
			if job.Fix != nil {
				a.printf("Fix %d is %s. It changed nothing.", id, job.Phase)
				return nil
			}
			a.printf("Rewind %d is %s. It changed nothing.", id, job.Phase)
			return nil
		}),
	}
}

// parseRewindID accepts 12, and rewind:12 or fix:12 as it appears in tags.
func parseRewindID(arg string) (uint64, error) {
	id, err := strconv.ParseUint(strings.TrimPrefix(strings.TrimPrefix(arg, pb.RewindTagPrefix), pb.FixTagPrefix), 10, 64)
	if err != nil || id == 0 {
		return 0, usagef("%q is not the id of a rewind, which is a number; `ebb rewinds` lists them", arg)
	}
	return id, nil
}

func (a repairCommands) listRewinds(ctx context.Context, limit int) error {
	t := a.table()
	defer t.flush()
	n := 0
	for r, err := range a.client.Rewinds(ctx) {
		if err == nil && a.json {
			err = a.printJSON(result.RewindOf(r))
		} else if err == nil {
			if n == 0 {
				t.row("ID", "REQUESTED", "BY", "STATE", "WHAT", "REASON")
			}
			t.row(r.ID, a.showTime(r.Requested), cmp.Or(r.User, "-"), view.Phase(client.Rewind{Phase: r.Phase, WaitingForRange: r.WaitingForRange}), a.showPlan(r), r.Reason)
		}
		if n++; err != nil || n == limit {
			return err
		}
	}
	if n == 0 {
		a.notef("There have been no rewinds of keys whose history you may read.")
	}
	return nil
}

func (a repairCommands) showPlan(r client.Rewind) string {
	if r.Undoes != 0 {
		return fmt.Sprintf("undo of %d", r.Undoes)
	}
	r.Spans = r.Spans[:min(len(r.Spans), 2)]
	if r.Fix != nil {
		return "fix of " + view.Scope(r) + ", " + strings.Join(view.FixClauses(r.Fix.Plan, a.showTime), ", ")
	}
	s := view.Scope(r) + " to " + a.showTime(r.To)
	if !r.Filter.Empty() {
		s += ", only " + view.Chosen(r.Filter, a.showTime)
	}
	if left := view.LeftScope(r); left != "" {
		s += ", leaving " + left
	}
	if r.Dependents != client.KeepDependents {
		s += ", " + view.Dependents(r.Dependents)
	}
	return s
}

func (a repairCommands) showRewind(ctx context.Context, id uint64, f changeFlags, wait bool) error {
	job, err := a.client.GetRewind(ctx, id)
	if job.Fix != nil {
		return a.showFix(ctx, job, f, wait)
	}
	if err == nil && wait && !job.Committed() {
		if _, err = a.follow(ctx, job); err == nil {
			job, err = a.client.GetRewind(ctx, id)
		}
	}
	if err = cmp.Or(err, f.fit(view.PlanOf(job))); err != nil {
		return err
	}
	if f.wanted() {
		if job.Partial && !f.transactions && !f.takenBack {
			a.notef("WARNING: this is only part of the list, since rewind %d also covers keys that you may not see.", id)
		}
		if f.conflicts {
			return a.listConflicts(view.Conflicts(ctx, a.client, job, a.client.RewindChanges(ctx, id, client.ChangeOptions{ConflictsOnly: true}).All()))
		}
		return a.listRewound(f, func(opts client.ChangeOptions) *client.Listing[client.Change] {
			return a.client.RewindChanges(ctx, id, opts)
		}, a.client.RewindTransactions(ctx, id, client.TransactionOptions{TakenBack: f.takenBack}),
			func() (client.Doubts, error) { return a.client.RewindDoubts(ctx, id) })
	}
	report := &result.RewindReport{Rewind: result.RewindOf(job)}
	if !a.json {
		_, _ = a.syncClock(ctx) // without it there are just no ages
		a.printRewind(job)
		if job.Committed() {
			a.printUndos(ctx, job)
			a.printAccount(ctx, job, view.PlanOf(job))
			a.printWarnings(job.Warnings)
		}
	}
	if job.Committed() {
		a.countRewound(ctx, job, report)
	}
	if a.json {
		return a.printJSON(report)
	}
	return nil
}

// countRewound reports a committed job's counts if it can. Its record outlives the history that they come from.
func (a repairCommands) countRewound(ctx context.Context, job client.Rewind, report *result.RewindReport) {
	progress := a.busy("Counting what it changed; Ctrl-C skips this")
	summary, err := a.client.RewindSummary(ctx, job.ID)
	progress.stop()
	switch {
	case err != nil:
		a.notef("Could not count its changes: %v", err)
	case a.json:
		summary.Samples = nil
		report.RewindSummary = new(result.RewindSummaryOf(summary))
	default:
		a.printOutcome(job, summary)
	}
}

func (a repairCommands) printUndos(ctx context.Context, job client.Rewind) {
	undos, err := view.Undos(ctx, a.client, job)
	if err != nil {
		a.notef("Could not see whether it has been undone: %v", err)
	}
	for _, undo := range undos {
		a.printf("Rewind %d %s.", undo.ID, undo.Effect())
	}
}

// describeJob adds the rows that the records of rewinds and fixes share.
func (a repairCommands) describeJob(t table, kind string, r client.Rewind) {
	t.row(kind, r.ID)
	t.row("State", view.Phase(r))
	t.row("Requested", a.describe(r.Requested))
	t.row("By", cmp.Or(r.User, "-"))
	t.row("Reason", cmp.Or(r.Reason, "-"))
	if r.Undoes != 0 {
		t.row("Undoes", r.Undoes)
	}
	if r.Fix != nil {
		t.row("Spans", view.Scope(r))
	} else {
		t.row("Spans", view.Scope(r)+", in "+text.Count(r.Ranges, "range"))
	}
	if left := view.LeftScope(r); left != "" {
		t.row("Leaving", left)
	}
}

func (a repairCommands) describeSetbacks(t table, r client.Rewind) {
	for _, s := range r.Setbacks {
		t.row("Setback", a.showTime(s.At)+", "+view.Setback(s))
	}
}

func (a repairCommands) printRewind(r client.Rewind) {
	t := a.table()
	a.describeJob(t, "Rewind", r)
	t.row("To", a.describe(r.To))
	if !r.Filter.Empty() {
		t.row("Only", view.Chosen(r.Filter, a.describe))
	}
	if !r.Filter.Empty() || r.Undoes != 0 {
		t.row("Dependents", r.Dependents)
	}
	if r.Where != "" {
		t.row("Where", r.Where)
	}
	if r.Audit != nil {
		t.row("Preview", r.Audit.Preview)
	}
	if r.Committed() {
		t.row("Committed", a.describe(r.At))
	}
	a.describeSetbacks(t, r)
	t.flush()
}
