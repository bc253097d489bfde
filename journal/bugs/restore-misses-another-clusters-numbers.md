# A live restore can miss the later numbers in another cluster's backups (open)

**Found by** an independent test of [the fix for young clusters](young-cluster-raised-counters-too-little.md). Release 0.6.0 has it too.

**How it shows.** A lost cluster's first chain has a counter at 5, and a later chain has 9, with a gap between them. A restore into a new cluster asks only for 5, and 6 to 9 are issued again. So it does with no gap, if 45 MB of an outbox's versions use up the 32 MiB that it searches.

**Cause.** `findLater` passes on nothing once it meets a gap, not even the chains on either side, and `Lowered` drops that error. All left keys share one limit with the counters.

**Not fixed yet.** No attempt has been built. To try: read every chain after the moment whatever lies between, and search the declared counters apart from the other left keys. Simply refusing would leave such a restore with no way through.

**Tests.** `TestRestoreMissesAnotherClustersNumbersBeyondAGap`, and `TestRestoreMissesACounterThatFellLittleAmongManyVersions` for the limit.
