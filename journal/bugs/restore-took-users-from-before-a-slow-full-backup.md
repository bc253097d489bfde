# A restore took its users from before a slow full backup

**Found by** a review of [the fallback to earlier records](every-moment-needed-the-newest-backup.md). It was shown on hand-made manifests, and not on processes.

**How it showed.** A full backup of the moment 200 finished at 400, and the chain before it got an increment at 300. Until the next increment, every restore took the users of 300, so a token revoked at 350 worked again.
If a copy lacked the full backup's records, nobody was suspended. If it lacked the list of an erasure that only the full backup knew of, it was not refused.

**Cause.** The latest backup was taken to be the one with the latest moment. But records and erasures are read as a backup finishes.

**Fix.** Later chains are looked at too, and the latest records win. Users are suspended if damage was passed over on the way.

**Test.** `TestUsersComeFromTheBackupThatFinishedLast`.
