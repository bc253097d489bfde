# A repair of pinned keys was now and then refused for a key that it left

**Found by** `TestPinningTheDamageIsEnoughToRepairIt`, which failed once in CI.

**How it showed.** The refusal said that the transaction had written outside the spans, and named the counter under `Leave`.

**Cause, by reading.** Left keys whose history has gone are taken out of the plan's list. The search that says where a transaction wrote starts later than the
plan's own reading, so it could still read them. It marked the transaction as found, and the next round refused it.

**Fix.** Searches pass over those keys too.

**Test.** Only the one that found it. The range's threshold must fall in the milliseconds between the two times, and I did not stage that.
