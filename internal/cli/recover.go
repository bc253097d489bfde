package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/recovery"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func recoverCommand(a *app) *cobra.Command {
	var opts client.RecoverOptions
	var lost []string
	var yes, dryRun bool
	cmd := &cobra.Command{
		Use:   "recover [--lost NODE,...] [--backup URL]",
		Short: "Rebuild the ranges that have lost their majority for good",
		Long: `Rebuild every range that has lost its majority for good, the meta range included. This is a last resort, and may lose
acknowledged writes. If a node that is down still has its disk, start it instead.

Each range is rebuilt from its best surviving replica, or from the latest backup if that is newer. The command first shows
up to when each is sure to have every write, and asks. Afterwards it lists the transactions that have lost some of theirs,
and those that it kept although their callers may have been told that they failed.

Every node must be running, already declared lost, or named with --lost. Lost nodes must have stopped, and must never start
again with their data. If the command is interrupted, run it again.`,
		Example: `  ebb ranges recover --lost 4,5 --dry-run
  ebb ranges recover --lost 4,5 --backup /mnt/backups/billing`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			for _, name := range lost {
				node, err := a.admin().findNode(ctx, strings.TrimSpace(name))
				if err != nil {
					return err
				}
				opts.Lost = append(opts.Lost, node.ID)
			}
			return a.admin().recoverRanges(ctx, opts, yes, dryRun)
		}),
	}
	cmd.Flags().StringSliceVar(&lost, "lost", nil, "give up these `nodes`, by id or address, whose disks are gone for good")
	cmd.Flags().StringVar(&opts.Backup, "backup", "", "use the latest backup at this `URL` where no replica is as new")
	cmd.Flags().BoolVar(&opts.AllowEmpty, "allow-empty", false, "let keys that have neither a replica nor a backup start out empty")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show what would be done")
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	return cmd
}

func (a adminCommands) recoverRanges(ctx context.Context, opts client.RecoverOptions, yes, dryRun bool) error {
	progress := a.busy("Asking every node for its replicas")
	r, err := a.client.PreviewRecovery(ctx, opts)
	if progress.stop(); err != nil {
		return err
	} else if dryRun || !r.Needed() {
		defer a.offerToAdvance(ctx, nil) // an earlier one may have finished by itself
		return a.printRecovery(r)
	}
	if !yes {
		aside := a.aside()
		if err := errors.Join(aside.admin().printRecovery(r), aside.stdout.Flush()); err != nil {
			return err
		}
	}
	warning := "this cannot be undone, and gives up the writes that only the lost nodes had"
	if len(r.Lost) > 0 {
		warning += "; clients may get stale answers unless " + haveStopped(r.Lost)
	}
	if err := a.takeWord(ctx, yes, warning, "Recover?"); err != nil {
		return err
	}
	progress = a.busy("Rebuilding the ranges, and copying them to other nodes")
	r, err = a.client.Recover(ctx, opts)
	if progress.stop(); err != nil {
		return err
	}
	a.done()
	if err := a.printRecovery(r); err != nil || !r.Needed() {
		return err
	}
	defer a.offerToAdvance(ctx, result.Each(r.Ranges, func(rg client.RecoveredRange) client.Span { return rg.Span }))
	if err := a.printCuts(ctx, r); err != nil {
		return unfinished("the ranges serve again, but the search for cut transactions stopped: %v. To repeat it: %s", err, a.command("ranges", "recoveries", fmt.Sprint(r.ID)))
	}
	return nil
}

func recoveriesCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "recoveries [ID]",
		Short:   "List past recoveries, or show what one may have lost",
		Long:    "List past recoveries. With an id, show the keys and times in which that one may have lost writes, and the transactions that it cut.",
		Example: "  ebb ranges recoveries\n  ebb ranges recoveries 1 --json",
		Args:    arguments(0, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			all, err := a.client.Recoveries(ctx)
			switch {
			case err != nil:
				return err
			case len(args) == 0 && len(all) == 0:
				a.notef("No range has been recovered.")
				return nil
			case len(args) == 0:
				return printAll(a, all, recoveryJSON, []any{"RECOVERY", "AT", "LOST", "RANGES", "META", "FINISHED"}, func(r client.Recovery) []any {
					return []any{r.ID, a.showTime(r.At), strings.Trim(fmt.Sprint(r.Lost), "[]"), len(r.Ranges), r.Meta != nil, r.Finished}
				})
			}
			i := slices.IndexFunc(all, func(r client.Recovery) bool { return strconv.FormatUint(r.ID, 10) == args[0] })
			if i < 0 {
				return exitf(exitNotFound, "there is no recovery %q; `ebb ranges recoveries` lists them", args[0])
			}
			defer a.offerToAdvance(ctx, nil)
			if err := a.admin().printRecovery(all[i]); err != nil || !all[i].Finished {
				return err
			}
			return a.admin().printCuts(ctx, all[i])
		}),
	}
}

