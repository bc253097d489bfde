# `nodes decommission --wait` said "removed" of a node that still held its replicas

**Found by** an independent model's test of the operator's tools.

**How it showed.** One node was cut off from the others before two more joined. While those two were being decommissioned, the waiting commands turned to it. Both said that their node was removed,
and exited with 0. Emptying the two folders, as the manual says, destroyed 4 to 6 ranges of 16.

**Cause.** The command took a node that the status did not list for removed. Records of nodes are never deleted, so that only ever meant a stale answer: a node that cannot reach the meta range
makes a status from what it last knew. The same answer could end a drain's wait early, fail it with "made active meanwhile", or say that there is no such node.

**Fix.** A wait believes such a status only if it says that the node has gone, which is final. The search for a node by name says that it cannot tell, with exit code 5.

With that alone the finder's script waited for ever: a client stays with the node that last answered, and a cut-off node answers. After such a status it now starts afresh.

**Cost.** A drain's wait does not end while the meta range is down.

**Test.** `TestAWaitDoesNotGoByACutOffNodesStatus` holds the rule, and `TestAClientLeavesANodeWhoseStatusIsStale` the rest. The finder's script, with six real nodes, showed the whole.
