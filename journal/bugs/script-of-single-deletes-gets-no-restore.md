# A script of single deletes got no restore

**Found by** an independent test of printed advice.

**How it showed.** `ebb history --backup` said that a deletion's writer made more, and printed an `ebb activity` to list and restore them together. If each deleted one key, that listed none and printed no restore. It named a good writer as the last to appear.

**Cause.** The chart lists only deletions of two keys or more, and its advice starts from the largest of those.

**Fix.** The history has found the script's transactions already, so it prints their repair itself. Listing single deletions in every chart would have made ordinary ones look like damage.

**Cost.** The history also searches the backups for what that script wrote, and for others' writes in between.

**Tests.** `TestScriptOfSingleDeletesGetsOneRestore`.
