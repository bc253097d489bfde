package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, fixCommand) }

// fixFlags say what a fix does.
type fixFlags struct {
	// rewindFlags has those that choose keys and writes.
	rewindFlags
	revert           bool
	fields, additive []string
	assignments      []string
	old              timeFlag
	apply            string
}

func fixCommand(a *app) *cobra.Command {
	var what fixFlags
	var how planFlags
	cmd := &cobra.Command{
		Use:   "fix SPANS [FILTER] (--revert | --set FIELD=EXPR) | fix --apply (ID | FILE)",
		Short: "Correct fields of JSON values, and keep every later change to the others",
		Long: `Correct damage by writing new history. A rewind takes whole writes back, so it must keep or lose whatever was
written over them. A fix changes only the damaged fields. It shows a preview and asks first.

  --revert      Takes out what the chosen writes changed. A transaction stays, and is listed, only if a later
                write changed the same field.
  --set         Computes a field of each row that --where matches, from key, value and old.
  --apply FILE  Commits the transactions that a program has drafted. Each requires that what it read is unchanged.
                Use a draft when the damage has spread to other keys. Each client's draft has a commit of its own too.

A fix never overwrites a write that it did not see, and what it does not touch keeps its bytes. It runs on the
nodes, and commits at one timestamp, with the tag fix:ID. ebb rewinds lists it, and ebb undo takes it back.

` + spansHelp + "\n" + filterHelp + "\n" + timeHelp + "\n" + exprHelp,
		Example: `  ebb fix --prefix invoice/ --only-tag migration-17 --revert --field address
  ebb fix --all --only-tag deploy-4711 --revert --additive owed --dry-run
  ebb fix --prefix invoice/ --only-tag deploy-4711 --set 'tax=int(value.net / 5)' --reason INC-88
  ebb fix --prefix invoice/ --where 'value.address == ""' --set address=old.address --old 14:01
  ebb fix --apply corrections.jsonl`,
		Args: arguments(0, 0),
	}
	cmd.RunE = a.connected(func(ctx context.Context, _ []string) error {
		if err := how.check(a); err != nil {
			return err
		}
		plan, err := a.repairs().fixPlan(ctx, &what, how, cmd.Flags())
		if err != nil {
			return err
		}
		return a.repairs().fix(ctx, plan, how, what.chosen.skipUnjudged)
	})
	what.add(cmd)
	how.addConsent(cmd)
	how.addFixListings(cmd)
	return cmd
}

func (f *planFlags) addFixListings(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.changes, "changes", false, "with --dry-run: list each key that it writes, before and after")
	flags.BoolVar(&f.conflicts, "conflicts", false, "with --dry-run: list the keys in which it leaves something, and why")
	cmd.MarkFlagsMutuallyExclusive("changes", "conflicts")
}

func (f *fixFlags) add(cmd *cobra.Command) {
	f.addChoice(cmd, "only the writes after time `T` (default with tags: all of theirs)")
	flags := cmd.Flags()
	addNoCounters(cmd, &f.noCounters)
	flags.Lookup("where").Usage = "with --set: only the rows for which `EXPR` is true; with --revert: as for ebb rewind"
	flags.BoolVar(&f.revert, "revert", false, "take out of the present values what the chosen writes changed")
	flags.StringArrayVar(&f.fields, "field", nil, "with --revert: only the top-level field `F`, deciding each key by itself (repeatable)")
	flags.StringArrayVar(&f.additive, "additive", nil, "with --revert: subtract the chosen changes from the amount `F`, whatever has changed it since; value is a bare number (repeatable)")
	addDependents(cmd, &f.dependents, client.KeepDependents, client.CutTransactions)
	flags.Lookup("dependents").Usage = "with --revert: keep all of a transaction that has a conflict, or cut it and decide each key by itself, as --field does"
	flags.StringArrayVar(&f.assignments, "set", nil, "give a field the result of an expression, as `FIELD=EXPR` (repeatable)")
	f.old.add(cmd, "old", "with --set: the time `T` as of which the variable old has each row")
	flags.StringVar(&f.apply, "apply", "", "commit the preview whose --dry-run gave this `ID`, or the draft in this file (- for standard input)")
	_ = cmd.MarkFlagFilename("apply")
}

// check refuses flags that do not go together.
func (f *fixFlags) check(given func(flag string) bool) error {
	firstOf := func(flags ...string) string {
		if i := slices.IndexFunc(flags, given); i >= 0 {
			return flags[i]
		}
		return ""
	}
	sets, filtered := len(f.assignments) > 0, !f.filter.writers().Empty() || f.filter.until.given()
	byID := f.only.Given() || f.chosen.byID()
	switch ofRevert := firstOf("field", "additive", "dependents"); {
	case f.revert && sets:
		return usagef("a fix either reverts or sets fields; run one for each")
	case ofRevert != "" && !f.revert:
		return usagef("--%s goes with --revert", ofRevert)
	case !f.revert && !sets:
		return usagef("say how to fix the keys: --revert, --set FIELD=EXPR, or --apply and a file")
	case given("old") && !sets:
		return usagef("--old goes with --set; to say which writes to revert, use --to")
	case sets && !filtered && !byID && f.to.given():
		return usagef("--to bounds the writes that a filter such as --only-tag chooses; for earlier values in an expression, use --old")
	case byID || sets && !filtered:
	case !filtered && f.chosen.where == "":
		return usagef("say which writes to revert, as in --only-tag deploy-4711, or --untagged --to 14:01; `ebb activity` helps to find them")
	case !f.to.given() && !f.filter.writers().NamesTags():
		return usagef("say when the damage began, as in --to 14:01 or --to -10m; `ebb activity` helps to find it")
	}
	return nil
}

