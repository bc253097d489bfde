# A rewind of a transaction that was not in its spans committed, and changed nothing

**Found by** an independent model's test of the fixes to repairs.

**How it showed.** `--only-transaction` with the wrong spans exited with 0, if another write there had the same timestamp, as an import's rows do.

**Cause.** The search for a chosen write tested the tag, the user and the time, but not the transaction.

**Fix.** For such a filter it reads chains, which name their transactions, and not the index's totals.

**Test.** `TestNamedTransactionOutsideTheSpansIsNotFound`.
