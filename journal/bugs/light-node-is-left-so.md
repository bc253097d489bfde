# A node with too little load is left so (open)

**Found by** [a review of weakened tests](../strict-tests.md).

**How it shows.** [Placement](../placement.md) aims at 15% of even. In `TestBytesAndLoad` the lightest nodes end 24% below the mean in their replicas' load, and 27% in their leaders'. None is over 15% above it.

**Cause.** Since `a5236320` [only too much load begins an episode](../leaders-at-rest.md) of moves. The test was changed to match.

**What was tried.** With too little load beginning one as well, the old test passes. But on 300 nodes, in `BenchmarkRest`, the first minute has 6,558 moves and not 3,292, and the busiest node stays at 1.50 times the mean and not 1.16. That is worse than the bug, so it was not kept.

**Test.** `TestNodeWithTooLittleLoadIsLeftSo` is expected to fail.
