package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
)

// releaseCommand is the release of a pin or a freeze.
func releaseCommand(a *app, parent, short string, release func(*client.Client, context.Context, string) error) *cobra.Command {
	return &cobra.Command{
		Use: "release NAME", Short: short, Example: "  ebb " + parent + " release INC-88", Args: arguments(1, 1),
		RunE: a.named(func(ctx context.Context, args []string) error {
			if err := release(a.client, ctx, args[0]); err != nil {
				return err
			}
			a.done()
			if a.json {
				return a.printJSON(result.Released{Released: args[0]})
			}
			a.printf("Released %s.", text.Value(args[0]))
			return nil
		}),
	}
}
