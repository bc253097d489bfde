# `nodes lost`, judged by stale routes, took the last majority of a range and of the meta range

**Found by** an independent model's test of the changes of members.

**How it showed.** Seven nodes were cut into four and three. The three had the meta range's majority, so after `--repair-after` they moved a range onto themselves, and shrank the meta range.
An operator among the four gave two of the three up. Both calls passed. When the link returned, both ranges had one voter of three, for good.

**Cause.** The guard looked for a range that needed the node, and passed if it found none. It went by the descriptors in reach, and that of a range whose majority is silent may be of any age.

**Fix.** The guard now needs proof (`node/spare.go`). It asks every other node afresh, and each range must show a majority among those that answer. Silent nodes count for nothing.
A range without a leader may be one change of members ahead of what its replicas have applied, so it may lack only one member, and a node counts only if it still has a replica.
A range that has lost its majority for good is passed over, but only if every other node has answered, since its descriptor too may be an old one.

| Option | Why not |
|---|---|
| Refuse every loss while the meta range is down | The manual promises it. Nor is it enough: the meta leader's word for a range without a leader is as old. |
| Allow one loss in all while some range's members are unknown | A range may have an earlier loss among those members, and the rule is hard to state. |
| Take only the routes that a leader has reported | No node could be given up after a full stop, until the rest were trusted. |

**Tests.** `TestNoLossIsJudgedByStaleRoutes`, `TestLossesAfterAFullStopFollowTrust`, `TestRangeWithoutALeaderMayLackOnlyOneMember` and `TestAbandonedRangeHoldsNoLossBack`.
Five older tests gave up one of a range's two silent nodes, which is now refused. They demand the refusal, or stop the nodes one after the other.

**Cost.** While any range lacks two of three nodes, no node is given up without `--abandon-ranges`. If two of the meta range's five stay off after a full stop, `nodes trust` must come first.
Each loss has every node list its ranges. One that follows a node's death at once waits for the elections, and a refusal can take 4 s.
