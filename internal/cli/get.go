package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupData, getCommand) }

func getCommand(a *app) *cobra.Command {
	var asOf timeFlag
	var after afterFlag
	var raw bool
	cmd := &cobra.Command{
		Use:   "get KEY...",
		Short: "Read keys, now or as of a past time",
		Long: `Read keys, all at one timestamp. One key prints its value; several print key and value.
If any is absent, the exit code is 3.

` + timeHelp,
		Example: `  ebb get invoice/42
  ebb get account/1 account/2 --as-of 14:01
  ebb get logo --raw > logo.png`,
		Args: arguments(1, -1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if raw && (len(args) > 1 || a.json || isTerminal(a.rawStdout)) {
				return usagef("--raw writes one value to a file or a pipe, without --json; type ebb get KEY --raw > FILE")
			}
			keys, err := a.bytesOfAll(args)
			if err != nil {
				return err
			}
			at, err := a.asOf(ctx, asOf)
			if err != nil {
				return err
			}
			return a.get(ctx, keys, at, after, raw)
		}),
	}
	asOf.add(cmd, "as-of", "read as of time `T`")
	after.add(cmd, "as-of")
	cmd.Flags().BoolVar(&raw, "raw", false, "write the value's exact bytes and nothing else")
	return cmd
}

func (a *app) get(ctx context.Context, keys [][]byte, at client.Timestamp, after afterFlag, raw bool) error {
	rewound, err := a.openView(ctx, after)
	if err != nil {
		return err
	}
	versions, readAt, err := view.Get(ctx, a.client, keys, at, rewound)
	if err != nil {
		return err
	}
	var absent []string
	for i, v := range versions {
		switch {
		case !v.Exists:
			absent = append(absent, text.Value(keys[i]))
		case raw:
			_, _ = a.stdout.Write(v.Value)
		case len(keys) == 1 && !a.json:
			a.printf("%s", text.Value(v.Value))
		default:
			_, _ = a.stdout.Write(append(a.appendRow(nil, client.Row{Key: keys[i], Value: v.Value, At: v.At, Tag: v.Tag}), '\n'))
		}
	}
	if len(absent) > 0 {
		return exitf(exitNotFound, "not found as of %s%s: %s", a.describe(readAt), after.why(), strings.Join(absent, ", "))
	}
	a.notef("Read as of %s%s", a.describe(readAt), after.why())
	return nil
}
