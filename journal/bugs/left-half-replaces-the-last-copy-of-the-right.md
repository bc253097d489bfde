# A split's left half replaced the last copy of the right half

**Found by** reasoning, and then shown in the simulator.

**How it showed.** A node missed a split, the left half gained a new member, and the other two nodes were lost. The new member sent the node a snapshot of the left half, or told it that it had been removed. A recovery then found no replica of the right half, and needed a backup.

**Cause.** A snapshot or a removal cleared all of the old replica's keys. What it had of the right half was out of date, but was the last copy.

**Fix.** Such a replica gives way only once another node has answered for each key that was split off. A snapshot is checked when it is offered, and again before it is installed.
A recovery may take the data of a replica that has refused a snapshot for that reason. Its node stays a member of the left half, keeps its vote, and then takes the snapshot.

| Option | Verdict |
|---|---|
| Refuse until the right half has a leader | With one node down, the right half needs this node for its majority, and the old replica is in its way. Both would wait. |
| Keep the right half's keys as a replica that only a recovery reads | It needs an id, a stored form, and a place in erasures and decommissions. |
| Have the member start afresh after the recovery | Built first. It counted as restarted, so the left half waited for a lost node until an operator trusted it. |

**What is left.** If the right half's other nodes are lost between the two halves' snapshots, it has no copy here. That is so of any replica that is still being built.

**Cost.** A lookup and a question for each half, before such a snapshot or removal. While the right half has no other node up, the left half does without this member, and stops if it has only one other.

**Test.** `TestLeftHalfSparesTheLastCopyOfTheRight` and `TestLastCopyGivesWayOnceAnotherIsBack`.
