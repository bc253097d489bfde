# A rewind of many keys under overlapping span deletes ended every replica

**Found by** an independent model's review of the code, and then shown on real nodes.

**How it showed.** A queue of 50,000 keys was trimmed 1,000 times from its start. A rewind of 45,000 listed keys took all three nodes past 2.5 GiB, again at every start.
With five trims over 500,000 keys, one record had 77 MB, so the range could never be copied. A dry run by tag took six times `--memory`.

**Cause.** A rewind cut each span delete into a span for each of its keys and each gap, in storage and again in every query: trims times keys. A step of settling counted records and not bytes.

**Fix.** A part with 64 spans or more is its bounds and the name of a set that all such parts share, in memory and from cluster version 3 on disk (`mvcc/span_parts.go`).
No record is written over about 256 KiB, a step ends at 2 MiB, and a snapshot divides the larger records that the last release left. A key is not shown the span deletes that cannot stay.

| Option | For the 1,000 trims | Why not |
|---|---|---|
| Bound the step's bytes alone | 3.5 GB stored | A split would rewrite it in one batch. It is what happens until the cluster is at version 3. |
| Refuse a large product | Nothing | Trimming a queue is plain use, and the marker of a crashing cluster has already committed. |
| Tell from each key's own chain | Nothing | A key with no version since T has no switch to tell by. |
| Shared sets | The keys twice | Chosen. |

A set is stored as records of a span delete's own form, so splits, snapshots and collection needed no new case. The first draft let a set reach outside its range.
A split could then have left part of one under the hash of the whole.

**Tests.** `TestRewindsOfManyKeysUnderOverlappingSpanDeletesCostTheirSum` and `TestAVeryLargeSpanDeleteIsSentInPieces`. In `TestRepairsEqualTheEagerModel` one replica shares every part.
