# A new node could have given up its ranges beside old ones that were as slow

**Found by** reading, just after [a node that lags far behind its neighbours](lag-slowed-failover.md) had been made to give up its leases.

**How it would show.** During an upgrade on overloaded machines, a node of this build would take itself for outpaced, and its ranges would elect leaders that were no quicker. That costs time, and no answer is wrong. It was not reproduced on real processes.

**Cause.** The [lag](../rations.md) in heartbeats was not gated by the cluster version. Nodes of the second release tell none, which reads as no lag.

**Fix.** Below version 3 a node neither tells its lag nor compares it.

**Tests.** `TestLagIsComparedOnlyOnceEveryBuildTellsIt` holds the rule, and `TestOutpacedNodeAsksForNoPromisesFromVersion3` checks a store's heartbeats at both versions.

**Cost.** Until an upgrade ends, timers allow only for a node's own queues, and a node that really is outpaced keeps its ranges.
