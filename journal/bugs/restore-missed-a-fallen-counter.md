# A restore missed a counter that had fallen

**Found by** reading the code of [an earlier fix](repairs-revived-records-above-their-counter.md).

**How it showed.** A counter was 3 in the backup, rose to 7, and was set to 5. Even with `--raise-counters` the restore left it there, and 6 was issued again. So it did for a counter that was born after the backup.

**Cause.** The restore looked into history only for the numbers that were below the backup's.

**Fix.** A declared counter [keeps its number when it is deleted](../declared-counters.md#one-rule-for-deletions), which needs no history. For the other falls, the restore asks the ranges about every left number, and reads the later backups for the time that they lack.
Those are searched in full only up to 32 MiB of such keys, and otherwise for the numbers that are below the backup's. A counter at or above the backup's covers every record that the restore brings back, so a gap in history refuses nothing for it.

**Tests.** `TestARestoreRaisesACounterThatFellButIsNotBelowTheBackups`, `TestADeletedCounterKeepsItsNumberPastTheWindow` and `TestADeletedCounterGoesOnFromItsNumber`.
