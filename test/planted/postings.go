package main

func init() {
	const postings, build, tidy, lookup = "storage/mvcc/postings.go", "storage/mvcc/postings_build.go", "storage/mvcc/postings_tidy.go", "storage/query/lookup.go"
	byProperty := func(name string, e edit) fault {
		return fault{name: "postings: " + name, unit: "TestLookupsEqualScans", unitIn: "storage/query", edits: []edit{e}}
	}
	faults = append(faults, []fault{
		byProperty("a staged version has none", edit{postings, " || key[0] == regionStaged", ""}),
		byProperty("a write passes a segment that is being built", edit{postings, "{f.holding(key), f.building}", "{f.holding(key)}"}),
		byProperty("a build leaves out replaced versions", edit{build, "d.older, until = true, d.heldFrom", "d.older = true\nreturn err"}),
		byProperty("a marker does not bring back the past ones", edit{lookup, " || l.reader.Rewinds(l.request.At)", ""}),
		byProperty("a preview does not bring back the past ones", edit{lookup, "if l.after != nil || l.reader", "if l.reader"}),
		byProperty("a rewind's sum is taken to have some", edit{lookup, "can = false", ""}),
		byProperty("a row is listed under each", edit{lookup, "placed && bytes.Equal(l.position, p.Position)", "placed"}),
		{name: "postings: tidying misses a write", unit: "TestWriteDuringTidyingKeepsItsPosting", edits: []edit{{tidy, " || watched[string(key)].Load()", ""}}},
		{name: "postings: a segment is begun under an ingestion", unit: "TestNoSegmentOutlivesAnIngestion", edits: []edit{
			{"storage/mvcc.Prepare", "in.engine.postings.expect(in)", ""},
		}},
		{name: "postings: a scrub leaves them in the manifest", unit: "TestScrubReachesPostings", edits: []edit{
			{"storage/mvcc.Scrub", "return e.outlastManifest(ctx)", "return nil"},
		}},
	}...)
}
