package main

func init() {
	faults = append(faults, []fault{
		{name: "unseen: a read misses its keys' writes in the batch", edits: []edit{
			{"kv/replica.readerOf", " || r.unseen.has(wanted)", ""},
		}},
		{name: "unseen: a read misses the writes in the batch that is being committed", unit: "TestWritesStayUnseenUntilTheirOwnBatchIsCommitted", takesPeers: true, edits: []edit{
			{"kv/replica/unseen.go", "u[0], *w = *w, unseenWrites{batch: batch, keys: u[0].keys[:0]}", "*w = unseenWrites{batch: batch}"},
		}},
		{name: "unseen: a follower's read misses the batch", takesPeers: true, edits: []edit{
			{"kv/replica/unseen.go", "w := &u[1]", "$0\nif !listed {\nreturn\n}"},
		}},
		{name: "unseen: a group looks up its keys without the batch", unit: "TestGroupLooksUpWhatTheBatchHas", takesPeers: true, edits: []edit{
			{"kv/replica.lookUpMissing", "return found", "return found && false"},
		}},
		{name: "unseen: a read misses settled versions in the batch", unit: "TestOnlyWritesNoticesWhateverElseAReadNeeds", edits: []edit{
			{"storage/mvcc.OnlyWrites", "r.bytes == len(all) && r.seen == r.writes && ", ""},
		}},
		{name: "unseen: a read misses settled versions in the batch that is being committed", unit: "TestReaderWaitsForAHandedBatchUnlessItHasOnlyWrites", edits: []edit{
			{"kv/store.ReaderWithoutWrites", " || !h.committer.needed.Committed()", ""},
		}},
	}...)
}
