# One slow clock had a day of dates refused

**Found by** an independent test of the core, on real processes. [An earlier fix](date-after-a-fast-start-missed-a-write.md) caused it, and it was never released.

**How it showed.** Only the meta range's leader had its wall clock set back by a day, and it was cut off for 2 s. In about one such cut of ten, the whole day's dates were refused from then on.

**Cause.** Without a majority of answers, the lag went by all the clocks that had answered, and the leader had heard only its own. Its record of the doubt committed once the link was back.

**Fix.** No lag is recorded unless as many nodes have answered as make a majority of the meta range. Demanding a majority of all nodes would miss a real lag while most are down and the rest still write.

**Test.** `TestCutOffLeaderRecordsNoLagOfItsOwnClock` holds the rule.
