package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
)

// listFlags change the settings that are lists: the keys that every repair leaves, and those that splits keep together.
type listFlags struct {
	counters               counterFlags
	leave, stopLeaving     []string
	together, stopTogether []string
}

func (f *listFlags) add(cmd *cobra.Command) {
	f.counters.declare(cmd)
	cmd.Flags().StringArrayVar(&f.counters.stop, "stop-counting", nil, "the keys that start with `P` are counters no longer (repeatable)")
	cmd.Flags().StringArrayVar(&f.leave, "always-leave", nil, "have every repair leave the keys that start with `P`, such as an outbox (repeatable)")
	cmd.Flags().StringArrayVar(&f.stopLeaving, "stop-leaving", nil, "take the prefix `P` off that list (repeatable)")
	cmd.Flags().StringArrayVar(&f.together, "together", nil, "split ranges between the groups of keys that `PATTERN` names, such as 'tenant/*/' (repeatable)")
	cmd.Flags().StringArrayVar(&f.stopTogether, "stop-together", nil, "take `PATTERN` off that list (repeatable)")
}

type listChange func(ctx context.Context, add, remove [][]byte) (client.Policy, error)

func (a adminCommands) changeList(ctx context.Context, change listChange, added, removed []string) (client.Policy, error) {
	add, badAdd := a.bytesOfAll(added)
	remove, badRemove := a.bytesOfAll(removed)
	if err := cmp.Or(badAdd, badRemove); err != nil {
		return client.Policy{}, err
	}
	policy, err := change(ctx, add, remove)
	if err == nil {
		a.done()
	}
	return policy, err
}

func alwaysLeft(policy client.Policy) []string { return result.Each(policy.AlwaysLeave, text.Value) }

func keptTogether(policy client.Policy) []string { return result.Each(policy.Together, text.Value) }
