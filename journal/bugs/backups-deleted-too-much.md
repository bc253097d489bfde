# Backups deleted what nobody had asked them to

Reading each path that leads to a deletion found four mistakes. Random faults had found none, since a restore of the newest chain still worked.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A backup to a folder that had `data/2025` deleted that, without `--keep`. | Any number below the newest full backup's timestamp counted as an abandoned backup. | Only timestamps since the cluster began count. | `TestBackupLeavesFoldersThatItDidNotWrite` |
| After `backup run --keep` had failed, a run without `--keep` deleted old chains. | Only success cleared the setting from the job's record. | It ends with the last request that is waiting, however that ends. | `TestFailedBackupLeavesNoKeepBehind` |
| A step of the clocks by a day deleted a chain that was a second old, under `--keep 1h`. | Ages went by cluster time alone. | They also go by paced time, as those of pins do. The price is that chains stay longer after a jump or a full stop. | `TestClockStepDeletesNoBackup` |
| Two jobs reached one folder, one through a symbolic link. Backups that were reported as written had lost files. | Each took the other's unfinished full backup for an abandoned one. | A sweep leaves whatever another job may still be writing. | `TestBackupLeavesTheFilesOfAnotherJob` |
