# The first break of a huge commit is slow to list (open)

**Found by** rewinding 300,000 keys under a check that had a group for each.

**How it showed.** `ebb check breaks` timed out after 10 s, and `ebb check show` left out its first breaks. With a longer timeout, two breaks took 8 s on a busy machine with one of three nodes down. The counts were right.

**Cause.** Breaks are listed in the order of their groups, and read by the hashes of those. So each page reads the whole commit, and again for each set of buckets that fits in memory.

**Fix.** None yet. Listing a commit's breaks in the order of their buckets would let a page stop early.

**Tests.** `TestFirstBreakOfAHugeCommitIsSlowToList` is expected to fail.
