package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() { register(groupData, putCommand) }

func putCommand(a *app) *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use:   "put KEY VALUE",
		Short: "Write a key",
		Example: `  ebb put invoice/42 '{"total":120}' --tag deploy-4711
  ebb put logo --from logo.png
  ebb put -- balance/7 -30`,
		Args: func(cmd *cobra.Command, args []string) error {
			if from != "" {
				return arguments(1, 1)(cmd, args)
			}
			return arguments(2, 2)(cmd, args)
		},
		RunE: a.connected(func(ctx context.Context, args []string) error {
			pair, err := a.bytesOfAll(args)
			if err != nil {
				return err
			}
			if from != "" {
				value, err := a.readValue(from)
				if err != nil {
					return err
				}
				pair = append(pair, value)
			}
			return a.reportCommit(a.client.Put(ctx, pair[0], pair[1]))
		}),
	}
	a.addTagFlag(cmd)
	a.addForceFlag(cmd)
	fileFlag(cmd, &from, "from", "take the value from a `file`, byte for byte; - is standard input")
	return cmd
}

func (a *app) readValue(path string) ([]byte, error) {
	f, err := a.open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	value, err := io.ReadAll(io.LimitReader(f, client.MaxValue+1))
	if len(value) > client.MaxValue {
		return nil, usagef("%s is over the limit for a value, %d MiB", fileName(path), client.MaxValue>>20)
	}
	return value, err
}

func (a *app) reportCommit(at client.Timestamp, err error) error {
	if err != nil {
		return err
	}
	a.done()
	if a.json {
		return a.printJSON(result.Instant{At: at})
	}
	a.printf("Committed at %s", a.describe(at))
	return nil
}
