package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() { register(groupRecover, countersCommand) }

func countersCommand(a *app) *cobra.Command {
	var ahead countFlag
	cmd := &cobra.Command{
		Use:   "counters [--advance N]",
		Short: "List the counters, or move them all ahead",
		Long: `List the keys that ebb settings --counters has declared, with their numbers.

A whole restore or a recovery may lose the latest draws, while their numbers are already on invoices elsewhere. Those
prefixes then refuse draws until an administrator runs this with --advance, or runs ebb ranges confirm counters.

--advance adds N to every counter, so choose more than any can have issued in the time that was lost. A deleted one is
advanced too, and comes back. One that was first drawn in that time is gone, so after an administrator's advance
all new counters go on from N as well. If the command is interrupted, run it again.`,
		Example: `  ebb counters
  ebb counters --advance 100000`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			policy, err := a.client.Policy(ctx)
			switch {
			case err != nil:
				return err
			case len(policy.Counters) == 0:
				return exitf(exitNotFound, "no key that you have a right over is declared a counter; to declare some: %s", a.command("settings", "--counters", "PREFIX"))
			case ahead == 0:
				_, err := list(a, a.client.Scan(ctx, policy.CounterSpans(), client.ScanOptions{At: client.AsOfNow}).All(), bulk.RowSize, a.appendRow)
				if err == nil && policy.OtherCounters {
					a.notef("The cluster has other counters, which you have no right over.")
				}
				return err
			}
			return a.advanceCounters(ctx, int64(ahead))
		}),
	}
	cmd.Flags().Var(&ahead, "advance", "add `N` to every counter")
	return cmd
}

func (a *app) advanceCounters(ctx context.Context, by int64) error {
	progress := a.busy("Moving the counters ahead")
	n, err := a.client.AdvanceCounters(ctx, by)
	if progress.stop(); err != nil && n > 0 && !errors.Is(err, client.ErrInvalid) {
		return unfinished("%s moved ahead, and then: %v. Run it again, which only skips more numbers", text.Count(n, "counter"), err)
	} else if err != nil {
		return err
	}
	if a.done(); a.json {
		return a.printJSON(object{"advanced": n, "by": by})
	}
	a.printf("Moved %s ahead by %s.", text.Count(n, "counter"), text.Number(by))
	if policy, err := a.client.Policy(ctx); err == nil && len(policy.LostDraws) > 0 {
		a.notef("A counter that was first drawn in the lost time is gone, so new ones skip those numbers too: %s. Such a one takes a put, or a draw that reads it, "+
			"only after `ebb add KEY 0`. Once you have added any that were lost, let new ones start at 0: %s", describeLostDraws(policy), a.command("ranges", "confirm", "counters"))
	} else if err == nil {
		a.notef("A counter that was first drawn in the lost time is gone, and would start at 0 again. Add to each, or have an administrator run this once every node runs this release.")
	}
	return nil
}

func describeLostDraws(policy client.Policy) string {
	return strings.Join(result.Each(policy.LostDraws, func(lost client.LostDraws) string {
		if lost.Held {
			return text.Value(lost.Prefix) + " refuses draws"
		}
		return text.Value(lost.Prefix) + " starts above " + text.Number(lost.Floor)
	}), ", ")
}

// offerToAdvance follows a whole restore or a recovery, which may have lost the latest writes to some spans.
// Declared counters are then held, unless a node of release 0.6.0 ran it.
func (a *app) offerToAdvance(ctx context.Context, lost []client.Span) {
	const lead = "Numbers that were drawn in the time that is lost would be issued again."
	policy, err := a.client.Policy(ctx)
	switch counters := policy.CounterSpans(); {
	case slices.ContainsFunc(policy.LostDraws, func(lost client.LostDraws) bool { return lost.Held }):
		a.notef("%s So %s until you move the counters ahead by more than any can have issued, or say that no lost number is in use:\n  %s\n  %s",
			lead, describeLostDraws(policy), a.command("counters", "--advance", "N"), a.command("ranges", "confirm", "counters"))
	case len(lost) == 0:
	case err != nil || meet(counters, lost):
		a.notef("%s Before the applications write, move the counters ahead by more than any can have issued: %s", lead, a.command("counters", "--advance", "N"))
	case len(counters) == 0 && !policy.NoCounters:
		a.notef("%s If the cluster has counters, declare them and move them ahead before the applications write:\n  %s\n  %s",
			lead, a.command("settings", "--counters", "PREFIX"), a.command("counters", "--advance", "N"))
	}
}