func (a adminCommands) printRecovery(r client.Recovery) error {
	switch {
	case !r.Needed():
		a.notef("Every range has a majority, so there is nothing to recover, and nothing was changed.")
		return nil
	case a.json:
		return a.printJSON(recoveryJSON(r))
	case r.Finished:
		a.printf("Recovery %d rebuilt these at %s. Each may lack the writes after the time shown.", r.ID, a.describe(r.At))
	case r.ID != 0:
		a.printf("Recovery %d has not finished, and `ebb ranges recover` finishes it. Each of these may lack the writes after the time shown.", r.ID)
	default:
		a.printf("A recovery would rebuild these. Each may lack the writes after the time shown.")
	}
	t := a.table("KEYS", "FROM", "NOTHING LOST UP TO")
	row := func(what string, rg client.RecoveredRange) {
		from := rg.Source.String()
		if rg.Source == client.FromSurvivor {
			from = fmt.Sprintf("node %d (%s)", rg.Node, text.Bytes(rg.Bytes))
		}
		t.row(what, from, a.showTime(rg.Exact))
	}
	if r.Meta != nil {
		row("the meta range", *r.Meta)
	}
	for _, rg := range r.Ranges {
		row(formatSpan(rg.Span), rg)
	}
	if t.flush(); r.Stranded > 0 && !r.Finished {
		a.printf("It would free the locks of %s in other ranges.", text.Count(r.Stranded, "transaction"))
	}
	printUnconfirmed(a.app, r)
	if r.Meta != nil {
		a.printf("The meta range lacks any later change that only the lost nodes had heard of. Afterwards, look at `%s`.", strings.Join(recovery.Listings, "`, `"))
		a.printf("Repairs from the console, or with an idempotency key, are refused until no earlier one can be sent again: %s", a.command("ranges", "confirm", "resends"))
		a.printf("No earlier repair can then be undone until you have repeated any whose record was lost: %s", a.command("ranges", "confirm", "repairs"))
		a.printf("Checks then freeze nobody until you have seen that none is missing or has come back: %s", a.command("ranges", "confirm", "checks"))
		a.printf("Erasures, and the expiry of backups, then wait until you have named the URLs of all backups: %s", a.command("ranges", "confirm", "backups")+" [URL...]")
	}
	if r.SuspendedUsers {
		a.printf("The nodes that remain may have missed a revocation, so only root's token works until you have checked the users: %s", a.command("ranges", "confirm", "users"))
	}
	for _, id := range r.MissedRewinds {
		a.printf("Rewind or fix %d committed after that time, so those keys may lack it. Check them, and repeat it there if need be.", id)
	}
	for _, id := range r.FoundRewinds {
		a.printf("Rewind %d had committed, though the meta range had lost that. It now reaches every range.", id)
	}
	for _, id := range r.CancelledRewinds {
		a.printf("Rewind %d is in no range that remains, and was cancelled. Start it again if you still want it.", id)
	}
	return nil
}

func printUnconfirmed(a *app, r client.Recovery) {
	for _, rg := range r.Ranges {
		if rg.UnconfirmedFrom != 0 {
			a.printf("The writes to %s from %s on are unconfirmed. They are kept, though their callers may have been told that they failed.", formatSpan(rg.Span), a.showTime(rg.UnconfirmedFrom))
		}
	}
	if r.Meta != nil && r.Meta.UnconfirmedFrom != 0 {
		a.printf("The meta range's changes from %s on are unconfirmed. They are kept, though their callers may have been told that they failed. `ebb audit` lists them.", a.showTime(r.Meta.UnconfirmedFrom))
	}
}

func formatSpan(s client.Span) string { return keys.Format(&pb.Span{Start: s.Start, End: s.End}) }

