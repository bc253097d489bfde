# A saved revert missed a counter that had fallen since

**Found by** an independent test of fixes and counters, on three processes.

**How it showed.** A tenant's invoices were deleted, and their revert was previewed. The tenant's counter was then forced to 0. `ebb fix --apply` revived the invoices, and the next one overwrote invoice 1.

**Cause.** The job looked for fallen numbers only up to the fix's snapshot, which a saved preview keeps for a day. The snapshot says which writes are chosen. It has nothing to do with what a counter holds at the commit.

**Fix.** Each attempt looks up to the present, as a rewind does. It goes on from where the attempt before stopped.

**Test.** `TestRevertFromAnOldSnapshotSeesACounterThatHasFallenSince`.
