package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
)

func init() { register(groupData, delCommand) }

func delCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "del KEY...",
		Short: "Delete keys, all at once",
		Long:  "Delete keys, all at once. Their history stays readable. Deleting an absent key is not an error.",
		Example: `  ebb del invoice/42
  ebb txn del-prefix drafts/    # a whole span`,
		Args: arguments(1, -1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			keys, err := a.bytesOfAll(slices.Compact(slices.Sorted(slices.Values(args))))
			if err != nil {
				return err
			}
			var txn client.Txn
			for _, key := range keys {
				txn.Then = append(txn.Then, client.Delete(key))
			}
			result, err := a.client.Txn(ctx, txn)
			return a.reportCommit(result.At, err)
		}),
	}
	a.addTagFlag(cmd)
	a.addForceFlag(cmd)
	return cmd
}
