package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
)

// leavingFlags change the keys that every repair leaves.
type leavingFlags struct {
	counters    counterFlags
	leave, stop []string
}

func (f *leavingFlags) add(cmd *cobra.Command) {
	f.counters.declare(cmd)
	cmd.Flags().StringArrayVar(&f.counters.stop, "stop-counting", nil, "the keys that start with `P` are counters no longer (repeatable)")
	cmd.Flags().StringArrayVar(&f.leave, "always-leave", nil, "have every repair leave the keys that start with `P`, such as an outbox (repeatable)")
	cmd.Flags().StringArrayVar(&f.stop, "stop-leaving", nil, "take the prefix `P` off that list (repeatable)")
}

func (a adminCommands) changeAlwaysLeave(ctx context.Context, f leavingFlags) (client.Policy, error) {
	add, badAdd := a.bytesOfAll(f.leave)
	remove, badRemove := a.bytesOfAll(f.stop)
	if err := cmp.Or(badAdd, badRemove); err != nil {
		return client.Policy{}, err
	}
	policy, err := a.client.AlwaysLeave(ctx, add, remove)
	if err == nil {
		a.done()
	}
	return policy, err
}

func alwaysLeft(policy client.Policy) []string { return result.Each(policy.AlwaysLeave, text.Value) }
