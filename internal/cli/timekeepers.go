package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupCluster, timekeepersCommand) }

func timekeepersCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "timekeepers",
		Short:   "List the nodes that put writes in order",
		Example: "  ebb timekeepers\n  ebb timekeepers replace",
		Args:    arguments(0, 0),
		RunE:    a.connected(func(ctx context.Context, _ []string) error { return a.admin().printTimekeepers(ctx) }),
	}
	var yes bool
	replace := &cobra.Command{
		Use:   "replace",
		Short: "Resume writes after too many timekeepers have gone down at once",
		Long: `Resume writes after too many timekeepers have gone down at once, by choosing new ones among the nodes that are up.

The cluster replaces one or two of its six timekeepers by itself. If you can start enough of the others, do that instead.
Otherwise give your word for two things:

  1. Every node that is down has stopped, and is not merely paused or cut off.
  2. No running node has been restored from a backup or snapshot since "ebb status --check" last passed.

If this is untrue, a write may get an earlier timestamp than one that was acknowledged before it began.
The nodes that are down may still return with their disks. The command needs the meta range.`,
		Example: "  ebb timekeepers replace",
		Args:    arguments(0, 0),
		RunE:    a.connected(func(ctx context.Context, _ []string) error { return a.admin().replaceTimekeepers(ctx, yes) }),
	}
	replace.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	cmd.AddCommand(replace)
	return cmd
}

func (a adminCommands) replaceTimekeepers(ctx context.Context, yes bool) error {
	status, err := a.client.Status(ctx)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Kind == "timekeepers_unavailable" }) {
		a.notef("Enough timekeepers are up, so nothing was changed.")
		return a.printTimekeepers(ctx)
	}
	var off []uint32
	for _, n := range status.Nodes {
		if !n.Live && !view.Gone(n.Node) {
			off = append(off, n.ID)
		}
	}
	warning := "writes may be stamped out of order unless every running node has its latest disk"
	if len(off) > 0 {
		warning += ", and " + haveStopped(off)
	}
	if err := a.takeWord(ctx, yes, warning, "Replace the timekeepers?"); err != nil {
		return err
	}
	if err := a.client.ReplaceTimekeepers(ctx, off); err != nil {
		return err
	}
	a.done()
	return a.printTimekeepers(ctx)
}

func (a adminCommands) printTimekeepers(ctx context.Context) error {
	status, err := a.client.Status(ctx)
	if err != nil {
		return err
	}
	if a.json {
		return a.printJSON(timekeepersJSON(status.Timekeepers))
	}
	a.printf("Timekeepers: %s.", describeTimekeepers(status.Timekeepers))
	t := a.table("NODE", "ADDRESS", "ZONE", "STATE")
	for _, n := range status.Nodes {
		if slices.Contains(status.Timekeepers.Nodes, n.ID) {
			t.row(n.ID, n.Address, cmp.Or(n.Zone, "-"), map[bool]string{true: "up", false: "down"}[n.Live])
		}
	}
	t.flush()
	return nil
}

func timekeepersJSON(k client.Timekeepers) object {
	return object{"epoch": k.Epoch, "nodes": append([]uint32{}, k.Nodes...), "dated": k.Dated}
}

func describeTimekeepers(k client.Timekeepers) string {
	switch {
	case k.Epoch == 0:
		return "not chosen yet"
	case !k.Dated:
		return fmt.Sprintf("%s, in epoch %d, which is undated", text.Nodes(k.Nodes), k.Epoch)
	}
	return fmt.Sprintf("%s, in epoch %d", text.Nodes(k.Nodes), k.Epoch)
}
