# The same result on every node

**Problem.** An index stores what an expression gave, and a lookup evaluates it again. If the two differ, the lookup misses rows and says nothing. [An update of a machine's time zones](bugs/expressions-read-the-machines-zones.md) showed that. A new release can do the same.

## Where zones come from

| Option | Verdict |
|---|---|
| Refuse named zones in indexes | It breaks stored indexes, and leaves filters, checks and fixes to disagree between nodes. |
| Go's `time/tzdata`, which the command already links | It is only a fallback for the machine's files, and cannot be called directly. It also follows the toolchain, so two builds of one release could differ. |
| Keep the machine's files, and record their checksum | Each node would agree with itself, but not with the others. |
| **A copy in the source, of 392 KB** | Chosen. `scripts/pack-zones` makes it, and it is version 2026f. Pack it again before a release. |

cel-go has no hook for loading a zone. So `t.getHours(zone)` is compiled as `getHours()` of the time shifted by that zone's offset, which serves all ten such functions.

## When an index is built again

| Option | Verdict |
|---|---|
| One constant, as before | Every index is built again whenever any function changes, and lookups of a large table scan meanwhile. Someone must also remember that the zones or a library have changed. |
| A list of the functions that each release changed | Even the allowance of steps changes results, since a row that was too costly is posted as an error. |
| **Two editions** | Chosen. Columns that only select fields keep edition 1, as in 0.6.0. All others have a checksum of a constant, the zones, Unicode's version, and the versions of cel-go and apd. |

Postings never leave their node, so nodes of two releases need not agree on them. A node that goes back to 0.6.0 meets an edition that it does not know, and builds again too.
A check judges both sides of a change on one node, and stores no results.

## During an upgrade

A node of 0.6.0 has no result for a date, and a scan says so. But a new check would take that for a break, and a fix would write other text in some ranges. So a new check or fix that reads times, writes amounts as strings or puts back a whole value waits for cluster version 7.
The gate was at first only in the node that takes the request, and [an older node let such a fix through](bugs/older-node-let-a-gated-fix-through.md).
