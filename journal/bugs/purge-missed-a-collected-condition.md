# A purge missed the condition of a version that had been collected

**Found by** reading, and then shown on one engine.

**How it showed.** A write kept a condition that quoted another key's value. Its version was collected, and the other key erased. After the scrub the value was still in a table, or in a blob file.

**Cause.** The scrub blanks the conditions that it finds with an iterator, and compacts those keys. A deleted version is hidden from iterators, and stays in its table until a compaction happens to bring the deletion down. The same goes for a range that has moved away.

**Fix.** After blanking, the scrub reads each table's file directly. Any entry that still quotes an erased key is a deleted one, and the keys from the first to the last of those are compacted. A value in a blob file cannot be read that way, so each deleted one counts as quoting.

| Option | Verdict |
|---|---|
| Compact all users' keys | It rewrites nearly the whole disk at each purge. |
| Compact wherever there are deletions | Collection puts those everywhere. |
| Have the collector note the keys that had conditions | It misses what earlier releases collected, and ranges that have left. |
| Pebble's `ScanInternal` | It leaves out what a deletion covers, and its option to keep that is private. |

**Cost.** A purge reads every table twice where it read it once. That was not measured.

**Test.** `TestScrubReachesThePremiseOfACollectedVersion`.
