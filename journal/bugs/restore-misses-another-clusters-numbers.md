# A live restore missed the later numbers in backups

**Found by** an independent test of [the fix for young clusters](young-cluster-raised-counters-too-little.md). Release 0.6.0 has it too.

**How it showed.** A lost cluster's first chain had a counter at 5, and a later chain had 9, with a gap between them. A restore into a new cluster asked only for 5, and 6 to 9 were issued again.
So it did with no gap, and from a cluster's own backups, if 45 MB of an outbox's versions used up the 32 MiB that it searched.

**Cause.** `findLater` passed on nothing once it met a gap, not even the chains on either side. All left keys shared one limit with the counters.

**Fix.** Every version of a counter in every later backup is read, with no limit and whatever lies between the chains. If there is a gap and the counter is below any of them, Ebb cannot know its peak, so it refuses and says how high it has at least been.

| Option | Verdict |
|---|---|
| Refuse at any gap, or past the limit | Another cluster's backups always have a gap, so such a restore would have no way through. |
| Search all left keys with no limit | A restore of one row would read every version of an outbox. Numbers that are not declared keep the limit, unless they are below the backup's. |

**Cost.** A restore from before the window reads the counters' versions in all later backups, in its preview and again in its job. Across a gap it may read two chains that overlap.

**Tests.** `TestRestoreFindsACounterThatFellLittleAmongManyVersions` and `TestRestoreFindsNumbersBeyondAGap`.
