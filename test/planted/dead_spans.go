package main

func init() {
	const index, walk, property = "storage/mvcc/dead.go", "storage/mvcc/dead_walk.go", "TestDeadSpansChangeNoAnswer"
	faults = append(faults, []fault{
		{name: "dead spans: a put leaves its span whole", edits: []edit{{index, "w.eraseFrom(x, x.least, &x.probe)", ""}}},
		{name: "dead spans: a rewind does not look inside", edits: []edit{{walk, "return d.latest <= c.oldestTo || ", "return true || "}}},
		{name: "dead spans: a read of the past skips keys deleted since", edits: []edit{{walk, "(!c.walk.Live || d.latest > c.walk.UpTo)", "!c.walk.Live"}}},
		{name: "dead spans: a walk of the past takes a key for deleted", edits: []edit{{walk, " && c.newest.At == c.newestStored()", ""}}},
		{name: "dead spans: a walk misses the writes since its reader was made", unit: property, edits: []edit{
			{index, "w.eraseFrom(lesson, x.least, probe)", "_ = probe"},
		}},
		{name: "dead spans: a split one stays whole on disk", unit: property, edits: []edit{
			{index, "x.err = cmp.Or(x.err, x.records.Delete(d.recordKey(), nil))", ""},
		}},
		{name: "dead spans: they outlive a large snapshot", unit: property, edits: []edit{
			{"storage/mvcc.Prepare", "b.replace(in.space, in.span)\n\t\tif in.prepared", "if in.prepared"},
		}},
		{name: "dead spans: a merged one has the earlier time", unit: property, edits: []edit{
			{"storage/mvcc.joined", "earliest: earliest, latest: latest,", "earliest: earliest, latest: d.latest,"},
		}},
		{name: "dead spans: a run reaches over the blocks that a walk has sieved out", unit: "TestASievedWalkFindsNoDeadSpan", edits: []edit{
			{walk, "if c.restIsDead && !c.sieving {", "if c.restIsDead {"},
		}},
	}...)
}
