# A restore to an earlier moment gave a rewind's id again

**Found by** an independent test of the operator's tools. Release 0.4.0 has it too.

**How it showed.** After `ebb init --restore --at T`, a rewind from after T was in the audit log, but not in `ebb rewinds`. The next rewind got its id, so an `ebb undo 1` that somebody had noted named another rewind. It took only a backup between T and the rewind, which is the usual case.

**Cause.** Rewinds came from the backup that covers T, and the audit log from the latest.

**Fix.** The rewinds and tokens that only the latest backup has are added as cancelled, and the last id is the higher of the two.
Taking every rewind from the latest backup would be shorter. It was not built, because the cluster may have gone back to copies of its disks between the two backups, and only the covering one says what is in the data.

**Cost.** None. The restore read both sets of records already.

**Test.** `TestRestoreToAnEarlierBackupGivesNoRewindsIDAgain`.
