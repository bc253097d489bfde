package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, liveRestoreCommand) }

type liveRestoreFlags struct {
	// plan has the flags that need no parsing.
	plan               client.RestorePlan
	spans              spanFlags
	at                 timeFlag
	leave, leaveRanges []string
	yes, dryRun        bool
}

func liveRestoreCommand(a *app) *cobra.Command {
	var f liveRestoreFlags
	cmd := &cobra.Command{
		Use:   "restore URL SPANS --at T",
		Short: "Put keys back as a backup has them, for damage older than the retention window",
		Long: `Put some keys of this cluster back as a backup has them for time T: restore those changed, delete those created
and revive those deleted since. It shows a preview and asks first. The restore is new history with the tag
restore:ID, so a rewind of that tag takes it back. To restore a whole new cluster, use ebb init --restore.

It appears at one timestamp, which has room for about 10,000 of the backup's keys or 16 MiB. A larger one is refused
unless you add --in-parts. It then goes through the keys in order, and each part appears at a timestamp of its own.
If it is interrupted it exits with 7. Run the same command with --resume ID to finish it.

It leaves counters as a rewind does. If any is lower than the backup's, it is refused without --raise-counters.

` + backupURLHelp + "\n" + spansHelp + "\n" + timeHelp + ` For the backup's last moment, type --at latest.`,
		Example: `  ebb restore /mnt/backups/billing --prefix tenant/42/ --at "2027-01-05 14:00" --dry-run
  ebb restore s3://backups/billing --keys-from damaged.txt --at -20d --reason INC-91
  ebb restore s3://backups/billing --prefix invoice/2026/ --at -20d --in-parts`,
		Args: arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			plan, err := a.restorePlan(ctx, args[0], &f)
			if err != nil {
				return err
			}
			if f.dryRun {
				_, err := a.previewRestore(ctx, plan)
				return err
			}
			shown, err := a.confirmRestore(ctx, plan, f.yes)
			if err != nil {
				return err
			}
			plan.At = shown.AsOf // the latest moment may have moved on
			return a.restoreSpans(ctx, plan, shown.Parts)
		}),
	}
	flags := cmd.Flags()
	f.spans.add(cmd)
	f.at.add(cmd, "at", "the moment `T` of the backup to restore, or latest")
	flags.StringArrayVar(&f.leave, "leave", nil, "never change the keys that start with `P` (repeatable)")
	flags.StringArrayVar(&f.leaveRanges, "leave-range", nil, "never change the keys in `START..END` (repeatable)")
	flags.BoolVar(&f.plan.IgnoreAlwaysLeave, "ignore-always-leave", false, "do not leave the prefixes of ebb settings --always-leave; counters are left all the same")
	addNoCounters(cmd, &f.plan.NoCounters)
	flags.BoolVar(&f.plan.RaiseCounters, "raise-counters", false, "first raise the numbers that are left, where the backup has higher ones")
	flags.BoolVar(&f.plan.InParts, "in-parts", false, "if it is too large for one timestamp, restore one part after another")
	flags.StringVar(&f.plan.Resume, "resume", "", "go on with the restore that has this `ID`, as of its own moment")
	flags.BoolVarP(&f.yes, "yes", "y", false, "do not ask")
	flags.BoolVar(&f.dryRun, "dry-run", false, "show the preview and change nothing")
	return cmd
}

func (a *app) restorePlan(ctx context.Context, url string, f *liveRestoreFlags) (plan client.RestorePlan, err error) {
	plan = f.plan
	switch plan.URL = url; {
	case plan.Resume != "", f.at.typed == "latest", when.IsNow(f.at.typed):
	case !f.at.given():
		return plan, usagef("say which moment to restore, as in --at -20d or --at latest; to see what the backups hold: %s", a.commandOn(url, "backup", "list"))
	default:
		if plan.At, err = a.instant(ctx, f.at); err != nil {
			return plan, err
		}
		plan.AtIsDate = when.IsDated(f.at.typed) || when.IsAge(f.at.typed)
	}
	prefixes, badPrefix := a.parseSpans("leave", "prefix", f.leave)
	ranges, badRange := a.parseSpans("leave-range", "range", f.leaveRanges)
	if err := errors.Join(badPrefix, badRange); err != nil {
		return plan, err
	}
	plan.Leave = slices.Concat(prefixes, ranges)
	plan.Spans, err = a.spans(&f.spans)
	return plan, err
}

func (a *app) confirmRestore(ctx context.Context, plan client.RestorePlan, yes bool) (client.RestoredSpans, error) {
	shown, err := a.aside().previewRestore(ctx, plan)
	switch {
	case err != nil || yes:
		return shown, err
	case !isTerminal(a.stdin):
		return shown, usagef("there is no terminal to ask on: add --yes to go ahead")
	}
	return shown, a.confirm(ctx, "Whatever has been written to these keys since that moment is overwritten. Restore them?")
}

