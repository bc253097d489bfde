# On a node with no idle core, compaction did not get its floor

**Found by** reading each node's metrics once a second through `TestOverload`. The cluster served 200,000 a second, and then 105,000 for four seconds at a time.

**Cause.** The [budget](../budget.md) promises compaction a share that rises with the depth of level 0, to 38% at eleven sublevels. It got 7 to 12%. After each step of a quarter of a millisecond it let requests go first, and their turn lasted many times as long. Its account saved for only 2 ms, so it never made that up.
At twelve sublevels it has no limit, and then took about half of the node for seconds. A client's calls pile up at the slowest node, so each node in turn slowed the whole cluster.

**Fix.** While compaction is in debt and its floor has a balance, it does not stand aside. The account saves for 20 ms. It now gets 27 to 40% at eleven sublevels. A node of one core still reaches twelve now and then.

**Test.** `TestCompactionGetsItsFloorOnANodeWithNoIdleCore`.
