# An erasure missed backups on a share that was not mounted

**Found by** moving a backup folder aside during an erasure.

**How it showed.** The erasure was listed as hidden. The folder's own list lacked it, so a restore would have given the data.

**Cause.** Writing the list creates any folders that it needs, so it succeeded in the empty place.

**Fix.** A destination is recorded as used only after its catalog has been written. One that now has neither a catalog nor a backup holds the erasure up, until it returns or `ebb backup forget` is run.
That first fix left a gap: a backup that ran while the share was away started afresh in the empty folder, and erasures then went there. Such a backup is now refused.
Refusing alone would have been worse. A backup under way writes its files to the empty folder, and would have listed them in a manifest on the share once that was back. So it also forgot its files.
That still missed [a share that goes and returns](share-that-goes-and-returns.md) between two looks, whose fix replaced the forgetting.

**Tests.** `TestAnErasureWaitsForBackupsThatAreNotMounted` and `TestABackupLeavesAShareThatIsNotMountedUnclaimed`.
