# Expiry deleted a chain that was being restored

**Found by** an independent test of backups.

**How it showed.** `ebb restore --in-parts` was reading the only chain from before some damage when `--keep` deleted it. Of 60,000 keys, 10,005 stayed damaged, and their good values were gone.

**Cause.** Expiry went by age alone. Nothing told it of a reader.

**Fix.** A reader holds its moment in the meta range, and expiry records there what it will delete. [Holds on backups](../backup-holds.md) has the design.

**Cost.** Each page of a restore reads two more records, and seldom writes one. A held chain takes room until its hold ends.

**Tests.** `TestInterruptedRestoreHoldsItsBackupsUntilItHasFinished`, `TestPreviewHoldsItsBackupsUntilTheyAreReleased`, `TestRestoreThatRacesAnExpiryIsWholeOrWritesNothing` and `TestRestoreThatLostItsHoldDoesNotStart`.
