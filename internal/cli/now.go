package cli

import (
	"context"

	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/spf13/cobra"
)

func init() { register(groupData, nowCommand) }

func nowCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "now",
		Short:   "Print a timestamp at or after every acknowledged write",
		Example: `  before=$(ebb now); ./migrate; ebb diff --all --from "$before" --summary`,
		Args:    arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			at, err := a.client.Now(ctx)
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(result.Instant{At: at})
			}
			a.printf("%s", at)
			if isTerminal(a.rawStdout) {
				a.notef("%s", a.showTime(at))
			}
			return nil
		}),
	}
}
