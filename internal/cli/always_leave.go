package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
)

// alwaysLeaveFlags change the prefixes that every filtered rewind leaves.
type alwaysLeaveFlags struct{ leave, stop []string }

func (f *alwaysLeaveFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.leave, "always-leave", nil, "have every filtered rewind also leave the keys that start with `P`, such as counters (repeatable)")
	cmd.Flags().StringArrayVar(&f.stop, "stop-leaving", nil, "take the prefix `P` off that list (repeatable)")
}

func (f *alwaysLeaveFlags) given() bool { return len(f.leave)+len(f.stop) > 0 }

func (a *app) changeAlwaysLeave(ctx context.Context, f alwaysLeaveFlags) (client.Policy, error) {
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
