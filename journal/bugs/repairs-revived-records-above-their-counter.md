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
