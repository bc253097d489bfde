# Calls to one dead range, or one stuck lock, failed calls to sound ones

**Found by** an independent model's test of transactions and reads, on five nodes with two killed.

**How it showed.** In three ways.

- At 750 transfers a second into a dead range, transfers between sound ranges took 0.3 to 1.2 s, and up to 22 of 200 failed.
- At 400 gets a second of a key under a stuck lock, deletions of other spans in its range failed.
- Two current scans a second over a sound range and a dead one held the sound one's writers for 260 ms at the median.

**Cause.** A node had one limit for the transactions that it coordinates, and a range one for its queue. A call that cannot finish
keeps its place for a whole try, so a few hundred a second took all 2,048. A scan waited for every range's hold before it released any.

**Fix.** Once either queue is half full, it refuses those that would be stuck. A range knows its locks. A coordinator asks its router whether calls
are waiting for a range's leader, and counts a key as stuck when members have waited for it for 250 ms and none has had it.
A scan lets its holds go as soon as one of its ranges is seen to lack a leader, and then waits for that with a probe, which holds nobody off.

I considered a share for each range, which cannot tell a stuck key from its sound neighbours, and shorter tries for everyone in a crowd,
which would fail calls under plain overload. Probing before every scan would have cost each a round trip.

On real processes the three medians are 4, 3 and 2 ms, with no failure.

**What is left.** A coordinator learns of a stuck key from small transactions only. Many hundreds a second of large ones, all for one stuck key, can still fill it.

**Tests.** `TestStuckTransfersLeaveRoomAtTheirCoordinator`, `TestWaitersForAStuckLockLeaveRoomInTheQueue` and `TestScansOfADeadRangeHoldNoWriterOff`, in the simulator.
The first seemed to fail with the fix, by 520 ms. That was the simulator's tiny threshold for pacing batches, which two adds without a condition reach.
