# Scattered deletes on a full disk free nothing (open)

**Found by** an independent model's test of the core.

**How it shows.** Another program fills a node's disk. Keys are deleted in random order until that is refused, and the retention is lowered. No room comes back, and every compaction fails at its floor. A restart does not help. Freeing space does, and nothing is lost.

**Cause**, from reading and the node's log. Deletes are taken down to a quarter of the reserve, which is an eighth above the floor of compactions. Scattered ones presumably make level 0 overlap all of the level below, so the next compaction needs more than that. Collection waits for it.

**No fix was tried.** These were considered.

| Option | Why not |
|---|---|
| Refuse deletes while compactions find no room | The compaction that does not fit is already due by then. |
| Stop all deletes at half a reserve | A disk that another program has filled starts there, and would take none. |
| Bound a compaction by the room that is left | It removes the cause, but changes how the engine picks every compaction, and needs long runs. |

**Test.** `TestScatteredDeletesOnAFullDiskFreeNothing`, which has the tag `long`, is expected to fail.
With its keys of 4,000 bytes deleted in order, the room came back in one run, and in another had not after a minute. So order alone is no sure way round it. With keys of 100 bytes it came back in the one run made.