func (a *app) previewRestore(ctx context.Context, plan client.RestorePlan) (client.RestoredSpans, error) {
	progress, set := a.following("Reading the backup")
	plan.Progress = func(r client.RestoredSpans) {
		set(fmt.Sprintf("Comparing with the backup: %s so far, of which %s differ", text.Count(r.Keys()+r.Unchanged, "key"), text.Number(r.Keys())))
	}
	r, err := a.client.PreviewRestore(ctx, plan)
	switch progress.stop(); {
	case err != nil:
		return r, adviseOnParts(err)
	case r.Keys()+r.Unchanged+r.Raised == 0 && len(r.Erased) == 0:
		return r, exitf(exitNotFound, "neither the cluster nor the backup as of %s has a key in %s", a.describe(r.AsOf), view.AllSpans(plan.Spans))
	case r.Parts == 0:
		return r, exitf(exitErased, "there is nothing to restore, since these keys have been erased: %s", view.AllSpans(r.Erased))
	case a.json:
		return r, a.printJSON(restoredObject(r, object{"samples": result.Each(r.Samples, func(c client.Change) result.Key { return result.KeyOf(c.Key) })}))
	}
	a.printf("Restoring %s as of %s changes %s.", view.AllSpans(plan.Spans), a.describe(r.AsOf), describeRestored(r))
	if r.OtherCluster {
		a.printf("The backup was taken of another cluster, not of this one.")
	}
	if r.Parts > 1 {
		a.printf("It takes %s or more, and readers see each as it commits.", text.Count(r.Parts, "part"))
	}
	a.printUntouched(r)
	a.printSamples(r.Samples, rewindStyle)
	return r, a.stdout.Flush()
}

func adviseOnParts(err error) error {
	if errors.Is(err, client.ErrNeedsParts) {
		return fmt.Errorf("%w; name fewer keys, or add --in-parts to restore them at several timestamps", err)
	}
	return err
}

func describeRestored(r client.RestoredSpans) string {
	return fmt.Sprintf("%s: %s restored, %s revived and %s deleted, with %s already as in the backup",
		text.Count(r.Keys(), "key"), text.Number(r.Changed), text.Number(r.Revived), text.Number(r.Deleted), text.Number(r.Unchanged))
}

func (a *app) printUntouched(r client.RestoredSpans) {
	if len(r.Left) > 0 {
		a.printf("Left as they are: %s", view.AllSpans(r.Left))
	}
	if r.Raised > 0 {
		a.printf("But raised to the backup's: %s.", text.Count(r.Raised, "number"))
	}
	if len(r.Erased) > 0 {
		a.printf("Erased, and so not restored: %s", view.AllSpans(r.Erased))
	}
}

func restoredObject(r client.RestoredSpans, o object) object {
	o["as_of"], o["other_cluster"], o["parts"] = r.AsOf, r.OtherCluster, r.Parts
	o["restored"], o["revived"], o["deleted"], o["unchanged"] = r.Changed, r.Revived, r.Deleted, r.Unchanged
	o["raised"] = r.Raised
	o["left"], o["erased"] = result.Each(r.Left, result.SpanOf), result.Each(r.Erased, result.SpanOf)
	return o
}

func (a *app) restoreSpans(ctx context.Context, plan client.RestorePlan, parts int) error {
	progress, set := a.following("Restoring")
	announced := parts <= 1
	plan.Progress = func(r client.RestoredSpans) {
		if !announced {
			announced = true
			progress.note(fmt.Sprintf("This is restore %s. If it is interrupted, run the same command with --resume %[1]s", r.ID))
		}
		set(fmt.Sprintf("Restoring: %s of about %s, %s changed", text.Number(r.Parts), text.Count(max(parts, r.Parts), "part"), text.Count(r.Keys(), "key")))
	}
	r, err := a.client.RestoreSpans(ctx, plan)
	switch progress.stop(); {
	case errors.Is(err, client.ErrUnknownOutcome) && errors.Is(err, client.ErrNotResumable):
		return fmt.Errorf("%w\nTo take back the rest instead: %s", err, a.takeBackRestore(plan, r))
	case errors.Is(err, client.ErrUnknownOutcome):
		return fmt.Errorf("%w\nTo finish it, run the same command with --resume %s\nTo take back what it has done: %s", err, r.ID, a.takeBackRestore(plan, r))
	case err != nil:
		return adviseOnParts(err)
	}
	if a.done(); a.json {
		return a.printJSON(restoredObject(r, object{"id": r.ID, "tag": r.Tag(), "at": r.At}))
	}
	if a.printf("Restore %s changed %s.", r.ID, describeRestored(r)); r.Parts > 1 {
		a.printf("Its last part is as of %s. A key that was written after its own part keeps that write.", a.describe(r.At))
	} else {
		a.printf("It is complete as of %s.", a.describe(r.At))
	}
	if a.printUntouched(r); r.Keys() > 0 {
		a.printf("To take it back, except in keys that are overwritten meanwhile: %s", a.takeBackRestore(plan, r))
	}
	return nil
}

// takeBackRestore cuts, since a part is no unit of the application's: one key that has been written since should not hold back thousands.
func (a *app) takeBackRestore(plan client.RestorePlan, r client.RestoredSpans) string {
	spans := plan.Spans
	if len(spans) > shownSamples {
		spans = []client.Span{client.All()}
	}
	args := slices.Concat([]string{"rewind"}, spanArgs(spans), []string{"--only-tag", r.Tag(), "--dependents", "cut"})
	if plan.IgnoreAlwaysLeave {
		args = append(args, "--ignore-always-leave")
	}
	if plan.NoCounters {
		args = append(args, "--no-counters")
	}
	return a.command(args...)
}
