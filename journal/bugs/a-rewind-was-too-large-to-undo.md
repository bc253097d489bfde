# A rewind could be too large to undo

**Found by** an independent test at the limits of 0.6.0.

**How it showed.** Two million rows were each written twice and rewound, on an idle node of 256 MiB. The rewind took 0.1 s. Its undo was refused with "take it in parts, by time or by span", which no undo can be, and the node had reached 339 MiB by then.
The same happened once most of the rewound rows had been written again, and for a few keys with very many versions.

**Cause.** The plan kept something in one node's memory for each transaction that stays or builds on another, for each counter that may end below zero, and for each put of a long chain. Its lists for looking up and staging were not counted, and nor were the pieces that each replica held.

**Fix.** All of those [go on in a scratch file](../plans-on-disk.md), and a chain that only its own key can decide is not sent at all. A refusal no longer tells an undo to go in parts, and names a full disk if that is the reason.

**A failed attempt.** With only the plan on disk the undo made no headway, since each seat of the node loaded the whole index of a range. An undo's walk now holds only [a part of it](../an-undo-reads-the-index.md#a-range-that-is-too-large-to-hold).

**Cost.** A plan beyond its share of the memory is several times slower for each node that it makes, and takes disk space while it lives. That share is about half of what a plan could have before.

**Tests.** `TestAnUndoBeneathVeryManyLaterWritesCommits`, `TestAnUndoOfVeryManyCountersCommits`, `TestAnUndoOfVeryManyPutsToBusyKeysCommits`, `TestWritesThatOnlyTheirKeyDecidesNeedNoNodes`, `TestNoRangeIsToldWhatAFailedDiskHasGarbled` and `TestPiecesBeyondTheirShareOfMemoryAreReadFromDisk`. The simulator's plans and pieces go to disk after a kilobyte.
