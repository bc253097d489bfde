# A script of single deletes gets no restore (open)

**Found by** an independent test of printed advice.

**How it shows.** `ebb history --backup` says that a deletion's writer made more, and prints an `ebb activity` to list and restore them together. If each deleted one key, that lists none and prints no restore. It may name a good writer as the last to appear.

**Cause.** The chart lists only deletions of two keys or more, and the advice starts from the largest of those.

**What was tried.** Nothing yet. `noteNeighbours` has the script's transactions already, so it could print their repair itself.

**Tests.** `TestScriptOfSingleDeletesGetsNoRestore` is expected to fail.
