package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupCluster, statusCommand) }

// Whatever the size of the cluster, status fits on a screen or two.
const (
	shownProblems = 5 // of each kind
	shownNodes    = 12
)

func statusCommand(a *app) *cobra.Command {
	var check bool
	var zone string
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what is wrong with the cluster, then its size and its window",
		Example: `  ebb status
  ebb status --check --json || page-someone
  ebb status --check --zone a`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			status, err := a.client.ZoneStatus(ctx, zone)
			if err != nil {
				return err
			}
			harmful := slices.DeleteFunc(slices.Clone(status.Problems), client.Problem.Harmless)
			if err = a.admin().printStatus(status, a.feedsFor(ctx, status), a.backupsFor(ctx, status), view.BrokenChecks(ctx, a.client, status)); err == nil && check && len(harmful) > 0 {
				err = errors.New(text.Count(len(harmful), "problem"))
			}
			return err
		}),
	}
	cmd.Flags().BoolVar(&check, "check", false, "exit with 1 unless it is safe to stop or restore a node")
	cmd.Flags().StringVar(&zone, "zone", "", "list, and check for, what stands in the way of stopping every node in the zone of this `name`")
	return cmd
}

func statusJSON(s client.Status, feeds []client.NamedFeed, backups []client.BackupJob, broken []client.Check) object {
	problems, nodes := []object{}, []object{}
	for _, p := range s.Problems {
		problems = append(problems, object{"kind": p.Kind, "message": p.Message, "range": p.Range, "node": p.Node})
	}
	for _, n := range s.Nodes {
		nodes = append(nodes, nodeJSON(n))
	}
	return addSettings(object{
		"healthy": len(problems) == 0, "problems": problems, "nodes": nodes, "now": s.Now, "earliest": s.Earliest, "pins": len(s.Policy.Pins),
		"ranges": s.Ranges, "unavailable": s.Unavailable, "under_replicated": s.UnderReplicated, "cluster_version": s.ClusterVersion,
		"feeds": result.Each(feeds, result.FeedOf), "backups": result.Each(backups, result.BackupJobOf),
		"to_copy_bytes": s.ToCopy, "copy_time_left_s": s.CopyTimeLeft.Seconds(),
		"timekeepers": timekeepersJSON(s.Timekeepers), "broken_checks": result.Each(broken, result.CheckOf),
	}, s.Policy.Settings)
}

func (a adminCommands) printStatus(s client.Status, feeds []client.NamedFeed, backups []client.BackupJob, broken []client.Check) error {
	if a.json {
		return a.printJSON(statusJSON(s, feeds, backups, broken))
	}
	a.setClock(s.Now)
	if len(broken) > 0 {
		printBrokenChecks(a.app, broken)
	}
	if len(s.Problems) > 0 || len(broken) == 0 {
		a.printProblems(s.Problems)
	}
	s.Nodes = slices.DeleteFunc(s.Nodes, func(n client.NodeStatus) bool { return view.Gone(n.Node) })
	all := view.TotalOf(s.Nodes)
	t := a.table()
	t.row("Nodes", fmt.Sprintf("%s of %s up", text.Number(all.Live), text.Number(len(s.Nodes))))
	t.row("Ranges", fmt.Sprintf("%s (%s unavailable, %s under-replicated)", text.Number(s.Ranges), text.Number(s.Unavailable), text.Number(s.UnderReplicated)))
	if s.CopyTimeLeft > 0 {
		t.row("Rebuilding", fmt.Sprintf("%s to copy, about %s left", text.Bytes(s.ToCopy), when.Duration(s.CopyTimeLeft)))
	} else if s.ToCopy > 0 {
		t.row("Rebuilding", text.Bytes(s.ToCopy)+" to copy")
	}
	t.row("Load", fmt.Sprintf("%s ops/s, %s on disk", text.Number(all.Load), text.Bytes(all.Disk)))
	history := "retention " + when.Duration(s.Policy.Retention)
	if s.Earliest != 0 {
		history += ", readable from " + a.describe(s.Earliest)
	}
	t.row("History", history)
	if pins := s.Policy.Pins; len(pins) > 0 {
		oldest := slices.MinFunc(pins, func(x, y client.Pin) int { return cmp.Compare(x.At, y.At) })
		t.row("Pins", fmt.Sprintf("%s; the oldest, %s, holds %s", text.Number(len(pins)), text.Value(oldest.Name), a.describe(s.Policy.HeldFrom(oldest))))
	}
	if len(feeds) > 0 {
		t.row("Feeds", feedsSummary(feeds))
	}
	t.row("Timekeepers", describeTimekeepers(s.Timekeepers))
	for _, job := range backups {
		t.row("Backup", fmt.Sprintf("%s: %s; %s", job.URL, backupAge(job), backupState(job)))
	}
	t.row("Version", fmt.Sprintf("cluster version %d", s.ClusterVersion))
	t.row("Closed lag", view.Lag(all.Laggard))
	if all.Markers > 0 {
		t.row("Settling", text.Count(all.Markers, "rewind marker"))
	}
	t.flush()
	a.printf("")
	if len(s.Nodes) <= shownNodes {
		return a.printNodes(s.Nodes)
	}
	a.printZones(s.Nodes)
	return nil
}

