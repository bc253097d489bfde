package main

// Faults in the caches that hold what would grow with a rewind.
func init() {
	const (
		pages, slices = "cluster/repair/cached_pages.go", "cluster/repair/cached_slices.go"
		losses        = "TestAnUndoIsRightWhateverItsCachesLose"
	)
	faults = append(faults,
		inPlan("a page that a cache has lost is not read", losses, pages, "return keys.Subtract(source.Spans, keys.Normalize(taken)), err", "return keys.Subtract(taken, taken), err"),
		inPlan("a slice that a cache has lost is not counted again", losses, slices, "lost = append(lost, t)", "_ = t"),
		inPlan("a slice is cached without its entries", losses, slices, "if c.req.CacheEntries {", "if false {"),
		inPlan("a census without the times of its lone writes is cached", "TestAnUndoReadsTheVersionsOnceThoughItsCensusesDoNotFit", pages, " || len(census.Alone) > 0", "").
			and("storage/query/census.go", "!cursor.FromIndex() {", "cursor == nil {"),
		inPlan("the preview of an undo holds its slices", "TestThePreviewOfAnUndoThatCutsHoldsNoSlice", "cluster/repair/solve.go", "case p.Rule.Undoes != 0:", "case false:"),
		inRule("a cached page is read from its range too", pages, "return keys.Subtract(source.Spans, keys.Normalize(taken)), err", "return keys.Union(source.Spans, taken), err"),
		inRule("a cached page lacks the end of a slice", pages, "if w.At > req.UpTo {", "if w.At >= req.UpTo {"),
		inRule("a key of several pages is taken from a cache and read", "cluster/repair/round.go", "if p.omit(part); n > 1 {", "if p.omit(part); n < 0 {"),
		inCluster("a cached slice does not say where a transaction wrote", slices, "if wanted.has(print) {", "if wanted.has(print) && print%2 == 0 {"),
	)
}
