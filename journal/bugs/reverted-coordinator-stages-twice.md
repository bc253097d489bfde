# A reverted coordinator committed pieces that it had forgotten

**Found by** an independent model's reading of [rewind jobs](../rewind-jobs.md).

**How it showed.** A coordinator's machine is saved with its memory, runs on, tells a range of an exception, and is reverted within the attempt. It then plans from other readings and commits, and the range still has the old piece.
The simulator cannot run one process twice, so the test has a twin play the future that is taken back.

**Cause.** What the ranges had been told was known only in the coordinator's memory. Comparing a piece with the one under its number, as the report suggested, is not enough: the forgotten piece may be in a range that is told nothing more.

**Fix.** Each round is counted in the job's record before it is sent, and both the next round and the commit need the count that the coordinator remembers. A revert inside a round repeats the same content under other numbers.
So each round has its own block of numbers, and a range refuses other content under a number that it has.

**Tests.** `TestRevertedCoordinatorCommitsNoPieceThatItHasForgotten`, and `staging.txt` among the replica's scripts.

**Cost.** One write to the meta range for each round that has exceptions, the one inside the fence included.
