# After a recovery from a backup, no backup could be taken

**Found by** an independent test of the operator's tools.

**How it showed.** One node of three was down for 150 s, and the others were lost. After a recovery with a backup, new backups failed for 74 s.

**Cause.** The meta range came back with the survivor's old horizon, and the ranges with the backup's later history. A full backup starts at the horizon. A pin that had been released meanwhile came back, and did the same.

**Fix.** The horizon rises to the start of the backup's history, which the old cluster's had passed. Pins follow [the newest reading](recovery-ignored-a-newer-backups-records.md). It costs nothing.

**Test.** `TestBackupFollowsARecoveryFromAnOldSurvivor`.
