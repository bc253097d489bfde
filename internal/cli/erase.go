package cli

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() {
	register(groupData, eraseCommand)
	register(groupData, erasuresCommand)
}

func eraseCommand(a *app) *cobra.Command {
	selected := spanFlags{protects: true}
	var reason string
	var yes, dryRun bool
	cmd := &cobra.Command{
		Use:   "erase SPANS --reason TEXT",
		Short: "Erase some keys and all their history, for good",
		Long: `Erase some keys and all their history. The command shows what they hold, and asks. Once it has returned,
no read, rewind, feed or restore gives their data. Nothing can undo that, and the keys can never be written again.
Their values leave the nodes' disks after the retention window, which ebb erasures shows.

It needs every node and every backup destination. If one is out of reach it exits with 7, and the cluster
finishes the erasure when it can. Run the same command again to wait for that.

SPANS is any number of --prefix, --range, --key, --keys-from and --spans-from.`,
		Example: `  ebb erase --prefix tenant/42/ --reason "request 1187"
  ebb erase --prefix tenant/42/ --key email/42 --dry-run`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			spans, err := a.spans(&selected)
			switch {
			case err != nil:
				return err
			case selected.all:
				return usagef("erasing every key would leave a cluster that can never be written again; name some keys")
			case dryRun:
				return a.previewErasure(ctx, spans)
			case reason == "":
				return usagef("say why with --reason, such as a ticket's number; it stays on record")
			}
			if err := a.confirmErasure(ctx, spans, yes); err != nil {
				return err
			}
			return a.erase(ctx, spans, reason)
		}),
	}
	selected.add(cmd)
	_ = cmd.Flags().MarkHidden("all") // it has just been added
	cmd.Flags().StringVar(&reason, "reason", "", "why, as `TEXT` that stays on record; give no personal data")
	cmd.Flags().BoolVar(&yes, "yes", false, "go ahead without asking")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show what would be erased")
	return cmd
}

func (a *app) confirmErasure(ctx context.Context, spans []client.Span, yes bool) error {
	switch err := a.aside().previewErasure(ctx, spans); {
	case errors.Is(err, client.ErrDenied):
		a.notef("You may not read %s, so what that holds cannot be shown.", view.Spans(spans, len(spans)))
	case err != nil:
		return err
	}
	switch {
	case yes:
		return nil
	case !isTerminal(a.stdin):
		return usagef("nothing can undo an erasure, and there is no terminal to ask on: add --yes to go ahead")
	}
	return a.confirm(ctx, "Nothing can undo this, and these keys can never be written again. Erase them?")
}

// previewErasure shows the last key as well as the first few, since a prefix without its closing slash takes in others' keys at its end.
func (a *app) previewErasure(ctx context.Context, spans []client.Span) error {
	const shown = 5
	counting := a.busy("Counting the keys")
	count, at, err := a.client.Count(ctx, spans, client.AsOfNow)
	var sample []client.Row
	for _, opts := range []client.ScanOptions{{Limit: shown}, {Limit: 1, Reverse: true}} {
		if opts.At, opts.KeysOnly = at, true; err == nil && uint64(len(sample)) < count {
			var rows []client.Row
			rows, err = a.client.Scan(ctx, spans, opts).Collect()
			sample = append(sample, rows...)
		}
	}
	if counting.stop(); err != nil {
		return err
	}
	if a.json {
		return a.printJSON(object{"spans": result.Each(spans, result.SpanOf), "keys": count, "samples": result.Each(sample, func(r client.Row) result.Key { return result.KeyOf(r.Key) })})
	}
	a.printf("Erasing %s takes %s, and all history there, including that of deleted keys.", view.Spans(spans, len(spans)), text.Count(count, "key"))
	for i, row := range sample {
		if i == shown && count > shown+1 {
			a.printf("  ...")
		}
		a.printf("  %s", text.Value(row.Key))
	}
	return a.stdout.Flush()
}

func (a *app) erase(ctx context.Context, spans []client.Span, reason string) error {
	waiting := a.busy("Waiting for every node and backup destination")
	e, err := a.client.Erase(ctx, spans, reason)
	if waiting.stop(); err != nil {
		return err
	}
	if a.done(); a.json {
		return a.printJSON(result.ErasureOf(e))
	}
	if a.printf("Erasure %d is %s: no read, rewind, feed or restore gives %s.", e.ID, e.State, view.Spans(e.Spans, len(e.Spans))); e.State != client.Purged {
		a.printf("To see when it has left every disk: %s", a.command("erasures"))
	}
	return nil
}

func erasuresCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "erasures",
		Short: "List the erasures, and when each has left every disk",
		Long: `List the erasures. One that is hiding has yet to reach some node or backup destination. One that is hidden
is given by no read, rewind, feed or restore. One that is purged has its values in no file of any node.`,
		Example: "  ebb erasures",
		Args:    arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			erasures, err := a.client.Erasures(ctx)
			if err != nil {
				return err
			}
			if len(erasures) == 0 {
				a.notef("There are no erasures.")
				return nil
			}
			reached := func(at client.Timestamp) string {
				if at == 0 {
					return "-"
				}
				return a.showSecond(at)
			}
			return printAll(a, erasures, result.ErasureOf, []any{"ID", "STATE", "HIDDEN", "PURGED", "USER", "SPANS", "REASON", "WAITS FOR"}, func(e client.Erasure) []any {
				return []any{
					e.ID, e.State, reached(e.HiddenAt), reached(e.PurgedAt), cmp.Or(e.User, "-"),
					view.Spans(e.Spans, len(e.Spans)), text.Value(e.Reason), text.Message(cmp.Or(e.WaitingFor, "-")),
				}
			})
		}),
	}
}

// noteErased says which erased keys a command has left out, if any.
func (a *app) noteErased(erased []client.Span) {
	if len(erased) > 0 {
		_ = a.stdout.Flush() // an error sticks
		a.notef("Erased, and so left out: %s", view.Spans(erased, len(erased)))
	}
}
