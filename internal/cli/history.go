package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"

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
	var url string
	cmd := &cobra.Command{
		Use:   "history KEY",
		Short: "List a key's versions, newest first",
		Long: `List a key's versions with their timestamp, time, tag, user, value and transaction, newest first, back to
the earliest readable time. An add shows its result and its amount. Deletions and rewinds are versions too.
With --backup it goes on into the backups, as far back as those reach.

` + timeHelp,
		Example: `  ebb history invoice/42
  ebb history invoice/42 --as-of 14:05 --limit 10 --json
  ebb history customer/t07/c000 --backup /mnt/backups/billing`,
		Args: arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			key, err := a.bytesOf(args[0])
			if err != nil {
				return err
			}
			if limit == 0 && isTerminal(a.rawStdout) {
				limit = historyScreenful
			}
			opts := client.HistoryOptions{Limit: int(limit), Transactions: true}
			if url == "" {
				if opts.At, err = a.asOf(ctx, asOf); err != nil {
					return err
				}
				return a.history(ctx, key, opts)
			}
			if opts.At, err = a.instant(ctx, asOf); err != nil {
				return err
			}
			backups, err := searchBackups(ctx, a, url)
			if err != nil {
				return err
			}
			return backups.history(ctx, key, opts)
		}),
	}
	asOf.add(cmd, "as-of", "start from time `T`")
	cmd.Flags().Var(&limit, "limit", fmt.Sprintf("stop after this many versions (default %d on a terminal, otherwise all)", historyScreenful))
	addBackupFlag(cmd, &url)
	return cmd
}

func (a *app) history(ctx context.Context, key []byte, opts client.HistoryOptions) error {
	versions := a.client.History(ctx, key, opts)
	n, err := listHistory(a, key, opts.Limit, versions.All())
	again := []string{"history", text.Value(key)}
	if needsQuoted(again[1]) {
		again = append(again, "--quoted")
	}
	switch {
	case errors.Is(err, client.ErrTooOld) && opts.At > 0:
		return fmt.Errorf("%w%s", err, offerBackups(ctx, a, append(again, "--as-of", opts.At.String())...))
	case err == nil && n == 0:
		return exitf(exitNotFound, "%s has no history as of %s%s", text.Value(key), a.describe(versions.At()), offerBackups(ctx, a, again...))
	}
	return err
}

func listHistory(a *app, key []byte, limit int, versions iter.Seq2[client.Version, error]) (int, error) {
	var oldest client.Timestamp
	size := func(v client.Version) int { oldest = v.At; return versionSize(v) } // called in order
	n, err := list(a, versions, size, func(dst []byte, v client.Version) []byte {
		if a.json {
			return result.AppendKeyVersion(dst, key, v)
		}
		dst = appendVersionValue(fmt.Appendf(dst, "%s  %s  %-24s  ", v.At, a.showTime(v.At), view.Writer(v.Tag, v.User)), v)
		if dst = appendAmount(dst, v); v.Transaction.Given() {
			dst = fmt.Appendf(dst, "  (transaction %s)", v.Transaction)
		}
		return dst
	})
	if err == nil && n > 0 && n == limit {
		a.notef("For older versions, add --as-of %s", oldest-1)
	}
	return n, err
}
