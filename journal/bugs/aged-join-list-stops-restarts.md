# Old addresses in `--join` stopped sound members from restarting

**Found by** an independent model's test of the operator's tools.

**How it showed.** Two of the three machines in every `--join` were decommissioned and became another cluster. A rolling restart then ended every node, with advice to empty its folder.

**Cause.** The guard against a wrong folder counted any foreign answer in `--join`, and asked nothing of the node's own registry. It also ran whenever a report failed, so it could end a node that had served for months.

**Fix.** Addresses of nodes that have left do not count. A node that missed their leaving only warns, if its `--join` names a member and another member answers. A node that has reported once is not checked again.
Warning whenever any member answers was simpler, but would let a folder of a running cluster start under another cluster's flags.

**Test.** `TestAgedJoinListStopsNoRestart`.
