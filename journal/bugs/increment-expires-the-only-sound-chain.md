# An increment expired the only sound chain

**Found by** an independent attempt to break the fixes to backups. Release 0.4.0 has it too.

**How it showed.** A bit flips at rest in the newest chain. A restore still worked from the older one, until the next increment succeeded and `--keep` deleted that.

**Cause.** Chains were deleted in two places. Only the pruning of a full destination first verified the chain that stayed.

**Fix.** One function deletes chains, and only those that end before a backup which it has read whole. If the reading finds damage, the run starts again as a full backup.

| When to read | Verdict |
|---|---|
| Within each backup | Not built. A schedule would take no increment for hours. |
| Always in the background | Not built. Without a schedule, the next backup may have another coordinator, or never come, so nothing would expire. |
| **In the background, and a backup without a schedule waits** | Chosen. A schedule's backups all begin on the meta range's leader, which keeps the reading between them. |

**The first fix was not enough.** It used a reading at the schedule's next backup, which may be a day later. An independent attempt to break it flipped a bit in between. Now the end of a reading has the schedule take an increment at once.
The second fix counted a reading's age up to the start of that backup, and another attempt broke it with an outage of the store. Now a reading that is over 10 s old at the deletion is repeated, and a backup acts on one before it copies anything.

**Cost.** One node reads a whole chain for each that expires, which is once a day by default. `backup run --keep` takes that much longer. A change of the meta range's leader begins the reading again, and old chains stay meanwhile. None of this was timed.

**Tests.** `TestChainsExpireOnlyBehindASoundOne`, `TestChainsExpireAsSoonAsALaterOneHasBeenRead` and `TestReadingVouchesForNothingAfterAnOutageOfTheStore`.
