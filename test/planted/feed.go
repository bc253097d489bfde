package main

func init() {
	faults = append(faults, []fault{
		{name: "feed: a range answers without waiting for a prepared transaction", edits: []edit{
			{"kv/replica.readAsOf", "l != nil &&", "l != nil && q.GetPage().GetVersions() == nil &&"},
		}, takesPeers: true},
		{name: "feed: a range that has only been rewound counts as idle", edits: []edit{
			{"kv/replica.hasNothingFor", "last <= q.Versions.GetFrom()", "(last <= q.Versions.GetFrom() || last == cl.r.applied.Rewound)"},
		}, takesPeers: true},
		{name: "feed: a page that ends inside a key is taken for whole", edits: []edit{
			{"kv/route.unfinished", "!= 0", "< 0"},
		}},
		{name: "feed: a window that is cut keeps its watermark", edits: []edit{
			{"kv/feed.shrink", "commit.At-1", "w.through"},
		}},
		{name: "feed: a resumed commit repeats its last key", edits: []edit{
			{"kv/feed.stream", "keys.Next([]byte(r.position.Key))", "[]byte(r.position.Key)"},
		}},
		{name: "feed: a cursor forgets that it is inside a commit", edits: []edit{
			{"kv/feed.ParseCursor", "c.Key = string(in.Rest)", ""},
		}},
		{name: "feed: a cursor skips the other commits of its timestamp", unit: "TestResumingAnywhereGivesTheSameEvents", edits: []edit{
			{"kv/feed.Resolved", "return p.At - 1", "return p.At"},
		}},
		{name: "feed: a pin passes the slowest partition", unit: "TestNamedFeedHoldsItsHistoryUntilItIsConsumed", unitIn: "../client", edits: []edit{
			{"cluster/meta.SaveFeed", "min(f.Resolved, saved.Resolved())", "cursor.Resolved()"},
		}},
		{name: "feed: a copy lacks the history beneath a rewind", unit: "TestACopyIsRepairedAndUndoneLikeTheOriginal", unitIn: "storage/query", edits: []edit{
			{"storage/mvcc.NeededFrom", "from = min(from, cmp.Or(", "_ = min(from, cmp.Or("},
		}},
	}...)
}
