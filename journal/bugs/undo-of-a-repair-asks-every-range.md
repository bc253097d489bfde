# The undo of a repair that left keys depended on every range

**Found by** an independent model's test of the fixes to repairs, in three forms.

**How it showed.** The undo hung while an unrelated range was down. 48 tenants' undos waited for each other's fences for a minute. And an undo whose keys were all pinned
was refused for good, once another tenant's plain rewind had left the window.

**Cause.** A transaction that wrote a left key is not seen whole by the undo, which then asked all keys what had been switched since.

**Fix.** The undo reads its rewind's record. If that is a repair whose account has no transaction outside, it asks only the spans and the left keys (`extentOf`). An undo of an undo follows the records back.

**Not chosen.** Counting the left keys' writes and asking nothing: a later rewind of those keys must still hold the transaction, and their history from before the repair may be gone.

**What remains.** The undo of a plain rewind or a repair that cut transactions at the edge of its spans still asks every range, since nothing records where the rest is.

**Test.** `TestAnUndoAsksOnlyWhereItsRepairsTransactionsWrote`.