func (a repairCommands) fixPlan(ctx context.Context, f *fixFlags, how planFlags, flags *pflag.FlagSet) (plan client.FixPlan, err error) {
	if flags.Changed("apply") {
		return a.appliedFix(ctx, f, flags)
	}
	if err := f.check(flags.Changed); err != nil {
		return plan, err
	}
	if plan.NoCounters = f.noCounters; f.revert {
		cut := f.dependents == client.CutTransactions || len(f.fields) > 0 && !flags.Changed("dependents")
		plan.Revert = &client.Revert{Fields: f.fields, Additive: f.additive, Cut: cut}
	} else {
		plan.Set = &client.Set{Where: f.chosen.where, Assignments: f.assignments}
		f.chosen.where = ""
		if plan.Set.Old, err = a.fixedInstant(ctx, f.old); err != nil {
			return plan, err
		}
	}
	choice, err := a.keysOf(&f.rewindFlags)
	if choice.Dependents = plan.Choice().Dependents; err == nil {
		err = a.chooseWrites(ctx, &choice, &f.rewindFlags, how)
	}
	plan.Spans, plan.To, plan.Filter, plan.Leave, plan.IgnoreAlwaysLeave = choice.Spans, choice.To, choice.Filter, choice.Leave, choice.IgnoreAlwaysLeave
	return plan, err
}

// appliedFix returns the plan of a saved preview, or of a file.
func (a repairCommands) appliedFix(ctx context.Context, f *fixFlags, flags *pflag.FlagSet) (plan client.FixPlan, err error) {
	isID := keys.CheckPreviewID(f.apply) == nil
	allowed := []string{"apply", "dry-run", "yes", "no-preview", "reason", "changes", "conflicts"}
	if !isID {
		allowed = append(allowed, "encoding", "ignore-always-leave", "no-counters")
	}
	flags.Visit(func(flag *pflag.Flag) {
		if !slices.Contains(allowed, flag.Name) && f.spans.cmd.InheritedFlags().Lookup(flag.Name) == nil {
			err = usagef("--apply commits a fix as it was previewed or drafted, so it takes no --%s", flag.Name)
		}
	})
	if err != nil {
		return plan, err
	} else if !isID {
		plan.Draft, err = a.readDraft(f.apply, f.spans.input.Encoding)
		plan.IgnoreAlwaysLeave, plan.NoCounters = f.ignoreAlwaysLeave, f.noCounters
		return plan, err
	}
	saved, err := a.client.Fixes().Saved(ctx, f.apply)
	if err == nil {
		a.notef("Preview %s%s is as of %s.", f.apply, view.SavedBy(client.SavedPreview{User: saved.User}), a.describe(saved.Plan.At))
	}
	return saved.Plan, err
}

func (a repairCommands) readDraft(path, encoding string) (*client.Draft, error) {
	if _, err := os.Stat(path); path != "-" && errors.Is(err, fs.ErrNotExist) {
		return nil, usagef("%q is neither a file nor the id of a preview, which is the letter p and 12 hexadecimal digits", path)
	}
	file, err := a.open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer a.busy("Reading the draft").stop()
	draft := a.client.Fixes().Draft()
	decoded, err := bulk.Decode(file, encoding)
	if err == nil {
		err = draft.Decode(decoded)
	}
	if err != nil {
		return nil, usagef("%s, %w", fileName(path), err)
	} else if draft.Len() == 0 {
		return nil, exitf(exitNotFound, "%s has no transaction, so there is nothing to fix", fileName(path))
	}
	return draft, nil
}

// fixArgs returns the arguments of the command that runs a revert, or a set that a person is to complete.
func (a repairCommands) fixArgs(plan client.FixPlan) []string {
	choice := plan.Choice()
	choice.Dependents = client.KeepDependents
	args := append([]string{"fix"}, a.planArgs(choice)[1:]...)
	if len(plan.Spans) == 0 {
		args = slices.Insert(args, 1, "--prefix", "PREFIX")
	}
	if plan.Set != nil && plan.Set.Where != "" {
		args = append(args, "--where", plan.Set.Where)
	}
	if plan.Set != nil {
		return append(args, "--set", "FIELD=EXPR")
	}
	args = append(args, "--revert")
	for _, field := range plan.Revert.Fields {
		args = append(args, "--field", field)
	}
	for _, field := range plan.Revert.Additive {
		args = append(args, "--additive", field)
	}
	if plan.Revert.Cut != (len(plan.Revert.Fields) > 0) {
		args = append(args, "--dependents", fmt.Sprint(plan.Choice().Dependents))
	}
	return args
}
