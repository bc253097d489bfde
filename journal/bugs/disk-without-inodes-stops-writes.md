# One disk that was out of inodes stopped its ranges' writes, under "Healthy"

**Found by** an independent model's test of the operator's tools.

**How it showed.** Another program used up one node's inodes. Three memtables later every range with a replica there refused writes, until the node was killed.

**Cause.** A node judged its room by free bytes alone. Pebble retried the flush for ever, the node became swamped, and every leader waits for a swamped node that is neither full nor slow.

**Fix.** A node whose flushes have failed for a second has no room, whatever the error. So has one whose compactions fail while it is behind. Its ranges go on without it, its replicas move, and status gives the error. It recovers with the first flush that succeeds.

Playing dead was the other choice. But a quota or a limit on descriptors may strike all nodes at once, and they should go on serving reads, which the rule for full disks already sees to. Counting inodes would have covered only this one cause.

**Tests.** `TestDiskWithoutInodesIsNoWorseThanADeadNode` and `TestEngineThatCannotFlushSaysSo`.
