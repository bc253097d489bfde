package metrics

import (
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func (out sink) checks(list *pb.CheckList) {
	for _, c := range list.GetChecks() {
		name, p := c.Check.Name, c.Progress
		byTag, unnamed, impaired := map[string]uint64{}, p.GetTotal().GetBreaks(), c.Withheld() || p.GetSuspended() || p.GetSkippedUntil() != 0
		for _, w := range p.GetWriters() {
			byTag[w.Tally.Tag] += w.Tally.Breaks
			unnamed, impaired = unnamed-w.Tally.Breaks, impaired || w.FreezeError != ""
		}
		byTag[""] += unnamed
		for _, tag := range slices.Sorted(maps.Keys(byTag)) {
			out.add("cluster_check_breaks", "Breaks of a check since it was last cleared. The empty tag also has those of writers that did not fit in its list.",
				float64(byTag[tag]), "check", "tag", name, tag)
		}
		out.add("cluster_check_lag_seconds", "How far the changes that a check has judged trail the clock.", seconds(max(list.At-max(p.GetChecked(), c.Check.Added), 0)), "check", name)
		out.add("cluster_check_impaired", "1 if a check is suspended, has skipped changes, or cannot freeze as it was asked to.", oneIf(impaired), "check", name)
	}
}
