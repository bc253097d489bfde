package view

import (
	"slices"

	"github.com/ebbkv/ebb/client"
)

// SaysNoCounters reports whether a plan answers for its own counters, as --no-counters does.
func SaysNoCounters(plan client.RewindPlan) bool {
	return len(plan.NotCounters) > 0 && Covers(slices.Concat(plan.NotCounters, plan.Leave), plan.Spans)
}
