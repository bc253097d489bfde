# Expiry deleted a chain that was being restored

**Found by** an independent test of backups.

**How it showed.** `ebb restore --in-parts` was reading the only chain from before some damage when `--keep` deleted it. Of 60,000 keys, 10,005 stayed damaged, and their good values were gone.

**Cause.** Expiry went by age alone. Nothing told it of a reader.

**Fix.** A reader holds its moment in the meta range, and expiry records there what it will delete. [Holds on backups](../backup-holds.md) has the design.

**Cost.** Each page of a restore reads two more records, and seldom writes one. A held chain takes room until its hold ends.

**Tests.** `TestInterruptedRestoreHoldsItsBackupsUntilItHasFinished`, `TestPreviewHoldsItsBackupsUntilTheyAreReleased`, `TestRestoreThatRacesAnExpiryIsWholeOrWritesNothing` and `TestRestoreThatLostItsHoldDoesNotStart`.

The test of the race did not expect the refusal between an expiry's record and its catalog, which says "has expired", and failed once other changes had shifted its timing. It now accepts that, if no part was written.
`TestHoldOfAReadEndsByItselfAfterAnHour` lets a hold lapse. No test waits for the week.

**Independent test.** On three nodes, three restores of 40,000 keys raced an expiry while the meta range's leader was killed. All ended whole.
Another cluster's whole restore was paused while the owner expired its chain, five times. One ended whole. Four failed, and the same nodes then restored the latest moment.
