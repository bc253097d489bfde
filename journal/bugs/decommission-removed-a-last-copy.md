# A decommission removed the node with a range's last copy

**Found by** an independent test of the operator's tools.

**How it showed.** Two nodes of a range were lost, and the third was being decommissioned. Once the range was abandoned, that node was removed, and a recovery found no replica. The recovery's own wait of 10 s was long enough for this.

**Cause.** Nodes left abandoned replicas out of their count, and the planner left out their ranges. That dated from when nothing could bring such a range back. `ebb nodes lost` skipped those keys too.

**Fix.** A node counts every replica, and is removed only when it has none. One that is down is not removed while any keys are abandoned, since a replica that no descriptor names may be the last. Status says why.
`ebb nodes lost` wants a running node to have the abandoned keys, or else `--abandon-ranges`.

**Cost.** Those decommissions wait for the recovery.

**Test.** `TestLastNodeOfAnAbandonedRangeIsDecommissionedOnlyAfterARecovery` and `TestLossNeedsNoFlagWhileAnotherNodeHasTheAbandonedKeys`. They replace two tests that expected the loss.
