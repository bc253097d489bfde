package main

func init() {
	faults = append(faults,
		inRule("a key that ends as it was counts as restored", "storage/query/changes.go", "case e.unchanged:", "case false:"),
		inCluster("changes lack the rewind's timestamp", "../client/rewind.go", "At: r.At, Tag: pb.RewindTag(id)", "Tag: pb.RewindTag(id)"),
	)
}
