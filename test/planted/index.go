package main

func init() {
	const indexFile = "storage/mvcc/index.go"
	faults = append(faults, []fault{
		{name: "the index forgets that a crash lost its tail", edits: []edit{
			{indexFile, "x.resumed = max(x.whole, lastWrite)", "x.resumed = x.whole\nif record == nil { x.resumed = max(x.whole, lastWrite) }"},
		}},
		{name: "the index of a new half or a snapshot has no gap", edits: []edit{
			{indexFile, "x.resumed = max(x.whole, lastWrite)", "x.resumed = x.whole\nif record != nil { x.resumed = max(x.whole, lastWrite) }"},
		}},
		{name: "the index is taken to come with a snapshot", takesPeers: true, edits: []edit{
			{"storage/mvcc.addRecord", "if name == IndexRecord {", "if false {"},
			{"kv/replica.Restore", "\tif r.state, err = decodeState(records); err == nil {\n\t\tvar index changes\n\t\tindex, err = r.openIndex(nil)",
				"records, record := cutIndexRecord(records)\nif r.state, err = decodeState(records); err == nil {\nvar index changes\nindex, err = r.openIndex(record)"},
		}},
		{name: "the index leaves out a rewind's versions", takesPeers: true, edits: []edit{
			{"kv/replica.commitFence", "r.Changes.indexRewind(marker)", ""},
		}},
		{name: "the index is rebuilt while a lock can still commit in its gap", takesPeers: true, edits: []edit{
			{"kv/replica.mayRebuild", " && end <= cl.finalTime()", " && end > 0"},
		}},
		{name: "the index keeps the chunks of an abandoned rebuild", edits: []edit{
			{indexFile, "if !p.begun {", "if false {"},
		}},
		{name: "the index counts the other half of a split", edits: []edit{
			{"storage/mvcc.Tally", " && len(around) > 0 && keys.Contains(around[0], s.lastKey)", " && len(around) >= 0"},
		}},
	}...)
}
