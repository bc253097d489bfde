# A recovery ignored a newer backup's settings, pins and erasures

**Found by** an independent test of the operator's tools.

**How it showed.** While one node of three was away, the retention rose from 20 s to 48 h, and a backup saved that. After a recovery with that backup it was 20 s again, and the history expired. Erasures that the backup listed were forgotten too.

**Cause.** Each kind of record had its own rule. Settings and erasures never came from the backup. A node's old pins could replace the backup's, and a freeze that the backup knew to be released came back.

**Fix.** Every source gives dated readings, which say of which kinds they have all records. `meta.Rebuild` lays them over the survivor, oldest first. Erasures are united by their keys.
The survivor now counts as of the end of its log, since a reading from just before that could undo its last changes.

The node that rebuilds the range reads the backup itself. Its records used to go in one request, so a recovery failed if they passed 60 MiB.

**Cost.** The records are read twice. The steps between nodes have changed, so every node that remains must run 0.5.0.

**Test.** `TestRecoveryTakesEveryKindOfRecordFromANewerBackup` and `TestRecoverySendsNoBackedUpRecordsInARequest`.
