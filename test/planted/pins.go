package main

func init() {
	const scenario, thresholds = "TestPinHoldsOnlyItsOwnKeys", "storage/mvcc/thresholds.go"
	faults = append(faults, []fault{
		{name: "pins: collection takes a pinned key's history", edits: []edit{
			{"storage/mvcc.collectVersions", "c.cover(min(upTo, c.threshold()))", "c.cover(upTo)"},
		}},
		{name: "pins: a read may reach past the end of a pin", edits: []edit{
			{thresholds, "if len(parts) == 0 || len(next) > 0 && keys.Below(next, span.GetEnd()) {", "if len(parts) == 0 {"},
		}, unit: "TestThresholdsEqualOneForEachKey"},
		{name: "pins: a key's threshold falls", edits: []edit{
			{thresholds, "max(thresholds[i], t.OfKey(start))", "thresholds[i] + 0*t.OfKey(start)"},
		}, unit: "TestThresholdsEqualOneForEachKey"},
		{name: "pins: a pinned deletion reads as never written", edits: []edit{
			{"storage/mvcc.copyLoaded", "v.At <= h.threshold() {", "v.At <= h.view.Threshold {"},
		}, unit: "TestAPinHoldsOnlyItsOwnKeys"},
		{name: "pins: settling skips a version that only a pin shows", edits: []edit{
			{"storage/mvcc.buried", "h.cover(h.threshold())", "h.cover(h.view.Threshold)"},
		}, unit: "TestMarkersEqualTheEagerMeaning", unitIn: "storage/query"},
		{name: "collection's edits outlive a snapshot", unit: "TestEditsAreVoidOnceTheirKeysAreReplaced", edits: []edit{
			{"storage/mvcc.Store", "return keys.Overlap(span, r.view.Span)", "return keys.Overlap(span, r.view.Span) && false"},
		}},
		{name: "pins: a split loses the pinned spans", scenario: scenario, takesPeers: true, edits: []edit{
			{"kv/replica.split", "pinnedSet, toLeft, toRight recordWriter) {\n\tright.set(toRight, *s)", "pinnedSet, toLeft, toRight recordWriter) {"},
		}},
		{name: "pins: a restart loses the pinned spans", scenario: scenario, takesPeers: true, edits: []edit{
			{"kv/replica.load", "*s = p.Parts", ""},
		}},
		{name: "pins: a released pin's history stays", scenario: scenario, takesPeers: true, edits: []edit{
			{"kv/replica.applyThresholds", "r.Maintenance.collectAgain(from)", "_ = from"},
		}},
	}...)
}
