# Overlapping recoveries reported a second one that never happened

**Found by** the independent check of the clients' record, on real processes at `211e2dd6`. It saw reads being answered inside a reported gap. The answers were right, and the gap was not.

**Cause.** A node that ran a recovery was paused, the operator ran the command again, and the first run woke up. Each waits ten seconds between claiming the nodes and recording its gaps. One finished during the other's wait.
The other then recorded its old plan, with gaps four seconds longer. Its tickets were void, so it rebuilt nothing, but its next try marked that record as finished.

**Fix.** A run checks its tickets after the wait. A pause between that check and the record could still leave such a record, which took [a second fix](stalled-recovery-overstated-a-gap.md).

**Test.** `TestOverlappingRecoveriesLeaveOneRecord`.
