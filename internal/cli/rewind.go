package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
)

func init() { register(groupRecover, rewindCommand) }

// rewindFlags say what a rewind takes back.
type rewindFlags struct {
	spans              spanFlags
	to                 timeFlag
	filter             filterFlags
	leave, leaveRanges []string
	noCounters         bool
	dependents         client.Dependents
	maxDiscards        uint64
	only               client.TransactionID
	chosen             chosenFlags
	ignoreAlwaysLeave  bool
}

func rewindCommand(a *app) *cobra.Command {
	var what rewindFlags
	var how planFlags
	var saved applyFlags
	var ofPlan []string
	cmd := &cobra.Command{
		Use:   "rewind SPANS [FILTER] --to T",
		Short: "Put keys back as they were, or take back some writers' transactions",
		Long: `Put keys back as they were at time T: restore those changed, delete those created and revive
those deleted since. It shows a preview and asks first. The rewind is new history, so it can be undone.

With a FILTER, only the transactions that it chooses are taken back, each whole or not at all, and
others' adds stay on top. A later transaction builds on a chosen one if it puts or deletes a key that
the chosen one wrote. --dependents says what happens then:

  keep   Both stay, so no good write is lost. This is the default.
  undo   Both are taken back, so no bad write stays, and those good ones are lost.
  cut    Each key is decided by itself, which can leave part of a transaction.

A counter that is set back issues its numbers twice, so every rewind leaves those of ebb settings --counters. Until
the cluster has declared its counters or that it has none, a rewind is refused unless it names them with --leave and
adds --no-counters. Leave outboxes too, or their deletions keep the chosen transactions in force.

--dry-run gives the preview an id. With --after-rewind ID, get, scan, export and diff show the data as it
would be. --apply ID commits that plan, and reports the transactions that have changed sides since.

` + spansHelp + "\n" + filterHelp + "\n" + timeHelp + "\n" + exprHelp,
		Example: `  ebb rewind --prefix invoice/ --to 14:01 --dry-run
  ebb rewind --all --only-tag deploy-4711 --leave outbox/ --reason INC-88
  ebb rewind --all --transactions-from wrong.jsonl
  ebb rewind --all --only-tag deploy-4711 --where 'key.startsWith("invoice/") && after.currency == "EUR"'
  ebb rewind --all --only-user billing --to 14:01 --until 14:04 --dependents undo --max-discards 50
  ebb rewind --apply p3f9c01d2ab47 --max-changed 0 --reason INC-88`,
		Args: arguments(0, 0),
	}
	cmd.RunE = a.connected(func(ctx context.Context, _ []string) error {
		if given := cmd.Flags().Changed; given("apply") || given("max-changed") {
			return a.apply(ctx, saved, how, ofPlan, given)
		}
		plan, err := a.repairs().plan(&what, cmd.Flags().Changed)
		if err == nil {
			err = how.check(a)
		}
		if err == nil {
			err = a.repairs().chooseWrites(ctx, &plan, &what, how)
		}
		if err != nil {
			return err
		}
		return a.repairs().rewind(ctx, plan, how)
	})
	what.addChoice(cmd, "the time `T` to go back to; writes at exactly T are kept (default with tags: before their first write)")
	addNoCounters(cmd, &what.noCounters)
	addDependents(cmd, &what.dependents, client.KeepDependents, client.UndoDependents, client.CutTransactions)
	cmd.Flags().Uint64Var(&what.maxDiscards, "max-discards", 0, "refuse to discard more than `N` other transactions (default after a preview: twice its count)")
	ofPlan = saved.add(cmd)
	how.add(cmd)
	return cmd
}

// addChoice adds the flags that choose keys and writes, which a fix has too.
func (f *rewindFlags) addChoice(cmd *cobra.Command, toUsage string) {
	f.spans.add(cmd)
	f.to.add(cmd, "to", toUsage)
	f.filter.add(cmd)
	f.filter.until.add(cmd, "until", "only the writes up to time `T`")
	cmd.Flags().Func("only-transaction", "only the one transaction that has this `ID` in the list of --transactions", func(id string) error {
		return f.only.UnmarshalText([]byte(id))
	})
	cmd.MarkFlagsMutuallyExclusive("only-transaction", "to")
	cmd.MarkFlagsMutuallyExclusive("only-transaction", "until")
	f.chosen.add(cmd)
	cmd.Flags().BoolVar(&f.ignoreAlwaysLeave, "ignore-always-leave", false, "do not leave the prefixes of ebb settings --always-leave; counters are left all the same")
	cmd.Flags().StringArrayVar(&f.leave, "leave", nil, "never change the keys that start with `P` (repeatable)")
	cmd.Flags().StringArrayVar(&f.leaveRanges, "leave-range", nil, "never change the keys in `START..END` (repeatable)")
}

// keysOf returns a plan that has only the keys to change and to leave.
func (a repairCommands) keysOf(f *rewindFlags) (plan client.RewindPlan, err error) {
	if plan.Spans, err = a.spans(&f.spans); err != nil {
		return plan, err
	}
	prefixes, err := a.parseSpans("leave", "prefix", f.leave)
	if err != nil {
		return plan, err
	}
	ranges, err := a.parseSpans("leave-range", "range", f.leaveRanges)
	plan.Leave, plan.IgnoreAlwaysLeave = slices.Concat(prefixes, ranges), f.ignoreAlwaysLeave
	return plan, err
}

// chooseWrites gives a plan its times and its filter.
func (a repairCommands) chooseWrites(ctx context.Context, plan *client.RewindPlan, f *rewindFlags, how planFlags) (err error) {
	if plan.To, err = a.fixedInstant(ctx, f.to); err != nil {
		return err
	}
	if plan.Filter, err = a.filter(ctx, &f.filter); err != nil {
		return err
	}
	if f.only.Given() {
		*plan = plan.Only(f.only)
	}
	if until := plan.Filter.Until; until != 0 && until <= plan.To {
		return usagef("--until is %s, which is not after --to, %s", a.describe(until), a.describe(plan.To))
	}
	a.noteSince(ctx, plan.To)
	f.chosen.describe(&f.spans)
	return a.choose(ctx, plan, &f.chosen, how.yes && !how.dryRun)
}

// plan returns as much of a plan as needs no cluster: all but its times and its filter.
func (a repairCommands) plan(f *rewindFlags, given func(flag string) bool) (plan client.RewindPlan, err error) {
	if plan, err = a.keysOf(f); err != nil {
		return plan, err
	}
	switch {
	case f.only.Given(), f.chosen.given():
	case !f.to.given() && !f.filter.writers().NamesTags():
		return plan, usagef("say what time to go back to, as in --to 14:01 or --to -10m; `ebb activity` helps to find it")
	case f.filter.writers().Empty() && !f.filter.until.given() && (given("dependents") || given("max-discards")):
		return plan, usagef("without a filter, every write since that time is discarded, so --dependents and --max-discards do not apply; " +
			"say which writes are bad, as in --only-tag deploy-4711")
	}
	if f.noCounters {
		plan.NotCounters = []client.Span{client.All()}
	}
	plan.Dependents = f.dependents
	if given("max-discards") {
		plan.MaxDiscards = &f.maxDiscards
	}
	return plan, err
}

func addDependents(cmd *cobra.Command, chosen *client.Dependents, choices ...client.Dependents) {
	addChoice(cmd, chosen, "dependents", "what to do with a transaction that a later one builds on", choices...)
}
