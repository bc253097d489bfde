# A reverted leader acted for a moment before it noticed

**Found by** an independent reading of [the epochs' notes](../epochs.md#reverts). It is shown only in the simulator.

**How it showed.** A range's leader and one follower lost the same time, and the third node died. Only the timekeepers' clocks could tell, and the leader asked them within a quarter of a second. Until then it answered current reads, which could be stale.
In 2 seeds of 40 it also acknowledged a write. In the rest, the time that the write's round brought ended its lease for long enough.

**Cause.** The comparison with the timekeepers ran beside the node's work, and held nothing up.

**Fix, for writes.** A round that brings a leap of cluster time does not count until the node has compared its monotonic clock with the timekeepers'. After a step or a start, a node's first write waits about 10 ms more.

**Fix, for reads.** The leader pings every voter, and answers once all have echoed. If one is silent or takes over 5 ms, a round stands in for it.

| Option | Verdict |
|---|---|
| A round for every read | Built first. Under a mixed load each node made 321 rounds, where `TestGatheredWritesShareTheirRounds` allows 175. |
| Give the round up after 100 ms | Part of that attempt. A machine that has really gone back must first make its connections again, so I kept the 2 s after which writes are refused. |
| A round as soon as an echo is late by its own record | A neighbour that had never been timed was late after 2 ms, so a calm cluster made rounds for nothing. |
| **Every voter, or a round after 5 ms** | Chosen. That test passes unchanged. |

**Cost.** In a cluster of over three nodes, a lone read sends two pings in place of one, and waits for the slower. While a follower is down, slow or far away, reads make rounds.
If the timekeepers are out of reach too, those reads wait for 2 s, once, and then go on without them.

**Not covered.** The meta range and clusters of up to three nodes ask no timekeepers. Nor does a read of the past, so one of the quarter second after the snapshot can lack writes until the node notices.
A loss of under about 2.5 s is within the clocks' drift. See [the wider limit](revert-goes-unnoticed.md).

**Tests.** `TestLeaderThatMayHaveBeenRevertedStampsNoWrite` and `TestLeaderThatMayHaveBeenRevertedAnswersNoRead`.
Two scenarios of reads across ranges needed a read that only a bare majority hears of. They now have a seventh node, so that a whole range can hear, and still catch their planted faults.
