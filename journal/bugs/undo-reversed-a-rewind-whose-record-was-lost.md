# An undo reversed a rewind whose record a recovery had lost

**Found by** the work on [rulings](undo-reversed-a-rewind-that-found-the-keys-right.md). Release 0.6.0 has no rulings at all.

**How it showed.** A hasty plain rewind took a bad write back, and a rewind by its tag then found it off already. The meta range was recovered from a survivor that lacked the second job. The undo of the first brought the bad write back.

**Cause.** Only its record says what such a job wants, and a missing record passed for no job.

**Fix.** After a recovery of the meta range, the preview and the start of an undo of any earlier job are refused, until `ebb ranges confirm repairs`. Repeating a lost job first gives it a record again.

| Option | Verdict |
|---|---|
| Let a job that only the ranges know of hold all keys | It can never be undone, so it would hold for good. A job that no surviving range heard of would still be missed. |
| Refuse only if such a job is known | It takes the others for absent. |
| Make `confirm resends` say this too | Those who give that word need not have looked at the repairs. |

**Cost.** One more step after such a recovery, if an earlier job must be undone. Each undo reads one more record, before its fence.

**Test.** `TestUndoWaitsWhileALaterRewindsRecordMayBeLost`.
