# A second recovery repeated an erasure that the first had lost

**Found by** an independent attempt to break the fixes to recoveries.

**How it showed.** A recovery lost an erasure that was still hiding, and its keys took writes again. A second one, with `--backup` and no survivor of the meta range, took the erasure from the backup's list, and erased those writes in every range. With a survivor, only the ranges from the backup lacked the keys. They refused them as erased, though the cluster listed no erasure and the gap did not cover their earlier writes.

**Cause.** Erasures were exempt from the rule that the newest reading wins, since their list only grows. A recovery can shorten it.

**Fix.** A backup's erasure is taken up only if it is newer than all that the nodes and the meta range's survivor have read. For the keys of an older one that the cluster lacks, the backup is no source. They come from a survivor, however old. Without one the recovery names them and needs `--allow-empty`, and their gap is all of time.
An independent attempt found that an operator's repeat of the lost erasure then counted as lost too, so a list now keeps the later request's time.
A rebuilt meta range now also keeps the nodes' word on which erasures are due, since repairs go by that.

| Option | Verdict |
|---|---|
| Date the loss by the first recovery's record | The first fix. That record can be lost too. |
| Date it by the ranges' gaps as well | The second fix. It misses a recovery of the meta range alone, and ranges that are lost again. |
| Load the keys in spite of the list | A backup lacks them from the first node's hiding on. |
| Refuse the whole backup | It may be the only source of other keys. |

**Cost.** Such a recovery may need `--allow-empty`, and makes a range for each erased span. If the last reading fell between an erasure's request and its commit, it counts as lost, and the confirmation names it.

**Tests.** `TestSecondRecoveryWithoutATraceOfTheFirstErasesNothing`, `TestBackupIsNoSourceForTheKeysOfALostErasure`, `TestRepeatOfALostErasureDoesNotCountAsLost` and `TestRebuildKeepsAnErasureDue`. `TestSecondRecoveryWithoutAMetaSurvivorErasesNothingEither` and the finder's scripts now allow those keys to be empty, where they had been lost unnamed.
