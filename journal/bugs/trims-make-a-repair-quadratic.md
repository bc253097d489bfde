# A queue's trims made a repair quadratic

**Found by** reading the journal, and then shown in a test of the planner.

**How it showed.** A queue is trimmed from its start up to a cursor. If the trims are chosen, or under `--dependents undo`, 10,000 of them made 512 MiB of pages and took 37 to 76 s on a busy machine. A few times as many would pass any node's memory.

**Cause.** Each trim builds on every row that the earlier ones deleted, and each row was sent with all of them.

**Fix.** A trim also builds on the earlier trims' own deletions. So once a row has been shown a trim whose deletion is the last write of some row, the later ones add no edge that the graph lacks (`query/trims.go`).
A listing drops the span deletes that can no longer be a cause.

**Not chosen.** A node for each suffix of the trims. Every count, listing and staged piece would have to know of nodes that are no transactions.

**What remains.** It is still quadratic if the deleted rows have all been written again, if the spans overlap without sharing their first key, or in an undo with `cut`. A listing of kept trims costs the rows of a page times the trims.

**Tests.** `TestTrimsWhoseFateIsOpenCostTheirNumber`, and `TestRepairsOfAQueueEqualTheModel`, which fails if a trim is skipped without that tie.
