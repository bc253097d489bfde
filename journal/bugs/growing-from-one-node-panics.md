# Adding three nodes to one panicked the node with the data

**Found by** an independent model's test of the operator's tools.

**How it showed.** An index was out of range in the balancer, 26 times in a minute, and the only copy of the data was out of service.

**Cause.** To find takers for a replica, the balancer looks at the neighbours of a voter that will remain. A range with one voter has none.

**Fix.** Such a range has no takers. The planner stores nothing, so a cluster that was left crashing starts.

**Test.** `TestGrowFromOneNode`.