func meet(a, b []client.Span) bool {
	for _, s := range a {
		for _, other := range b {
			if s.Contains(other.Start) || other.Contains(s.Start) {
				return true
			}
		}
	}
	return false
}

// counterFlags declare a cluster's counters.
type counterFlags struct {
	add, stop []string
	none      bool
}

func (f *counterFlags) declare(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.add, "counters", nil, "the keys that start with `P` are counters: whole numbers that only rise, and that every repair leaves (repeatable)")
	cmd.Flags().BoolVar(&f.none, "no-counters", false, "the cluster has no counters, so no repair need ask")
	cmd.MarkFlagsMutuallyExclusive("counters", "no-counters")
}

func (f *counterFlags) given() bool { return len(f.add)+len(f.stop) > 0 || f.none }

func (a *app) counterChange(f counterFlags) (client.CounterChange, error) {
	add, badAdd := a.bytesOfAll(f.add)
	remove, badRemove := a.bytesOfAll(f.stop)
	return client.CounterChange{Add: add, Remove: remove, None: f.none}, cmp.Or(badAdd, badRemove)
}

func (a *app) declareCounters(ctx context.Context, f counterFlags) (client.Policy, error) {
	change, err := a.counterChange(f)
	if err != nil {
		return client.Policy{}, err
	}
	policy, err := a.client.DeclareCounters(ctx, change)
	if err == nil {
		a.done()
	}
	return policy, err
}

func counterPrefixes(policy client.Policy) []string { return result.Each(policy.Counters, text.Value) }

func describeCounters(policy client.Policy) string {
	switch {
	case len(policy.LostDraws) > 0:
		return strings.Join(counterPrefixes(policy), ", ") + "; since a recovery or a restore, " + describeLostDraws(policy)
	case len(policy.Counters) > 0:
		return strings.Join(counterPrefixes(policy), ", ")
	case policy.NoCounters:
		return "none"
	case policy.CountersNamed:
		return "among the keys that are always left, where any write can lower them; declare them with --counters"
	}
	return "not declared, so every repair asks; use --counters or --no-counters"
}

func (a *app) addForceFlag(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&a.force, "force", false, "write even if that lowers or deletes a counter; it needs the admin right")
}

func addNoCounters(cmd *cobra.Command, said *bool) {
	cmd.Flags().BoolVar(said, "no-counters", false, "for a cluster that has not declared its counters: no key is one, other than those that are left")
}

// printLowered prints the commands that raise the numbers for which a rewind is refused. An add is safe beside live draws.
func (a *app) printLowered(p *client.Preview) {
	if !p.NumbersLowered || p.Plan.Undo != 0 {
		return
	} else if len(p.LoweredNumbers) == 0 {
		a.printf("You may not read those numbers. An administrator's preview of this rewind names them.")
		return
	}
	a.printf("First raise each number again:")
	for _, s := range p.LoweredNumbers[:min(len(p.LoweredNumbers), shownSamples)] {
		args := []string{"add", text.Value(s.Key), strconv.FormatInt(s.Was-s.Now, 10)}
		if needsQuoted(args[1]) {
			args = append(args, "--quoted")
		}
		a.printf("  %s", a.command(args...))
	}
	if len(p.LoweredNumbers) > shownSamples {
		a.printf("  The preview's JSON lists more, as lowered_numbers.")
	}
}
