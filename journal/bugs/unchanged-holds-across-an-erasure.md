# An `unchanged` condition held across an erasure

**Found by** putting each of ten kinds of change between a Python transaction function's first read and its next read or its commit. Nine kinds made it run again.

**How it showed.** A function scanned a prefix. The prefix was erased, and the command returned. The function then committed a copy of a value that it had scanned.
Another scanned a second prefix of the same erasure, found it empty, and went on with both answers. A function that uses gets fails as `erased`, which is right.

**Cause.** The condition looked for versions after its time, and an erasure writes none. Only conditions on single keys were checked against the erased keys.

**Fix.** The condition is false if a feed from its time would be told of erased keys in its span. Only a range's leader judges conditions, and it logs the branch that it chose,
so it may use its node's list of erasures and the replicas cannot differ. The check is made as the verdict is used, after the read from disk. A range without erasures pays one comparison.

The times are the stored ones: when the cluster had hidden the erasure and, until the node knows that, when the range last logged one. So a later condition holds after a restart,
on a node that heard late, and while the erasure waits for a node. The time at which the node heard would not do, since a restart moves it and the scan may have been served by another node.

A drafted transaction stays, as `erased_key`, if it scanned keys that were not hidden before its snapshot. The planner asks the meta range for the times, and only if a scan meets erased keys.
Its node's list would not do: just after an erasure returns, that still shows it as hiding.

**What it does not do.**
- It errs towards false. An erased span counts even if it had no keys, and so does one that is erased a second time.
- While an erasure waits for a node, every drafted transaction that scans its keys stays, since the planner does not know when each range hid them.
- A transaction that was prepared before its range heard of the erasure can still commit after, as one with gets can.

**Tests.** `TestErasureFailsAnUnchangedConditionFromBeforeIt` covers one range, several, and no writes. `TestErasureHoldsBackADraftThatScannedBeforeIt` covers drafts.
`TestUnchangedDatesAnErasureAtEveryStage` covers an erasure that waits, restarts and the purge.
