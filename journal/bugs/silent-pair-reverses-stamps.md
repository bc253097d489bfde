# A paused or slow pair stamped a write before one that had been acknowledged

**Found by** reasoning, when [announcements](../order-of-writes.md#what-cannot-be-closed) were designed. It was a known issue of release 0.3.0.

**How it showed.** Two of a range's three nodes were out of the others' reach, and their clocks stood still or ran slow. They gave a write an earlier timestamp than one that another range had already acknowledged. A read or a rewind to the later write lacked the earlier.

**Cause.** A write waited for all nodes but one to pass its timestamp. Beside two silent nodes it presumed instead that their clocks had run on.

**Fix.** [Timekeepers](../timekeepers.md). The pair hears a quorum of them before it stamps, or does not write.

**Tests.** `TestPausedMajorityStampsAboveWhatItMissed` and `TestSlowPairStampsAboveWhatItMissed`, and the check of the order in every simulated and black-box run.

**Cost.** Nodes that cannot reach a quorum of the timekeepers take no writes.