func recoveryJSON(r client.Recovery) object {
	describe := func(rg client.RecoveredRange) object {
		return object{"source": rg.Source.String(), "node": rg.Node, "bytes": rg.Bytes, "exact": rg.Exact, "until": rg.Until, "unconfirmed_from": rg.UnconfirmedFrom}
	}
	var meta object
	if r.Meta != nil {
		meta = describe(*r.Meta)
	}
	ranges := []object{}
	for i, rg := range r.Ranges {
		ranges = append(ranges, describe(rg))
		ranges[i]["span"] = result.SpanOf(rg.Span)
	}
	return object{
		"id": r.ID, "at": r.At, "user": r.User, "lost": append([]uint32{}, r.Lost...), "finished": r.Finished, "ranges": ranges, "meta": meta, "stranded": r.Stranded,
		"missed_rewinds": append([]uint64{}, r.MissedRewinds...), "found_rewinds": append([]uint64{}, r.FoundRewinds...),
		"cancelled_rewinds": append([]uint64{}, r.CancelledRewinds...), "suspended_users": r.SuspendedUsers,
	}
}

// printCuts lists the transactions that a recovery has cut, as far back as the history reaches.
func (a adminCommands) printCuts(ctx context.Context, r client.Recovery) error {
	progress, set := a.following("Looking for cut transactions")
	defer progress.stop()
	found, cut, opts := 0, false, client.CutOptions{Unconfirmed: true, Progress: func(at client.Timestamp) { set("Looking for cut transactions, at " + a.showSecond(at)) }}
	search := func() error {
		for t, err := range a.client.CutTransactions(ctx, r, opts) {
			if err == nil {
				err = a.printCut(t)
			}
			if err != nil {
				return err
			}
			found, cut = found+1, cut || t.Kept == 0 || t.Kept < t.Total
		}
		return nil
	}
	err := search()
	// The window's edge moves on, so each try starts further inside it.
	for margin := client.Timestamp(1); found == 0 && errors.Is(err, client.ErrTooOld) && opts.From < r.At; margin *= 1000 {
		refusal, _ := errors.AsType[*client.Error](err)
		if opts.From = refusal.Earliest + margin; margin == 1 && !refusal.BeforeCluster {
			progress.note("The history before " + a.showSecond(refusal.Earliest) + " has gone, so the search misses the transactions from then.")
		}
		err = search()
	}
	if err == nil && !cut {
		progress.note("No transaction was found cut.")
	}
	return err
}

func (a adminCommands) printCut(t client.CutTransaction) error {
	kept, aborted, spans := []string{}, []string{}, []any{}
	for _, key := range t.Keys {
		kept = append(kept, text.Value(key))
	}
	for _, span := range t.Aborted {
		aborted, spans = append(aborted, formatSpan(span)), append(spans, result.SpanOf(span))
	}
	orErased := ""
	if t.MayBeErased {
		orErased = " or erased"
	}
	if t.Unconfirmed && !a.json {
		a.printf("Unconfirmed: transaction %s (tag %q) was kept, though its caller may have been told that it failed. It wrote %s", t.ID, t.Tag, strings.Join(kept, ", "))
	}
	switch whole := t.Kept > 0 && t.Kept == t.Total; {
	case whole && a.json:
		return a.printJSON(object{"transaction": t.ID.String(), "unconfirmed": true, "at": t.At, "tag": t.Tag, "user": t.User, "kept": t.Kept, "total": t.Total, "quoted_keys": kept})
	case whole:
	case a.json && t.Kept > 0:
		return a.printJSON(object{"cut": t.ID.String(), "at": t.At, "tag": t.Tag, "user": t.User, "kept": t.Kept, "total": t.Total, "quoted_keys": kept, "unconfirmed": t.Unconfirmed, "aborted": spans, "may_be_erased": t.MayBeErased})
	case a.json:
		return a.printJSON(object{"at": t.At, "tag": t.Tag, "user": t.User, "kept": 0, "aborted": spans, "may_be_erased": t.MayBeErased})
	case t.Kept > 0:
		a.printf("Cut%s: transaction %s (tag %q) has %d of its %d writes, to %s", orErased, t.ID, t.Tag, t.Kept, t.Total, strings.Join(kept, ", "))
	default:
		a.printf("Aborted%s, though it may have been acknowledged: a transaction of %s (tag %q) that had locked %s", orErased, a.showTime(t.At), t.Tag, strings.Join(aborted, ", "))
	}
	return nil
}
