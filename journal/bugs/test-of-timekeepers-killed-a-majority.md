# A test of the timekeepers killed a range's majority

**Found by** a run of the commands' tests on a crowded machine.

**How it showed.** Once, `TestOperatorReplacesThreeTimekeepers` could not read its key for 70 s. It means to kill at most one of that range's nodes. The error named nodes 4, 6 and 7, and it had killed 6 and 7. It passed 24 more runs.

**Cause,** which is inferred and was not reproduced. The test chose by the voters that `ebb ranges` listed. Amid a move, a listed learner is about to vote, or still does.

**Fix.** The test counts learners among the range's nodes. Its faults, limits and demands are the same. A move that begins between the listing and the kills could still fail it.
