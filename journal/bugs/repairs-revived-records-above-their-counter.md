# Three repairs revived invoices above their counter

**Found by** an independent trial of [declared counters](../declared-counters.md).

**How it showed.** Each repair succeeded, brought invoices back, and left their counter too low, so that the next draw overwrote one.

| Repair | Cause | Fix |
|---|---|---|
| A rewind with `--dependents undo`. A sweeper had built on the bad write, and deleted a tenant's invoices and its left counter. | The ranges were asked only about the writes that the filter chooses. | Once the plan is solved, they are also asked about the transactions that it discards. A rewind that discards none pays nothing. |
| A plain rewind to just before an earlier one, which had set the counter back before it was declared. | Only writes were taken to lower a number. A rewind is a switch, and no write. | The range walks back through the key's switches too. |
| A restore of `invoice/t7/`, after `counter/t7` was deleted with it. | Only the left numbers inside its spans were compared with the backup's, and a counter is seldom there. | All left numbers are compared. |

For the first, refusing for any transaction that wrote in the spans would have needed no plan. But every mailer that deletes a numbered outbox row would then have blocked the rewind.

A restore cannot tell which transaction lowered a number, since that history has gone. So one tenant's deleted counter now stops the restore of another's keys until `--raise-counters` is given,
and each restore reads the left keys from the backup. A raised counter only skips numbers. The check was at first only in the client, [which left out those of 0.5.0](repairs-revived-records-after-a-separate-deletion.md).

**Tests.** `TestARewindIsRefusedIfATransactionThatItDiscardsDeletedANumber`, `TestAPlainRewindIsRefusedIfItReversesOneThatLoweredACounter` and `TestARestoreIsRefusedForANumberOutsideItsSpans`.

## A restore raised a counter too little

**Found by** reading the code. `--raise-counters` raised a counter to its value at `--at`. One that went from 3 to 7 and was then deleted came back as 3, and issued 4 to 7 again.

**Fix.** For each number that is below the backup's, the node asks the ranges for its falls since `--at`, and takes the highest start. If that history has gone, it reads the key's versions in the backups up to the latest, and asks the ranges from there.
If a gap remains, it refuses and says to use `ebb add`. A restore with no such number reads nothing more than before.

**Not chosen.** Asking this of every left number would also catch one that fell but is not below the backup's. It would read all later backups for each restore, and take an outbox's deleted rows for counters unless it told them apart as a rewind does. That case is a known issue.

**A wrong guess.** The first tests waited only until reads of the past were refused. The ranges keep history a little longer, so those tests never reached the backups.

**Tests.** `TestARestoreRaisesACounterPastDrawsThatOnlyTheClusterHas`, `TestARestoreRaisesACounterPastDrawsThatOnlyTheBackupsHave` and `TestARestoreDoesNotRaiseACounterWhoseDrawsAreForgotten`.
