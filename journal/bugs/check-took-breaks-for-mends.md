# A check of sums took breaks for mends

**Found by** an independent test of fixes and checks.

**How it showed.** Ten transactions each gave a draft invoice its total, and moved two groups away from zero. The check counted twenty mends and no break, and froze nobody.

**Cause.** A commit that replaced a row which could not be judged was excused whole, on the idea that its steps were not all known. But such a row adds nothing to any sum, so they are known. The simulator's oracle had been given the same excuse.

**Fix.** The excuse is deleted, from the oracle too. Mending a garbled row normally moves its sum back towards zero, and so is a mend by the ordinary rule.

**Tests.** `TestCheckOfSumsJudgesATransactionThatReplacesAnUnjudgedRow`, `TestChecksInStorms`.
