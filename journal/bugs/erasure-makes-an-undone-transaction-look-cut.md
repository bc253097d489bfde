# An erasure made an undone transaction look cut

**Found by** an independent attempt to break [the fix of a rewind's lists](purge-changed-a-rewinds-lists.md). Release 0.4.0 has it too.

**How it showed.** A transaction wrote an invoice and a customer's key, and a repair with `--dependents cut` took all of it back. Once the customer was erased, `--taken-back` called it cut. The data was right. It showed in 5 of 38 random repairs.

**Cause.** The fate was worked out from the listed writes, which lack the erased ones. Too few of them meant "wrote outside the spans".
Reading found two more of the kind. A plain rewind's list did the same, and a cut transaction was called undone if the write that stayed was the erased one.

**Fix.** A repair's list takes the fate from the plan, which sees hidden keys and is checked against the record after a purge. A plain rewind has no plan, so the other keys are searched for each transaction that may lack erased writes.
Its list fails as too old if they have lost that history, by collection or by a purge.

**Cost.** One search of the other ranges for such a page of a plain rewind's list. A list that guessed may now be refused.

**Test.** `TestAnErasureChangesNoFateInWhatWasTakenBack`.
