# A range that was dead for good held the cluster version

**Found by** reading the guard for a range's last majority.

**How it showed.** Two of a range's three disks were gone. `ebb nodes lost` refused the second node, and advised starting it. With all three gone it refused every node of the cluster.
A node that is down holds the cluster version, so the other ranges could never finish an upgrade.

**Cause.** The guard cannot tell a node that is off from one whose disk is gone, and had no way to be told.

**Fix.** `ebb nodes lost N --abandon-ranges`, or `AbandonNode` in Go, gives the node up whatever users' ranges need it. It still refuses a node that runs, or that the meta range needs.

| Option | Why not |
|---|---|
| Let the version move without nodes that are down | One of them may return with the older build. |
| Allow the loss once another node runs at that address | That is also how a boot without the volume looks. |

**Tests.** `TestDeadRangeDoesNotHoldTheVersion` and `TestMetaRangeIsNeverAbandoned`.
