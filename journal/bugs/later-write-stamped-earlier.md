# A write could be stamped before one that was already acknowledged

**Found by** an independent model's test of the documented limits.

**How it showed.** One range's nodes had wall clocks 10 ms ahead, and links of 20 ms to the others. Two clients wrote in turn to two ranges, and
half of the pairs were stamped in reverse. A read or a rewind to the second write lacked the first.

**Cause.** A node's time rises to its neighbours', so nodes agree only to within a one-way delay. Nothing held an acknowledgement back for that long.
A leader that had been paused with its clocks was behind by the whole pause.

**Fix.** A leader hears a quorum's clocks before it stamps, and an acknowledgement waits until all nodes but one have passed its timestamp.
[The order of writes](../order-of-writes.md) has the options, the cost, and what remains. The same run now reverses no pair, also while nodes are paused or killed.

**A wrong guess.** This file used to name bounds on the meta leader's time as the design to build. Any such bound fails when one machine is paused with its clocks.

**Tests.** `TestLaterWriteIsStampedLater`, `TestLaterWriteIsStampedLaterAcrossAPartition` and `TestPausedLeaderStampsAboveWhatItMissed`, each with a planted fault.
Every run of the simulator now checks every pair of commits. `TestPausedMajorityStampsBelowWhatItMissed` is expected to fail.
