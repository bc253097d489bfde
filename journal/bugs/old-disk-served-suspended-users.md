# A node with an old disk served suspended users

**Found by** going through each use of a node's saved settings, after [an old disk forgot the counters](old-disk-forgot-the-counters.md). A test in virtual time showed it.

**How it showed.** A recovery of the meta range suspended all users but root, since it may have lost a revocation. One node's folder was then put back from before the recovery, and its reports did not reach the meta range. It served those users.

**Cause.** While reports fail, a node renews its right to serve users by comparing them with its peers. The suspension is in the settings, and peers compare only the users.

**Fix.** A peer that knows of a suspension refuses the comparison if the asker has other, earlier settings. The asker then serves only root until it hears from the meta range.
Passing the suspension on would have needed a new field, and a way to take it back.

**Cost.** While the users are suspended and the meta range is down, a node that has missed a change of settings also says that it is not ready.

**Test.** `TestNodeWithAnOldDiskServesNoSuspendedUser`.
