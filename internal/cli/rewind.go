package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, rewindCommand) }

var rewindStyle = changeStyle{view.Style{Rewind: true}}

func rewindCommand(a *app) *cobra.Command {
	var (
		selected spanFlags
		to       timeFlag
		onlyTag  nameFlag
		f        planFlags
	)
	cmd := &cobra.Command{
		Use:   "rewind SPANS --to T",
		Short: "Put keys back as they were at a past time, atomically",
		Long: `Put keys back as they were at time T: restore those changed, delete those created and revive
those deleted since. It shows a preview and asks first. The rewind is new history, so it can be undone.

With --only-tag, only that tag's writes are undone. A key that someone else has written on top of
them is left alone, and listed as a conflict.

` + spansHelp + "\n" + timeHelp,
		Example: `  ebb rewind --prefix invoice/ --to 14:01 --dry-run
  ebb rewind --prefix invoice/ --prefix account/ --to 14:01 --only-tag deploy-4711 --reason INC-88
  ebb rewind --keys-from conflicts.txt --to 14:01 --yes`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			spans, err := a.spans(&selected)
			if err != nil {
				return err
			}
			if !to.given() {
				return usagef("say what time to go back to, as in --to 14:01 or --to -10m; `ebb activity` helps to find it")
			}
			if err := f.check(a); err != nil {
				return err
			}
			at, err := a.fixedInstant(ctx, to)
			if err != nil {
				return err
			}
			a.noteSince(ctx, at)
			return a.rewind(ctx, client.RewindPlan{Spans: spans, To: at, OnlyTag: string(onlyTag)}, f)
		}),
	}
	selected.add(cmd)
	to.add(cmd, "to", "the time `T` to go back to; writes at exactly T are kept")
	cmd.Flags().Var(&onlyTag, "only-tag", "undo only the writes that have this `tag`")
	f.add(cmd)
	return cmd
}

// planFlags are shared by rewind and undo.
type planFlags struct {
	dryRun, yes, noPreview bool
	reason                 string
	changeFlags
}

func (f *planFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.dryRun, "dry-run", false, "show the preview and change nothing")
	flags.BoolVarP(&f.yes, "yes", "y", false, "do not ask")
	flags.BoolVar(&f.noPreview, "no-preview", false, "with --yes: skip counting the changes, which takes longer than the rewind")
	flags.StringVar(&f.reason, "reason", "", "why, for the record in ebb rewinds")
	f.changeFlags.add(cmd, "with --dry-run: ")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "no-preview")
}

func (f *planFlags) check(a *app) error {
	switch {
	case f.wanted() && !f.dryRun:
		return usagef("--changes and --conflicts list what would happen, so add --dry-run; afterwards, use ebb rewinds ID --changes")
	case f.noPreview && !f.yes:
		return usagef("--no-preview needs --yes")
	case !f.dryRun && !f.yes && !isTerminal(a.stdin):
		return usagef("there is no terminal to ask on: add --yes to go ahead, or --dry-run to see the preview")
	default:
		return nil
	}
}

func (a *app) rewind(ctx context.Context, plan client.RewindPlan, f planFlags) error {
	plan.Reason = f.reason
	result := object{}
	if f.noPreview {
		if err := a.checkTag(ctx, plan); err != nil {
			return err
		}
	} else {
		progress := a.busy("Counting what would change")
		preview, err := a.client.Preview(ctx, plan)
		progress.stop()
		if err != nil {
			return err
		}
		defer preview.Close() // its pin holds history until the job has its own
		if f.dryRun {
			return a.dryRun(ctx, preview, f.changeFlags)
		}
		if proceed, err := a.approve(ctx, preview, f.yes); !proceed {
			return err
		}
		result["warnings"] = warningsJSON(preview)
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
		return err
	}
	if job, err = a.follow(ctx, job); err != nil {
		return err
	}
	a.done()
	return a.reportRewind(ctx, job, result, !f.noPreview)
}

// follow shows a job's progress until it commits.
func (a *app) follow(ctx context.Context, job client.Rewind) (client.Rewind, error) {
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
		_ = a.printJSON(addRewind(object{}, *latest.Load()))
	}
	return last, exitf(exitUnknown, "stopped waiting, but rewind %s carries on in the cluster and may still commit. Last seen: %s\n  Follow it: %s\n  Cancel it: %s",
		id, view.Phase(*latest.Load()), a.command("rewinds", id, "--wait"), a.command("rewinds", "cancel", id))
}

// reportRewind says that a job has committed. Writes go on during a preview, so it counts again.
func (a *app) reportRewind(ctx context.Context, job client.Rewind, result object, count bool) error {
	id := strconv.FormatUint(job.ID, 10)
	undo := a.command("undo", id)
	if !a.json {
		a.printf("Rewind %s committed at %s", id, a.describe(job.At))
		if job.Attempt > 1 {
			a.printf("It took %d attempts. To see why: %s", job.Attempt, a.command("rewinds", id))
		}
	}
	if count {
		a.countRewound(ctx, job, result)
	}
	if a.json {
		result["undo"] = undo
		return a.printJSON(addRewind(result, job))
	}
	a.printf("To undo it: %s", undo)
	return nil
}

func (a *app) printOutcome(job client.Rewind, summary client.Summary) {
	id, total := strconv.FormatUint(job.ID, 10), summary.Total
	a.printf("It changed %s and discarded %s.", view.Effect(total), text.Count(total.Discarded, "write"))
	if job.OnlyTag == "" && len(summary.Tags) > 1 {
		a.printTags(summary, rewindStyle)
		a.printf("")
	}
	if total.Keys() > 0 {
		a.printf("To list them: %s", a.command("rewinds", id, "--changes"))
	}
	if total.Conflicts > 0 {
		a.printf("It left %s alone, because others have written since. To review them, and rewind those that need it:", text.Count(total.Conflicts, "key"))
		a.printf("  %s > conflicts.txt", a.command("rewinds", id, "--conflicts"))
		a.printf("  %s", a.command("rewind", "--keys-from", "conflicts.txt", "--to", job.To.String()))
	}
}
