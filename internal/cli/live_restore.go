package cli

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, liveRestoreCommand) }

type liveRestoreFlags struct {
	// plan and from have the flags that need no parsing.
	plan               client.FixPlan
	from               client.Restoration
	spans              spanFlags
	at, until          timeFlag
	leave, leaveRanges []string
}

func liveRestoreCommand(a *app) *cobra.Command {
	f := liveRestoreFlags{spans: spanFlags{restores: true}}
	var how planFlags
	cmd := &cobra.Command{
		Use:   "restore URL SPANS --at T [--until T]",
		Short: "Put keys back as a backup has them, for damage older than the retention window",
		Long: `Put some keys of this cluster back as a backup has them for time T: restore those changed, delete those created
and revive those deleted since. With --until, a key that has been written after that time stays, and is listed.
It shows a preview and asks first. To restore a whole new cluster, use ebb init --restore.

It is a fix: it runs on the nodes, and commits at one timestamp, with the tag fix:ID. ebb rewinds lists it, and
ebb undo takes it back.

It leaves counters as a rewind does. If any is lower than the backup's, it is refused without --raise-counters.

` + backupURLHelp + "\n" + spansHelp + "\n" + timeHelp + ` For the backup's last moment, type --at latest.`,
		Example: `  ebb restore /mnt/backups/billing --prefix tenant/42/ --at "2027-01-05 14:00" --until "2027-01-05 14:05" --dry-run
  ebb restore s3://backups/billing --keys-from damaged.txt --at -20d --reason INC-91`,
		Args: arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if err := how.check(a); err != nil {
				return err
			}
			plan, err := a.repairs().restorePlan(ctx, args[0], &f)
			if err != nil {
				return err
			}
			return a.repairs().fix(ctx, plan, how, false)
		}),
	}
	flags := cmd.Flags()
	f.spans.add(cmd)
	f.at.add(cmd, "at", "the moment `T` of the backup to restore, or latest")
	f.until.add(cmd, "until", "when the damage ended: keep and list the keys that have been written after `T`")
	flags.StringArrayVar(&f.leave, "leave", nil, "never change the keys that start with `P` (repeatable)")
	flags.StringArrayVar(&f.leaveRanges, "leave-range", nil, "never change the keys in `START..END` (repeatable)")
	flags.BoolVar(&f.plan.IgnoreAlwaysLeave, "ignore-always-leave", false, "do not leave the prefixes of ebb settings --always-leave; counters are left all the same")
	addNoCounters(cmd, &f.plan.NoCounters)
	flags.BoolVar(&f.from.RaiseCounters, "raise-counters", false, "first raise the numbers that are left, where the backup has higher ones")
	how.addConsent(cmd)
	how.addFixListings(cmd)
	return cmd
}

func (a repairCommands) restorePlan(ctx context.Context, url string, f *liveRestoreFlags) (plan client.FixPlan, err error) {
	plan, from := f.plan, &f.from
	switch plan.Restore, from.URL = from, url; {
	case f.at.typed == "latest", when.IsNow(f.at.typed):
	case !f.at.given():
		return plan, usagef("say which moment to restore, as in --at -20d or --at latest; to see what the backups hold: %s", a.commandOn(url, "backup", "list"))
	default:
		if from.At, err = a.instant(ctx, f.at); err != nil {
			return plan, err
		}
		from.AtIsDate = when.IsDated(f.at.typed) || when.IsAge(f.at.typed)
	}
	if from.Until, err = a.fixedInstant(ctx, f.until); err != nil {
		return plan, err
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

// nothingToRestore is nothingMatches for a restore.
func (a repairCommands) nothingToRestore(p *client.FixPreview) error {
	if warningOf(p, client.RaisesCounters) != "" {
		return nil
	} else if erased := warningOf(p, client.ErasedKeys); erased != "" {
		return exitf(exitErased, "there is nothing to restore, since %s", erased)
	}
	return exitf(exitNotFound, "neither the cluster nor the backup as of %s has a key in %s", a.describe(p.Plan.Restore.At), view.AllSpans(p.Plan.Spans))
}

// warningOf returns the message of a preview's warning, or "".
func warningOf(p *client.FixPreview, kind client.WarningKind) string {
	if i := slices.IndexFunc(p.Warnings, func(w client.Warning) bool { return w.Kind == kind }); i >= 0 {
		return p.Warnings[i].Message
	}
	return ""
}
