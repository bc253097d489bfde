# A feed failed long before it came to a recovery's gap

**Found by** an independent test of feeds.

**How it showed.** A feed that was behind listed none of ten changes from 5 to 10 s before the gap, though they could all be read.

**Cause.** A range refuses a whole window that touches a gap, and windows grow tenfold while a feed catches up.

**Fix.** After that refusal the reader halves its window, and fails only if it cannot advance at all.

**Cost.** Some dozens of polls, once.

**Test.** `TestFeedFailsOnlyOnceItHasReachedAGap`.
