# A restored cluster's records promised history that it lacked

The meta range's horizon and pins promise that the ranges can be read from some time. A restore broke that promise in three ways.
The simulator missed them because its restored clusters keep their settings and take no backups.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restore with `--retention 7d`, every backup failed as too old, and would have for six days. | The horizon was seeded at now minus the retention, before the restored history. | It is seeded no earlier than that history. | `TestBackupAndRestore` |
| The same, for as long as one restored pin lasted. | The pin had been added after the full backup, under the cover of a feed's pin, whose history a backup does not take. | A restored pin starts no earlier than its keys' history. | `TestRestoredPinClaimsNoMoreThanTheBackupHas` |
| An undo that a pin kept in the old cluster was refused in the new one. | A full backup copied a pin's keys from its time, and not the earlier history that it keeps for undos. | The backup takes that too. | `TestRestoredPinKeepsItsUndo` |

Simply copying from `KeepsFrom` would not do. It holds only what the keys still had when it was set, so a pin that came too late would make every full backup fail.
The coordinator first asks the ranges how far back they go. `TestBackupCopesWithAPinThatCameTooLateForItsUndo` covers that.
