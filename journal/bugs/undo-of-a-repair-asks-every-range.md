# The undo of a repair that left keys depended on every range

**Found by** an independent model's test of the fixes to repairs, in three forms.

**How it showed.** The undo hung while an unrelated range was down. 48 tenants' undos waited for each other's fences for a minute. And an undo whose keys were all pinned
was refused for good, once another tenant's plain rewind had left the window.

**Cause.** A transaction that wrote a left key is not seen whole by the undo, which then asked all keys what had been switched since.

**Fix.** The undo reads its rewind's record. If that is a repair whose account has no transaction outside, it asks only the spans and the left keys (`extentOf`). An undo of an undo follows the records back.

**Not chosen.** Counting the left keys' writes and asking nothing: a later rewind of those keys must still hold the transaction, and their history from before the repair may be gone.

**The rest.** The undo of a plain rewind, or of a repair that cut transactions, still hung, since nothing records where their other writes are. But only a later rewind can have switched those, and each has a record.
If the ranges have not all answered in 50 ms, the undo reads the records, and from then on asks only where they reach. Reading them first would put every record ever made inside each fence.

**Tests.** `TestAnUndoAsksOnlyWhereItsRepairsTransactionsWrote` and `TestUndoOfAPlainRewindWaitsOnlyForRangesThatLaterOnesReached`.
