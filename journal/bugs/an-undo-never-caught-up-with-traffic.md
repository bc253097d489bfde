# A large undo never caught up with its traffic

**Found by** the hard case on 54 machines, and then by an independent test at the limits of data and memory, on one.

**How it showed.** An undo of 3 million rows takes 8 s on three idle nodes. Beside 11,000 to 30,000 scattered puts a second it had not committed after 150 s, and each attempt stopped the writers for seconds. Fixes did the same.

**Cause.** Each round reads what was written during the one before, and reading a write costs about as much as making it. Nothing slowed the writers. The fence followed just when a round had failed to halve, and then had 1 to 4 s for a reading that needed much more.

**Fix.** The ranges count the writes to the job's keys, and hold them to half of the reading's speed. The fence follows only when the rest fits in a short stall. [Slowing the writers](../slowing-writers.md) has the rule, the figures and the failed attempts.

**That was not enough.** Beside a writer that saturates nodes of 256 MiB, an undo of 4.5 million rows had still not committed after 150 s. The first round's lack of a limit was blamed, wrongly. Its ranges were [too large for such a node to read from the index](../an-undo-reads-the-index.md#a-range-that-is-too-large-to-hold). They are now read in parts, and it commits in 4 s.

**Cost.** Those writers are slowed until the job commits. While the benchmark's undo still read the versions, they made about a fifth fewer puts for 18 s, and their p99 rose from 13 ms to 145. A sender that keeps up its rate without waiting for answers sees calls time out if it is slowed for long. The benchmark's undo is now too quick for that. The limit needs cluster version 7.

**Tests.** `TestRewindCatchesUpWithAWriterThatIsFaster` and its neighbours in the simulator, `TestTheLimitOnWriters`, `TestASmallNodeReadsALargeUndoFromTheIndex`, and `TestLargeUndoCommitsUnderHeavyWrites` with `-tags long`.
