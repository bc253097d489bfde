package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
)

func init() { register(groupRecover, undoCommand) }

func undoCommand(a *app) *cobra.Command {
	var f planFlags
	var dependents client.Dependents
	cmd := &cobra.Command{
		Use:   "undo ID",
		Short: "Put back what a rewind or a fix changed",
		Long: `Put back what a rewind changed. A transaction stays as the rewind left it, whole, if any of its keys has
been put or deleted since, or a later rewind has taken back any of it.
With --dependents cut, each key is decided by itself.
The undo of a fix takes back the transactions that have its tag. To keep later changes to the same keys' other
fields instead, revert it: ebb fix --all --only-tag fix:ID --revert.
An undo is itself a rewind, with an id of its own, so it can be undone too.
A rewind can be undone for as long as the retention window, or a pin, reaches back to it.`,
		Example: `  ebb rewinds
  ebb undo 12 --dry-run
  ebb undo 12 --reason "wrong prefix"`,
		Args: arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			id, err := parseRewindID(args[0])
			if err != nil {
				return err
			}
			if err := f.check(a); err != nil {
				return err
			}
			if _, err := a.syncClock(ctx); err != nil {
				return err
			}
			return a.repairs().rewind(ctx, client.RewindPlan{Undo: id, Dependents: dependents}, f)
		}),
	}
	addDependents(cmd, &dependents, client.KeepDependents, client.CutTransactions)
	f.add(cmd)
	return cmd
}
