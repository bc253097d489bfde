# A copy from a growing cluster raced the news of later nodes

**Found by** an independent model's reading of [the sole voter's rule](sole-voter-serves-from-an-old-copy.md).

**How it showed.** The copy knew of node 2, and its ranges had since gone to nodes 3 and 4, which were off. Node 2 truly said that it had no replica, and the copy answered with an old value.
That took a simulated network which lost the nodes' news of each other. In five runs on real processes the news came first.

**Cause.** A sole voter waited for every node that it knew of, but nothing made it learn whom those knew.

**Fix.** It is unsure until it has swapped news with every active node, the newly named ones too. Only a node with a sole voter does that, so a large cluster's start is as it was.

**Test.** `TestSoleVoterAsksForNewsOfLaterNodes`.
