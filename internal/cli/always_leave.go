package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
)

// onlyWithoutCounters opens a question about keys that nobody has said to be no counters.
const onlyWithoutCounters = "Say yes only if none of these keys is a counter, which would issue its numbers twice: name those with --leave. "

// alwaysLeaveFlags change the prefixes that every rewind leaves.
type alwaysLeaveFlags struct{ leave, stop []string }

func (f *alwaysLeaveFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.leave, "always-leave", nil, "have every rewind and restore leave the keys that start with `P`; name all counters so, and no repair asks about others (repeatable)")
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
	if policy.CountersNamed {
		a.notef("Repairs now take every other key for no counter, so the list must have all of them.")
	}
	return policy, err
}

// noteIfCountersUnnamed tells of a list that was made before cluster version 5, or with the command of release 0.4.0.
func (a *app) noteIfCountersUnnamed(policy client.Policy) {
	if len(policy.AlwaysLeave) > 0 && !policy.CountersNamed {
		a.notef("Repairs still ask which other keys are counters. If the list has them all, give --always-leave again once the cluster is at version 5.")
	}
}

func alwaysLeft(policy client.Policy) []string { return result.Each(policy.AlwaysLeave, text.Value) }
