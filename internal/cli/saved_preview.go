package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// afterFlag is --after-rewind.
type afterFlag struct{ id string }

// add is given the command's flag of a time, which it must have already.
func (f *afterFlag) add(cmd *cobra.Command, timeFlag string) {
	cmd.Flags().StringVar(&f.id, "after-rewind", "", "show the data as the rewind or fix would leave it whose --dry-run gave this `ID`")
	cmd.MarkFlagsMutuallyExclusive("after-rewind", timeFlag)
}

// openView returns the view that the flag names, or nil.
func (a *app) openView(ctx context.Context, f afterFlag) (*client.View, error) {
	if f.id == "" {
		return nil, nil
	}
	defer a.busy("Working out the preview").stop()
	return a.client.View(ctx, f.id)
}

// why ends a note of when something was read.
func (f afterFlag) why() string {
	if f.id == "" {
		return ""
	}
	return ", as preview " + f.id + " would leave it"
}

// savePreview returns the id of a dry run, or "" if it has none. A preview works without the meta range, where it would be saved.
func (a *app) savePreview(ctx context.Context, p *client.Preview) string {
	id, err := view.Save(ctx, p)
	if err != nil {
		a.notef("The preview has no id, since it could not be saved: %v", err)
	}
	return id
}

func (a *app) printSaved(id string) {
	if id != "" {
		a.printf("This is preview %s. To read the data as it would be, give get, scan, export or diff --after-rewind %[1]s.\n"+
			"To commit it, give rewind --apply %[1]s.", id)
	}
}

// applyFlags commit a saved preview.
type applyFlags struct {
	id         string
	maxChanged uint64
}

// add follows the flags that describe a plan, and comes before those that say how to carry it out.
func (f *applyFlags) add(cmd *cobra.Command) (ofPlan []string) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) { ofPlan = append(ofPlan, flag.Name) })
	cmd.Flags().StringVar(&f.id, "apply", "", "commit the plan of the preview whose --dry-run gave this `ID`")
	cmd.Flags().Uint64Var(&f.maxChanged, "max-changed", 0, "with --apply: refuse if more than `N` transactions would be treated otherwise than in the preview")
	return ofPlan
}

func (a *app) apply(ctx context.Context, f applyFlags, how planFlags, ofPlan []string, given func(flag string) bool) error {
	if !given("apply") {
		return usagef("--max-changed bounds what has changed since a preview, so add --apply and the id that --dry-run gave")
	}
	for _, flag := range ofPlan {
		if given(flag) {
			return usagef("--apply commits a plan as it was previewed, so it takes no --%s; to change the plan, preview it again", flag)
		}
	}
	if err := how.check(a); err != nil {
		return err
	}
	saved, err := a.client.SavedPreview(ctx, f.id)
	if err != nil {
		return err
	}
	if given("max-changed") {
		saved.Plan.Audit.MaxChanged = &f.maxChanged
	}
	a.notef("Preview %s%s is as of %s.", saved.ID, view.SavedBy(saved), a.describe(saved.At))
	return a.repairs().rewind(ctx, saved.Plan, how)
}

// printDrift says how a rewind differs from the saved preview that it carried out.
func (a *app) printDrift(job client.Rewind) {
	if lines := view.Drift(job); len(lines) > 0 {
		a.printf("%s", strings.Join(lines, "\n"))
	}
	for _, changed := range job.Drift.First {
		a.printf("  %s %s", changed.ID, view.ChangedSide(changed))
	}
}
