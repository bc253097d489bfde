# A waiting deletion took the room that compactions needed

**Found by** an independent model's test of the splits, which tried to break [an earlier fix](deletion-takes-the-whole-reserve.md).

**How it showed.** One node had 1 GiB of long keys on a full disk. Their deletion was accepted, and the retention was lowered. The node took no writes again, even after a restart, and some keys stayed locked. Every compaction failed for lack of room.

**Causes.**

- A committed deletion went on whenever the disk was not spent. So it took the log's share and all that collection won back, and held the disk at a quarter of the reserve. That is only 64 MiB above the floor of compactions.
- The limit on one range's keys applied to each deletion alone. But a range is collected only once all its locks have gone, so many pieces at once were as bad as one large one.

**Fix.**

- With under half a reserve free, or while compactions find no room, a deletion begins in another range only if no compaction is reclaiming, and under a thirty-second of the reserve in deleted keys awaits collection. A range that has begun goes on, since nothing comes back before it ends.
- The deletions under way in a range share its limit. A new leader does not know those that the last one accepted.

**A fix that failed.** The first try counted only the ranges whose locks had gone, so that no two could wait for each other. The next range then began between the last step and the resolve. Now a locked range is left out only after a minute without a step.

**Tests.** `TestCrampedDiskBeginsNoRangeUntilTheLastHasGivenItsRoomBack`, `TestCrampedDiskWaitsForNoStalledDeletionAndHoldsNoRecordsUp`, `TestReplicasAreToldOfACrampedDisk` and `TestDeletionsInOneRangeShareItsRoom`.
On real processes, one deletion over 52 ranges ended about half a minute after the retention was lowered. Of 40 or 44 pieces at once most were refused, and the rest ended. So did those accepted of 250 pieces in a row.

**Cost.** A deletion waits, with its keys locked, from half a reserve down and not from a quarter. More deletions are refused on a full disk.

**Not fixed.** Small deletions still go on down to a quarter of the reserve, and [can leave a compaction too little](scattered-deletes-starve-compactions.md).
