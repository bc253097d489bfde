package cli

import (
	"context"
	"fmt"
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
	rangeSize              sizeFlag
}

func (f *settingsFlags) add(cmd *cobra.Command) {
	cmd.Flags().Var(&f.retention, "retention", "how long history stays readable, such as 24h")
	cmd.Flags().Var(&f.rangeSize, "range-size", "the size at which a range splits, such as 512MiB")
	cmd.Flags().Var(&f.repairAfter, "repair-after", "how long a node may be silent before its replicas are rebuilt elsewhere, such as 5m")
}

func (f *settingsFlags) settings() client.Settings {
	return client.Settings{Retention: time.Duration(f.retention), RangeBytes: uint64(f.rangeSize), RepairAfter: time.Duration(f.repairAfter)}
}

func retentionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "retention [DURATION]",
		Short: "Show or change how long history stays readable",
		Long: `Show or change how long history stays readable. A shorter window lets older history be collected
for good, so on a terminal it asks first. A longer one fills as time passes.`,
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
			return a.configure(ctx, f.settings(), false)
		}),
	}
}

func settingsCommand(a *app) *cobra.Command {
	var f settingsFlags
	cmd := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the cluster's settings",
		Example: `  ebb settings
  ebb settings --repair-after 30m`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.configure(ctx, f.settings(), true) }),
	}
	f.add(cmd)
	return cmd
}

func (a *app) configure(ctx context.Context, changes client.Settings, showAll bool) error {
	policy, err := a.client.Policy(ctx)
	if err == nil && changes.Retention != 0 && changes.Retention < policy.Retention && isTerminal(a.stdin) {
		err = a.confirm(ctx, fmt.Sprintf("Retention is %s. Discard history older than %s for good?", when.Duration(policy.Retention), when.Duration(changes.Retention)))
	}
	if err == nil && changes != (client.Settings{}) {
		if policy, err = a.client.Configure(ctx, changes); err == nil {
			a.done()
		}
	}
	if err != nil {
		return err
	}
	now, err := a.syncClock(ctx)
	if err != nil {
		return err
	}
	earliest := policy.Earliest(now)
	if a.json {
		return a.printJSON(addSettings(object{"earliest": earliest}, policy.Settings))
	}
	t := a.table()
	t.row("Retention", when.Duration(policy.Retention))
	t.row("Readable from", a.describe(earliest))
	if showAll {
		t.row("Range size", text.Bytes(policy.RangeBytes))
		t.row("Repair after", when.Duration(policy.RepairAfter))
	}
	t.flush()
	return nil
}

func addSettings(o object, s client.Settings) object {
	o["retention"], o["retention_s"] = when.Duration(s.Retention), s.Retention.Seconds()
	o["range_bytes"], o["repair_after_s"] = s.RangeBytes, s.RepairAfter.Seconds()
	return o
}
