package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() { register(groupCluster, auditCommand) }

func auditCommand(a *app) *cobra.Command {
	var since, until timeFlag
	var opts client.AuditOptions
	var limit uint
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "List who changed what, when, from where and why",
		Long: `List the audit log, newest first. It has every rewind, erasure, freeze and pin, and every change to users, settings,
backups and nodes. Reads of the past and refusals are counted by user and minute. No rewind alters the log.
For who wrote a key, see ebb history and ebb activity.`,
		Example: `  ebb audit --since -7d --changes
  ebb audit --user support --action rewind
  ebb audit --json > audit.jsonl`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) (err error) {
			if since.given() {
				opts.Since, err = a.fixedInstant(ctx, since)
			}
			if until.given() && err == nil {
				opts.Until, err = a.fixedInstant(ctx, until)
			}
			if err != nil {
				return err
			}
			return a.listAudit(ctx, opts, limit)
		}),
	}
	since.add(cmd, "since", "only entries from this `TIME` on")
	until.add(cmd, "until", "only entries up to this `TIME`")
	cmd.Flags().StringVar(&opts.User, "user", "", "only the entries of the user with this `NAME`")
	cmd.Flags().StringVar(&opts.Action, "action", "", "only this `ACTION`, or those that start with this word")
	cmd.Flags().BoolVar(&opts.ChangesOnly, "changes", false, "leave out reads and refusals")
	cmd.Flags().UintVar(&limit, "limit", 0, "list at most `N` entries")
	return cmd
}

func (a *app) listAudit(ctx context.Context, opts client.AuditOptions, limit uint) error {
	var entries []client.AuditEntry
	for e, err := range a.client.AuditLog(ctx, opts) {
		if err != nil {
			return err
		}
		if entries = append(entries, e); uint(len(entries)) == limit {
			break
		}
	}
	if len(entries) == 0 {
		a.notef("The audit log has no such entries.")
		return nil
	}
	return printAll(a, entries, result.AuditEntryOf, []any{"TIME", "USER", "FROM", "VIA", "ACTION", "REASON", "DETAILS"}, func(e client.AuditEntry) []any {
		if e.OutcomeUnknown {
			e.Action += " (outcome unknown)"
		}
		if e.Count > 0 {
			e.Details = strings.TrimSpace(fmt.Sprintf("%s (%s)", e.Details, text.Count(e.Count, "request")))
		}
		return []any{
			a.showSecond(e.At), text.Value(cmp.Or(e.User, "-")), text.Value(cmp.Or(e.Address, "-")), text.Value(cmp.Or(e.Via, "-")),
			e.Action, text.Short([]byte(cmp.Or(e.Reason, "-")), shownReason), text.Message(cmp.Or(e.Details, "-")),
		}
	})
}

// shownReason keeps one long reason from widening every row of the table.
const shownReason = 60

// takeReasons are the commands whose changes are in the audit log, but for those with a --reason of their own.
var takeReasons = []string{
	"backup forget", "backup run", "backup start", "backup stop", "clock attest", "clock step", "feeds add", "feeds remove",
	"freeze add", "freeze release", "init", "nodes decommission", "nodes drain", "nodes lost", "nodes maintain", "nodes rebuild",
	"nodes resume", "nodes trust", "pin add", "pin release", "ranges recover", "retention", "rewinds cancel", "settings", "split",
	"timekeepers replace", "users add", "users grant", "users limit", "users remove", "users revoke", "users token",
}

func acceptReasons(root *cobra.Command) {
	for _, name := range takeReasons {
		cmd, _, _ := root.Find(strings.Fields(name)) // the command reference shows where the flag ends up
		reason, run := cmd.Flags().String("reason", "", "why, as `TEXT` for the audit log"), cmd.RunE
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := keys.CheckReason(*reason); err != nil {
				return usagef("%v", err)
			}
			cmd.SetContext(client.WithReason(cmd.Context(), *reason))
			return run(cmd, args)
		}
	}
}
