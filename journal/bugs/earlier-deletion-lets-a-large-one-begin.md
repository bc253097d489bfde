# A small earlier deletion in each range let a large one spend the disk

**Found by** an independent model's test of the core, which tried to break [an earlier fix](waiting-deletion-starves-compactions.md).

**How it showed.** A transaction deleted 300 keys in each of 44 ranges. Another program then filled the disk, and 1.2 GiB of keys were deleted. That went on until the disk was spent, and no room came back after the retention was lowered.

**Cause.** A range that has begun must go on. Any deletion there that awaited collection passed for that beginning.

**Fix.** A range counts as begun only if a large deletion has written there at or above the lock's stamp. That is the lock's own, or one whose collection it holds up.
A flag on the lock would have made the second of two deletions in a range wait for a collection that its own lock prevents.
A leader also judges a deletion's size once, so that a small one does not stop for a few long keys at its end.

**Test.** `TestOtherDeletionsInARangeLetNoLargeOneBegin`. On real processes the case now waits, and ends within a minute of the retention being lowered.

**Not fixed.** From reading, a restart forgets what deletions have written. So each one lets a waiting deletion take one more range, or a thirty-second of the reserve. Enough restarts would spend the disk.
