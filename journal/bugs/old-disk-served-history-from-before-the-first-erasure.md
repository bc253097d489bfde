# An old disk that was cut off served history from before the first erasure

**Found by** simulator seed 53007385 with `-nodes 3`. The manual had stated it as an exception to P11, though P6 allows none.

**How it showed.** A node started on a copy of its disk that knew of no erasure, and reached no leader. Two seconds later it answered gets, scans, histories, diffs and feeds of an erased tenant.

**Cause.** The wait after a restart ended by a timer, unless the disk knew of some erasure. That kept pinned reads working on a node that starts alone. But a disk from before the first erasure is the same, byte for byte, as the latest disk of a cluster that has had none.

**Fix.** Only evidence from the present life ends the wait. `kv/replica/erasure_doubt.go` lists the three kinds. Replicas and previews now share that one doubt, where each had a timer of its own. Reading found two narrower holes, which no test shows:

- After a revert, any policy that arrived two seconds later counted. Now the report must have been sent in this life.
- A deposed leader of the meta range hands out what it has read for up to 3 s. Now it stops once its own node has heard of a later erasure, as it must have before that erasure returns.

| Option | Verdict |
|---|---|
| Wait only once a setting allows erasures | The disk may be from before the setting. |
| Answer for a limited time after the disk's last write, and have the first erasure wait that out | It makes a promise depend on wall clocks, and hiding should take a second. |
| Take the list from any other node | That may have an old disk too. It would help only while both the range and the meta range have no leader. |
| **Wait for a leader, or for an operator's word** | Chosen. |

**A wrong guess.** I thought that a heartbeat from before the erasure, delivered after the restart, would count as having caught up. A scenario for it passed without the check: the lease table drops any that is over 0.7 s late. The check stays, so that the rule needs no timer.

**Cost.** A node that starts while cut off answers no pinned read. If it is the last of its ranges, `ebb nodes trust` opens that history again. A node that keeps running is not affected.

**Tests.** `TestFirstErasureHolds...`, two of them, and `TestLastNodeGivesItsHistoryOnceItIsTrusted`. `TestRestartedNodeServesNothingOutsideTheWindow` had demanded the pinned answer. It now demands a refusal there, and the old answers once the node is trusted.
