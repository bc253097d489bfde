package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func confirmRecoveryCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "confirm users | checks | counters | repairs | resends | backups [URL...]",
		Short: "Vouch for what a recovery could not know",
		Long: `Vouch for what a recovery could not know.

With "users", say that ebb users shows no user, right or token that was revoked. If a recovery or a restore suspended them, they work again.

With "checks", say that ebb check lists the right ones. Those from before the recovery then freeze writers again.

With "counters", say that no number that was lost is in use, or that you have moved each counter past those. They then take
draws again, and new ones start at 0. If you cannot know that, run ebb counters --advance.

With "repairs", say that you have repeated each rewind, undo and restore that ebb rewinds lacks or shows as lost.
Earlier repairs can then be undone again.

With "resends", say that no transaction that it has cut, and no repair whose record it has lost, will be sent again.
Only an error asks for this, where a request cannot be told from such a one.

With "backups", name every URL that has backups of this cluster, or none if there is none. Erasures wait for that, since a
restore from a URL that they missed would give the erased data. URLs that the cluster already knows stay known.
A URL is refused if it lists an erasure that the cluster has lost. Repeat that erasure, and confirm again.
Old backups then expire again, so first check that ebb backup shows the right --keep.`,
		Example: `  ebb ranges confirm users
  ebb ranges confirm backups s3://backups/billing /mnt/backups/billing`,
		Args: arguments(1, -1),
		RunE: a.connected(func(ctx context.Context, args []string) (err error) {
			switch {
			case args[0] == "users" && len(args) == 1:
				err = a.client.ConfirmUsers(ctx)
			case args[0] == "checks" && len(args) == 1:
				err = a.client.ConfirmChecks(ctx)
			case args[0] == "counters" && len(args) == 1:
				err = a.client.ConfirmCounters(ctx)
			case args[0] == "repairs" && len(args) == 1:
				err = a.client.ConfirmRepairs(ctx)
			case args[0] == "resends" && len(args) == 1:
				err = a.client.ConfirmResends(ctx)
			case args[0] == "backups":
				err = a.client.ConfirmBackups(ctx, args[1:]...)
			default:
				err = exitf(exitUsage, `give "users", "checks", "counters", "repairs", "resends", or "backups" and their URLs`)
			}
			if err != nil {
				return err
			}
			if a.done(); a.json {
				return a.printJSON(object{"confirmed": args[0]})
			}
			a.printf("The %s are confirmed.", args[0])
			return nil
		}),
	}
}
