# A recovery dropped a freeze from the rebuilt ranges

**Found by** reading, in an independent test of the operator's tools.

**How it showed.** In the simulator, the meta range's survivors missed a freeze. Afterwards it was not listed and could not be released. It held in the sound ranges, and not in the rebuilt ones.

**Cause.** Rebuilt ranges get the freezes on record, and the records took nothing from the ranges. They even got a freeze whose release was half done.

**Fix.** Replicas list their freezes, and the rebuilt meta range takes the additions, extensions and releases that it had missed. The survey is a little larger.

**Test.** `TestRecoveredMetaRangeTakesFreezesFromTheRanges`. An independent attempt found that the first fix missed a freeze that was only logged: `TestRecoveryTakesAFreezeFromASurvivorsTail`.
