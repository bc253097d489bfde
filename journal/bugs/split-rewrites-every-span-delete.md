# A split rewrites every record of a span delete on the loop (open)

**Found by** reading the journal.

**How it shows.** With 300,000 records in one range, a split stopped the node's loop for 0.55 s, which is about a lease. It costs time, and no answer is wrong.

**Cause.** The records are named by range and time, so a split must read them all and move those of the right half. They do not count towards a range's size.

**What a fix needs.** Records that are named by key, or a half that reads its parent's until they expire. Either is a new stored form that snapshots and collection must know. It has not been tried.

**Test.** `TestSplitRewritesEverySpanDeleteAtOnce` is expected to fail.
