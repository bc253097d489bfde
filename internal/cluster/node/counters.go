package node

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/counters"
)

// enforceCounters follows a change of the settings. If that has added counters or moved them ahead, it returns once no leader can go by the earlier rules.
func enforceCounters(ctx context.Context, m *member, change *pb.Configure) error {
	if len(change.GetCounters()) == 0 && change.GetAdvanced() == nil {
		return nil
	}
	ctx, cancel := m.rt.WithTimeout(ctx, m.rt.Remaining(ctx)*3/4) // so that the caller hears why
	defer cancel()
	stored, err := m.records.AlwaysLeave(ctx)
	if err == nil && !stored.LogsCounters() { // ranges go by their nodes' copies
		return putInForce(ctx, m, &pb.Control_Publish{KeepsRights: true, Everywhere: true})
	} else if err == nil {
		prefixes := slices.Clone(change.Counters)
		for _, lost := range stored.LostDraws {
			prefixes = append(prefixes, lost.Prefix)
		}
		err = counters.Enforce(ctx, m.router, stored.CounterRules(), prefixes, m.policy().GetAbandoned())
	}
	if err != nil {
		return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the change is recorded, but may not be in force in every range yet: %v", err)
	}
	return nil
}
