# An upgrade during growth from one node to three could reverse timestamps

**Found by** reading the choice of the first epoch. The wrong choice is shown by a unit test. No reversal was produced on running nodes, and no release had it.

**Cause.** A small epoch relies on the quorums of any two ranges sharing a node. That fails while one range is still on the first node alone and another is on all three.
Later epochs checked for this. The first did not, on the assumption that its cluster had just been founded. But a cluster from an earlier release gets its first epoch in whatever state it was stopped.

**Fix.** The first epoch makes the same check. Only a meta leader that entered the cluster in this run, with three voters in the meta range, need not wait for the ranges to report.

**Test.** `TestFirstEpochIsNotSmallWhileARangeHasASoleVoter`.
