# The preview of a plain rewind did not count the span deletes that it cut

**Found by** reading, while [the same gap was closed for repairs and undos](undo-overlooks-a-span-delete-elsewhere.md), and then shown on real nodes.

**How it showed.** A transaction puts `erased/cart` and deletes the prefix `cart/`, whose last key had just been deleted. A plain rewind of `cart/` revives that key and leaves the record of the erasure. Its preview warned of no cut. Nor did that of `erased/`.

**Cause.** The plan of a plain rewind counted only keys. A repair's page holds the span deletes over its keys, and is refused if they are too many. A plain rewind is the way out of that refusal, so it read none.

**Fix.** From cluster version 3 the plan keeps each transaction's sum of spans. After the keys, it takes a census of the records in a pass of its own (`ChainsQuery.span_deletes`).
That pass needs no key, so a range holds no record, and its pages go by time. They go by when a span delete was made, not by where its record is stored: settling moves a record, and the next page may come from another replica.
The model now counts a span delete as a write to all of its span for a plain rewind too.

**Not built.** Sharing the repair's pages would have been less code. But each page of keys reads all the records again, and past the limits the preview would have lost even its count by keys.

**Tests.** `TestPlainPreviewCountsTheCutOfASpanDeleteThatFoundNoKey` on real nodes, those in `repair/plain_test.go`, and every check against the model.
The first test of the pages missed a boundary that was off by one, since nearly all its span deletes were whole transactions. Now each has a key elsewhere.

**Cost.** A second question to each range, unless the spans are all keys, and a new field from cluster version 3. Each page reads the names of all later records twice.
With a million span deletes in one range, on nodes of 256 MiB, a preview took 3 to 6 s. The rewind itself is unchanged.
A preview now also warns if the rewind has only some keys of a deleted span.

**Still open.** What was written below cluster version 3 has no sum, and is counted by its keys.
