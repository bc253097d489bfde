# An interrupted recovery said that nothing had changed

**Found by** killing a surviving node during `ebb ranges recover`, on six real nodes under load.

**How it showed.** The command exited with 1, and `Recover` returned `ErrConflict`, which both mean that nothing has changed. But the lost nodes had been given up for good, and ranges could already have been rebuilt. No data was lost by this.

**Cause.** The request was declared to have no effect, so that it would be sent without a date: a node that has lost the rest may not know the time. The same declaration told the client that an unanswered try does not matter. When the node that ran the recovery died, the client went to another, and passed on its refusal.

**Fix.** The effect `UndatedChange` separates the two meanings. The request is sent as before, but any error after an unanswered try is now "outcome unknown". Making it an ordinary change would have dated it.

**Test.** `TestRecoveryWhoseNodeDiesHasAnUnknownOutcome`. The simulator missed it because it repeats a recovery after any error.
