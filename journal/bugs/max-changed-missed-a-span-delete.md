# The bound on a plain rewind missed a span delete that found no key

**Found by** an independent test of repairs.

**How it showed.** A bad deploy deleted a customer's keys, and support previewed a plain rewind. A good transaction then closed the account by deleting its prefix, which was empty.
`--apply --max-changed 0` took that back, revived the keys, and reported no change.

**Cause.** The coordinator counted the versions since the preview, and such a span delete has none. Nor has a rewind that switches only one, so that went unnoticed too.

**Fix.** Each range also names the transactions that deleted a span over its keys, and says whether a rewind has switched one. Each transaction counts as one write.
Counting a range's records would have been simpler, and would have made the number depend on splits.

**Cost.** A span delete that did find keys counts as those and one more. The count reads the range's records of span deletes since the last count, inside the fence too. It needs cluster version 5, since older nodes refuse the question.

**Test.** `TestAppliedPlainPreviewCountsASpanDeleteThatFoundNoKey`.
