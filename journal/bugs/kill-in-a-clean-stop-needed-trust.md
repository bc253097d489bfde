# A kill late in a clean stop left the ranges waiting for an operator

**Found by** an independent reading of the restart code, and shown by an independent test on real processes.

**How it showed.** Beside a dead node, another got SIGTERM and then SIGKILL just before it would have exited. After its restart every range asked for `ebb nodes trust`, which a plain kill does not need.

**Cause.** The stop voided the [run record](../run-records.md) before it closed the store, and wrote its own record afterwards. In between there was neither.

**Fix.** The run record stays while the store closes. It is then narrowed to the stop's own tokens, and voided once those are on disk. Each replica has the same single holder in both, so they cannot admit two lives.
Leaving the record as it was is wrong, and is now a planted mistake in `test/models/restarts`.

**Cost.** None.

**Tests.** `TestStopThatIsCutShortRejoinsBesideADeadNode`, `TestCleanStopNarrowsTheRunRecordToItsHolders`, and the model's `TestNoWrongAnswerAfterAKill`.
