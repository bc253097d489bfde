# `ebb txn` showed a failed read as an absent key

**Found by** an independent model's test of the clients.

**How it showed.** After a failed condition, a read that timed out gave `"reads":[]` and exit code 6.

**Cause.** The read's error was dropped if there was another already.

**Fix.** The read's error is reported, and no list of reads is printed.

**Test.** `TestFailedReadIsNotAnAbsentKey`.
