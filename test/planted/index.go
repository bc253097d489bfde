package main

func init() {
	const indexFile = "storage/mvcc/change_index.go"
	faults = append(faults, []fault{
		{name: "the index forgets that a crash lost its tail", edits: []edit{
			{indexFile, "x.resumed = max(x.whole, lastWrite)", "x.resumed = x.whole\nif record == nil { x.resumed = max(x.whole, lastWrite) }"},
		}},
		{name: "an index without a record has no gap", edits: []edit{
			{indexFile, "x.resumed = max(x.whole, lastWrite)", "x.resumed = x.whole\nif record != nil { x.resumed = max(x.whole, lastWrite) }"},
		}},
		{name: "a snapshot's index passes over an unsettled marker", takesPeers: true, edits: []edit{
			{"kv/replica.ChangeIndexPlanner", "upTo = min(upTo, m.At-1)", "_ = m"},
		}},
		{name: "a snapshot's index keeps the chunks of the replica that it replaces", takesPeers: true, edits: []edit{
			{"storage/mvcc.StoreChangeIndex", "b.DropChangeIndex(in.rangeID)", ""},
		}},
		{name: "two workers settle the same keys", takesPeers: true, edits: []edit{
			{"kv/store/maintenance.go", "return o.span != nil && keys.Overlap(o.span, r.Range().Span)", "return false"},
		}},
		{name: "a chart leaves out an unsettled rewind", edits: []edit{
			{"storage/mvcc.TallyUnlisted", "if x.covers(after, upTo) {", "if true {"},
		}},
		{name: "the index leaves out a rewind's versions", takesPeers: true, edits: []edit{
			{"kv/replica.commitFence", "r.Changes.indexRewind(marker)", ""},
		}},
		{name: "the index is rebuilt while a lock can still commit in its gap", takesPeers: true, edits: []edit{
			{"kv/replica.mayRebuild", " && end <= cl.r.finalTime()", " && end > 0"},
		}},
		{name: "the index keeps the chunks of an abandoned rebuild", edits: []edit{
			{indexFile, "if !p.begun {", "if false {"},
		}},
		{name: "the index counts the other half of a split", edits: []edit{
			{"storage/mvcc.Tally", " && len(around) > 0 && keys.Contains(around[0], s.lastKey)", " && len(around) >= 0"},
		}},
	}...)
}
