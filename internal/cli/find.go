package cli

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

func init() { register(groupRecover, transactionsCommand) }

type transactionsFlags struct {
	spans        spanFlags
	filter       filterFlags
	from, to     timeFlag
	where        string
	skipUnjudged bool
	limit        countFlag
}

func transactionsCommand(a *app) *cobra.Command {
	var f transactionsFlags
	cmd := &cobra.Command{
		Use:   "transactions SPANS [FILTER]",
		Short: "List the transactions that wrote some keys, in commit order",
		Long: `List the transactions that wrote in the spans, oldest first: timestamp, fate, writer, writes, notes and id.
Each has all its writes in the spans, and says how many it made elsewhere. The fate is "committed", or
"undone" if a rewind has taken it back. ebb rewind --transactions-from takes this listing, or any lines of it.

` + spansHelp + "\n" + filterHelp + "\n" + timeHelp + "\n" + exprHelp,
		Example: `  ebb transactions --all --only-tag v2/issue --from 14:02 --limit 20
  ebb transactions --all --from 14:02 --where 'key.startsWith("invoice/") && after.currency == "EUR"' --json > wrong.jsonl`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.transactions(ctx, &f) }),
	}
	f.spans.add(cmd)
	f.filter.add(cmd)
	f.filter.until.add(cmd, "until", "only the transactions up to time `T`, with their fates as of now")
	f.from.add(cmd, "from", "only the transactions after time `T` (default the earliest readable time)")
	f.to.add(cmd, "to", "list as of time `T` (default now)")
	addWhere(cmd, &f.where, &f.skipUnjudged, "transactions with a write", overChanges)
	cmd.Flags().Var(&f.limit, "limit", "stop after this many transactions")
	return cmd
}

func (a *app) transactions(ctx context.Context, f *transactionsFlags) error {
	spans, err := a.spans(&f.spans)
	if err != nil {
		return err
	}
	q := client.TransactionQuery{Where: f.where}
	if q.From, q.To, err = a.interval(ctx, f.from, f.to); err != nil {
		return err
	}
	if q.Filter, err = a.filter(ctx, &f.filter); err != nil {
		return err
	}
	listing := a.client.Transactions(ctx, spans, q)
	err = a.listTransactions(func(yield func(client.Transaction, error) bool) {
		var n atomic.Int64
		if !isTerminal(a.rawStdout) {
			defer a.showFound(&n).stop()
		}
		for t, err := range listing.All() {
			if !yield(t, err) || n.Add(1) == int64(f.limit) {
				return
			}
		}
	})
	return cmp.Or(err, a.checkUnjudged(listing.Unjudged(), "transaction", f.skipUnjudged))
}

func (a *app) showFound(n *atomic.Int64) *progress {
	return a.startProgress(func(time.Duration) string { return "Found " + text.Count(n.Load(), "transaction") })
}
