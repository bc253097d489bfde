package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

func init() { register(groupCluster, splitCommand) }

func splitCommand(a *app) *cobra.Command {
	var from []string
	var input bulk.ReadOptions
	cmd := &cobra.Command{
		Use:   "split KEY...",
		Short: "Start a new range at a key",
		Long:  "Start a new range at each key, unless one starts there. Ranges also split by themselves, and never merge.",
		Example: `  ebb split invoice/
  ebb split --keys-from tenants.txt`,
		RunE: a.connected(func(ctx context.Context, args []string) error {
			keys, err := a.keysAndFiles(args, from, input)
			if err != nil {
				return err
			}
			if len(keys) == 0 {
				return usagef("say where to split, as in ebb split invoice/")
			}
			for i, key := range keys {
				if err := a.client.Split(ctx, key); err != nil && i > 0 {
					return unfinished("splitting at %s, after %s: %w", text.Short(key, 100), text.Count(i, "key"), err)
				} else if err != nil {
					return fmt.Errorf("splitting at %s: %w", text.Short(key, 100), err)
				}
			}
			a.done()
			if a.json {
				return a.printJSON(object{"count": len(keys)})
			}
			a.printf("Split at %s.", text.Count(len(keys), "key"))
			return nil
		}),
	}
	filesFlag(cmd, &from, "keys-from", "a `file` of keys, one a line")
	addInputFlags(cmd, &input)
	return cmd
}
