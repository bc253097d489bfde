# On a full disk, a small deletion kept its keys locked for the whole window

**Found by** an independent model's test of the core, which tried to break [an earlier fix](waiting-deletion-starves-compactions.md).

**How it showed.** A purge had ended on sound disks, and later another program filled them. A transaction then deleted 300 short keys in each of two ranges. It was acknowledged, and one range's keys could not be read until the retention was lowered.
In a second form the purge itself came on full disks, and was rewound. The rewind waited for its locks, they waited for collection, and that waited for the rewind's pin.

**Causes.** A cramped disk held back every lock that does not list its keys, which is from about 245 keys on. It counted all of the window's deletions against them, also those made while there was room. And it waited for room that a pin kept from coming back.

**Fix.**

- A transaction is held back only if it deletes over 2 MiB of keys in all its ranges, which is what one range takes without a lock. The leader multiplies the outcome's count by the mean length of the keys in its first step.
- What was deleted while there was room counts only once its collection is due.
- A lock that a rewind is waiting for goes on, until the disk is spent. It is held back again once the rewind stops asking.

| Option | Why not |
|---|---|
| Let a range begin if its own keys are few | A purge of a thousand small ranges would take the whole reserve again. |
| Let any deletion begin that one range has room for | A purge in pieces would take the disk down to a quarter of the reserve. |
| Refuse at the prepare | A purge's first range is what holds the others back, and it has not begun then. |
| Go on for any request that waits | One retrying reader would undo the earlier fix. |

**Tests.** `TestCrampedDiskHoldsNoSmallDeletionBack`, `TestDeletionFromWhenThereWasRoomCountsOnlyOnceItIsDue`, `TestCrampedDiskHoldsNoDeletionBackWhileARewindWaitsForIt`, `TestDeletionThatIsHeldBackHoldsNoOtherUp` and, with the tag `long`, `TestPurgeOnFullDisksHoldsUpNoSmallDeletionAndCanBeRewound`.
On real processes both forms pass, and the earlier fix's cases still recover. So did a purge of 1 GiB whose rewind took the disk down to a quarter of the reserve and was then cancelled, in two runs.

**Cost.** Deletions may take one more thirty-second of the reserve. A rewind of a purge that does not fit spends the disk, so other deletes are refused until it is cancelled or space is freed.

**Still open.** A committed deletion must store all its keys before a rewind can fence them. If they do not fit, the rewind waits for free space: `TestPurgeThatDoesNotFitIsRewoundOnlyOnceThereIsRoom`.
A preview is a read, so it waits for a deletion that is held back even if that would fit.
