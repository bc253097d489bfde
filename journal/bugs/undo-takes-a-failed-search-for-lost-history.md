# A pinned undo took a failed search for lost history

**Found by** an independent model's test of the clients, once, just after a cut link. That run was not repeated. Reading found this cause, and a test shows it.

**Cause.** When another rewind's history has gone, an undo searches the pinned keys for the rest of its transactions. The search dropped its errors and ended after 10 s. So a range without a leader, or a long search, ended in the refusal for lost history, which is final.

**Fix.** A search that stands between the undo and that refusal has no time limit, and its failure is the plan's. The rewind then tries again.

**Test.** `TestAnUndoDoesNotTakeAFailedSearchForLostHistory`.
