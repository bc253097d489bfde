# A half that was born beside its tombstone kept its node from starting

**Found by** an independent model's test of disks, snapshots and power loss.

**How it showed.** After a split during a move, a node failed at every start, and said that a later version of Ebb had written its folder.

**Cause.** A learner is a member of both halves. The small right half arrived by a snapshot of its own and was removed again, leaving a tombstone. Then the snapshot from before the split landed,
and applying the split wrote the half's records beside that tombstone. Nothing could decode the mixture.

**Fix.** A split that finds a tombstone for its right half clears the half's keys and leaves the tombstone. A folder that already has the mixture loads it as a replica, which its range removes again.

**Tests.** `TestHalfThatHasComeAndGoneStaysGone` and `TestHalfBesideItsTombstoneLoads`.