// printBrokenChecks is apart from the problems, since wrong data does not make it unsafe to stop a node.
func printBrokenChecks(a *app, broken []client.Check) {
	a.printf("BROKEN CHECKS")
	t := a.table()
	for _, c := range broken {
		t.row("  "+text.Value(c.Name), view.Broken(c, a.showSecond)+":", a.commandOn(c.Name, "check", "show"))
	}
	t.flush()
	a.printf("")
}

// printProblems keeps the order given, which is worst first.
func (a adminCommands) printProblems(problems []client.Problem) {
	if len(problems) == 0 {
		a.printf("Healthy.\n")
		return
	}
	total, seen := map[string]int{}, map[string]int{}
	for _, p := range problems {
		total[p.Kind]++
	}
	a.printf("PROBLEMS")
	t := a.table()
	for _, p := range problems {
		label := "  " + strings.ReplaceAll(p.Kind, "_", " ")
		// One more is printed as it is, since it may be the node's own count of the rest.
		if seen[p.Kind]++; seen[p.Kind] <= shownProblems || total[p.Kind] == shownProblems+1 {
			t.row(label, p.Message)
		} else if seen[p.Kind] == shownProblems+1 {
			t.row(label, fmt.Sprintf("and %s more, which --json lists", text.Number(total[p.Kind]-shownProblems)))
		}
	}
	t.flush()
	a.printf("")
}

func (a adminCommands) printZones(nodes []client.NodeStatus) {
	zones := map[string][]client.NodeStatus{}
	for _, n := range nodes {
		zones[n.Zone] = append(zones[n.Zone], n)
	}
	spread := func(counts []int) string { return fmt.Sprintf("%d-%d", slices.Min(counts), slices.Max(counts)) }
	t := a.table("ZONE", "NODES UP", "REPLICAS A NODE", "LEADERS A NODE", "DISK", "LEAST FREE", "OPS/S")
	for _, name := range slices.Sorted(maps.Keys(zones))[:min(len(zones), shownNodes)] {
		z := view.TotalOf(zones[name])
		row := []any{cmp.Or(name, "-"), fmt.Sprintf("%d of %d", z.Live, len(zones[name])), "-", "-", "-", "-", "-"}
		if z.Live > 0 {
			row = append(row[:2], spread(z.Replicas), spread(z.Leaders), text.Bytes(z.Disk), text.Bytes(slices.Min(z.Free)), text.Number(z.Load))
		}
		t.row(row...)
	}
	t.flush()
	a.printf("`ebb nodes` lists all %s in %s.", text.Count(len(nodes), "node"), text.Count(len(zones), "zone"))
}
