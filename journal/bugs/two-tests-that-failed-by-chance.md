# Two tests failed by chance

**Found by** the full CI.

**`TestAgainstAGivenCluster`** demands that its run of two seconds has committed a rewind, to show that it checks something. With seed 554296080, two rewinds were cancelled and two refused, all rightly, and there was no time for a fifth.
The run now goes on, round by round, until it has had one. Every round is checked as before.

**`TestWholeRepairIsNeverListedAsCut`** demanded that a listing fail as too old as soon as one preview had found the history gone. Once it gave the true answer, an empty list. That did not repeat in 36 runs.
The likely cause is that the listing was read from a replica that had not yet raised its threshold, or from a plan that a node had kept. The test now asks until the listing fails, and still allows no row.

**A third, of the same kind.** `TestLatePinLosesAnUndoToAnotherTenantsRewind` is expected to fail, and once did not. It waited for the threshold to pass, but an undo can use the versions that collection has yet to remove.
It now waits for the refusal, as its sibling already did. That cause is from reading.
