# An erasure missed backups on a share that was not mounted

**Found by** moving a backup folder aside during an erasure.

**How it showed.** The erasure was listed as hidden. The folder's own list lacked it, so a restore would have given the data.

**Cause.** Writing the list creates any folders that it needs, so it succeeded in the empty place.

**Fix.** A destination is recorded as used only after its catalog has been written. One that now has neither a catalog nor a backup holds the erasure up, until it returns or `ebb backup forget` is run.
A backup that runs while the share is away still starts afresh in the empty folder, and erasures then go there.

**Test.** `TestAnErasureWaitsForBackupsThatAreNotMounted`.
