# Allowing for lag made failover slow

**Found by** an independent model's test of [rations](../rations.md), which had brought both of these in.

| How it showed | Cause | Fix | Afterwards |
|---|---|---|---|
| After a busy node had been paused, failover took 5 to 6.6 s. | The pause counted as a wait in its queues, and that figure took 20 s to fall. | A turn adds at most 200 ms, and a node with nothing left over for 300 ms has no lag. | 0.3 to 0.7 s, in five rounds |
| Beside a node with a twentieth of a core, a sound majority left thousands of ranges unserved for up to a minute. | The slow node now kept its heartbeats going, so its followers kept their promises, while it could neither serve nor hand over. Timers also waited for the slowest member. | A node that lags far more than most neighbours asks for no promises. Timers wait only for a quorum. | The slowest put took 6.1 to 6.7 s in four runs, as before rations |

**A fix that failed.** Waiting only for a quorum left the second as it was, at 22 to 42 s.

**What it costs.** Among nodes that are all slow, the last to catch up may lose its ranges. One run on one core had 1,500 such elections after a pause, and they ended. We have not shown that they always do.

**Tests.** `TestLagFollowsTheQueuesAndNotAStall`, `TestMemberThatAQuorumCanDoWithoutDelaysNoTimer`, `TestOnlyANodeFarBehindMostNeighboursIsOutpaced` and `TestOutpacedNodeAsksForNoPromisesFromVersion3`. They hold the rules. The figures are from scripts on real processes.
