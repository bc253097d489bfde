package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
)

func init() {
	register(groupCluster, retentionCommand)
	register(groupCluster, settingsCommand)
}

// settingsFlags are the cluster's settings. Those not given are zero.
type settingsFlags struct {
	retention, repairAfter durationFlag
	rangeSize, copyRate    sizeFlag
	singleNode             bool
}

func (f *settingsFlags) add(cmd *cobra.Command) {
	cmd.Flags().Var(&f.retention, "retention", "how long history stays readable, such as 24h")
	cmd.Flags().Var(&f.rangeSize, "range-size", "the size at which a range splits, such as 512MiB")
	cmd.Flags().Var(&f.repairAfter, "repair-after", "how long a node may be silent before its replicas are rebuilt elsewhere, such as 5m")
	cmd.Flags().Var(&f.copyRate, "copy-rate", "how much each node may send a second in copies of replicas, such as 80MiB")
}

func (f *settingsFlags) addSingleNode(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.singleNode, "single-node", false, "mark a cluster of one for good: it restarts without ebb nodes trust, and no node can ever join it")
}

func (f *settingsFlags) settings() client.Settings {
	return client.Settings{
		Retention: time.Duration(f.retention), RangeBytes: uint64(f.rangeSize), RepairAfter: time.Duration(f.repairAfter),
		CopyRate: uint64(f.copyRate), SingleNode: f.singleNode,
	}
}

func retentionCommand(a *app) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "retention [DURATION]",
		Short: "Show or change how long history stays readable",
		Long: `Show or change how long history stays readable. A shorter window lets older history be collected
for good, so it asks first, or needs --yes. A longer one fills as time passes.`,
		Example: `  ebb retention
  ebb retention 3d`,
		Args: arguments(0, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			var f settingsFlags
			if len(args) == 1 {
				if err := f.retention.Set(args[0]); err != nil {
					return usagef("retention: %w", err)
				}
			}
			return a.admin().configure(ctx, f.settings(), leavingFlags{}, yes, false)
		}),
	}
	addShorten(cmd, &yes)
	return cmd
}

func addShorten(cmd *cobra.Command, yes *bool) {
	cmd.Flags().BoolVarP(yes, "yes", "y", false, "do not ask before shortening the retention")
}

func settingsCommand(a *app) *cobra.Command {
	var f settingsFlags
	var leave leavingFlags
	var yes bool
	cmd := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the cluster's settings",
		Example: `  ebb settings
  ebb settings --repair-after 30m
  ebb settings --counters counter/ --always-leave outbox/`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			return a.admin().configure(ctx, f.settings(), leave, yes, true)
		}),
	}
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask before a change that cannot be undone")
	f.add(cmd)
	f.addSingleNode(cmd)
	leave.add(cmd)
	return cmd
}

// changeSettings applies changes, and gives up no history that the person has not agreed to, even if another changes the retention meanwhile.
func (a adminCommands) changeSettings(ctx context.Context, changes client.Settings, present time.Duration, yes bool) (client.Policy, error) {
	agreed := max(changes.Retention, present)
	switch {
	case yes || changes.Retention == 0:
		agreed = 0
	case changes.Retention >= present:
	case !isTerminal(a.stdin):
		return client.Policy{}, usagef("the retention is %s, so this would discard history for good, and there is no terminal to ask on: add --yes to go ahead", when.Duration(present))
	default:
		if err := a.confirm(ctx, fmt.Sprintf("Retention is %s. Discard history older than %s for good?", when.Duration(present), when.Duration(changes.Retention))); err != nil {
			return client.Policy{}, err
		}
	}
	if changes.SingleNode && !yes {
		if err := a.confirmSingleNode(ctx); err != nil {
			return client.Policy{}, err
		}
	}
	policy, err := a.client.ConfigureIf(ctx, changes, agreed)
	if err == nil {
		a.done()
	}
	return policy, err
}

func (a adminCommands) confirmSingleNode(ctx context.Context) error {
	if !isTerminal(a.stdin) {
		return usagef("no node could ever join the cluster after this, and there is no terminal to ask on: add --yes to go ahead")
	}
	return a.confirm(ctx, "This cannot be undone: no node can then ever join the cluster. Mark it as a single node?")
}

func (a adminCommands) configure(ctx context.Context, changes client.Settings, leave leavingFlags, yes, showAll bool) error {
	policy, err := a.client.Policy(ctx)
	if err == nil && changes != (client.Settings{}) {
		policy, err = a.changeSettings(ctx, changes, policy.Retention, yes)
	}
	if err == nil && leave.counters.given() { // first, so that keys which move from one list to the other are never on neither
		policy, err = a.declareCounters(ctx, leave.counters)
	}
	if err == nil && len(leave.leave)+len(leave.stop) > 0 {
		policy, err = a.changeAlwaysLeave(ctx, leave)
	}
	if err != nil {
		return err
	}
	a.noteIfStale(policy)
	cluster, err := a.client.ClusterID(ctx)
	if err != nil {
		return err
	}
	now, err := a.client.NodeClock(ctx) // a node that is cut off still shows what it last heard
	if err != nil {
		return err
	}
	a.setClock(now)
	earliest := policy.Earliest(now)
	if a.json {
		return a.printJSON(addSettings(object{"earliest": earliest, "cluster": fmt.Sprintf("%016x", cluster), "always_leave": alwaysLeft(policy),
			"counters": counterPrefixes(policy), "counters_declared": policy.CountersAnswered()}, policy.Settings))
	}
	t := a.table()
	t.row("Retention", when.Duration(policy.Retention))
	t.row("Readable from", a.describe(earliest))
	if showAll {
		t.row("Range size", text.Bytes(policy.RangeBytes))
		t.row("Repair after", when.Duration(policy.RepairAfter))
		t.row("Copy rate", text.Bytes(policy.CopyRate)+" a second")
		t.row("Counters", describeCounters(policy))
		if left := alwaysLeft(policy); len(left) > 0 {
			t.row("Always leave", strings.Join(left, ", "))
		}
		if policy.SingleNode {
			t.row("Single node", "for good: no node can join")
		}
		t.row("Cluster", fmt.Sprintf("%016x", cluster))
	}
	t.flush()
	return nil
}

func (a adminCommands) noteIfStale(p client.Policy) {
	if p.Stale {
		a.notef("The node that answered cannot reach the meta range, so this is what it last heard, and may be out of date.")
	}
}

func addSettings(o object, s client.Settings) object {
	o["retention"], o["retention_s"] = when.Duration(s.Retention), s.Retention.Seconds()
	o["range_bytes"], o["repair_after_s"], o["copy_rate"] = s.RangeBytes, s.RepairAfter.Seconds(), s.CopyRate
	if s.SingleNode {
		o["single_node"] = true
	}
	return o
}
