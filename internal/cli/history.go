package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupRecover, historyCommand) }

const historyScreenful = 30

func historyCommand(a *app) *cobra.Command {
	var asOf timeFlag
	var limit countFlag
	cmd := &cobra.Command{
		Use:   "history KEY",
		Short: "List a key's versions, newest first",
		Long: `List a key's versions with their timestamp, time, tag, user, value and transaction, newest first, back to
the earliest readable time. An add shows its result and its amount. Deletions and rewinds are versions too.

` + timeHelp,
		Example: `  ebb history invoice/42
  ebb history invoice/42 --as-of 14:05 --limit 10 --json`,
		Args: arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			key, err := a.bytesOf(args[0])
			if err != nil {
				return err
			}
			at, err := a.asOf(ctx, asOf)
			if err != nil {
				return err
			}
			if limit == 0 && isTerminal(a.rawStdout) {
				limit = historyScreenful
			}
			return a.history(ctx, key, client.HistoryOptions{At: at, Limit: int(limit), Transactions: true})
		}),
	}
	asOf.add(cmd, "as-of", "start from time `T`")
	cmd.Flags().Var(&limit, "limit", fmt.Sprintf("stop after this many versions (default %d on a terminal, otherwise all)", historyScreenful))
	return cmd
}

func (a *app) history(ctx context.Context, key []byte, opts client.HistoryOptions) error {
	versions := a.client.History(ctx, key, opts)
	var oldest client.Timestamp
	size := func(v client.Version) int { oldest = v.At; return versionSize(v) } // called in order
	n, err := list(a, versions.All(), size, func(dst []byte, v client.Version) []byte {
		if a.json {
			return result.AppendKeyVersion(dst, key, v)
		}
		dst = appendVersionValue(fmt.Appendf(dst, "%s  %s  %-24s  ", v.At, a.showTime(v.At), view.Writer(v.Tag, v.User)), v)
		if dst = appendAmount(dst, v); v.Transaction.Given() {
			dst = fmt.Appendf(dst, "  (transaction %s)", v.Transaction)
		}
		return dst
	})
	switch {
	case err != nil:
		return err
	case n == 0:
		return exitf(exitNotFound, "%s has no history as of %s", text.Value(key), a.describe(versions.At()))
	case n == opts.Limit:
		a.notef("For older versions, add --as-of %s", oldest-1)
	}
	return nil
}
