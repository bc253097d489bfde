# The remedy for `earlier_fix` damaged repaired invoices again

**Found by** an independent trial by a billing engineer.

**How it showed.** One deploy blanked addresses, and another spoiled due dates. The first was reverted, and an invoice was paid. The revert of the second was left as `earlier_fix`, for which the manual said to undo that fix and make one of both. The undo blanked the address again, and the joint fix was held in turn, so the invoice ended with both faults.

**Cause.** A fix holds every field of the keys that it has put, since a range cannot tell what it reverted, and reverting twice could refund twice. That held even a revert that had nothing to do with it, and the remedy only added more such fixes.

**Fix.** A revert names the earlier reverts whose records have no writer, no time or no field in common with it. Their writes count as ordinary later writes, so the second deploy is simply reverted. The client makes the list, since a preview's reads go straight to the ranges, and the node that starts the fix checks it against the records. What `earlier_fix` still holds is corrected with `--set` or a draft, and the manual no longer advises an undo.

| Other way | Why not |
|---|---|
| Advise one revert that chooses the earlier fix too, with its tags and fields | It needs no new field. But two plans' filters and fields cannot in general be joined, and it would revert again what someone had deliberately put back. |
| Let a fix hold only the fields that it changed | A fix that reverts a change and its opposite changes nothing, and a second run could then take out just one of them. |

**Cost.** A revert reads one page of the log first, and its start reads up to 32 records. The field needs cluster version 7. A client of release 0.6.0 sends none, and is held as before.

**Tests.** `TestSecondRevertOfOtherDamageIsNotHeldByTheFirst`, `TestOnlyARevertOfOtherChangesIsUnrelated`, `TestFixesInStorms`.
