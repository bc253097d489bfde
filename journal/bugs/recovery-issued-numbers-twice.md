# A recovery or a whole restore issued numbers twice

**Found by** an independent test of the operator's tools, on five and seven processes.

**How it showed.** Only a printed line told the operator to move the counters ahead, and it could be missing or late.

- A sound range's acknowledged draws were aborted, because a lost range had their outcome. The command compared only the rebuilt keys with the counters, and said nothing. Up to 12 of 24 counters issued their last number again.
- The command lost its link, and the recovery finished by itself. No later command gave the advice, and a counter that had issued 6 drew 2.
- A service could draw before the operator had acted. And `--advance` missed a counter that was first drawn in the lost time.

**Cause.** The cluster served draws although it could not know the last number.

**Fix.** [Those prefixes are held](../rules-of-counters-in-the-ranges.md#holding-counters) before any rebuilt range serves, until `ebb counters --advance` or `ebb ranges confirm counters`. Status lists them as `counters_held`.
A whole restore holds them all, with those that a later backup has declared.

**Cost.** Draws stop until an administrator acts, even if the survivor lacked nothing. After an advance, new counters under those prefixes start above its number.
A recovery that may lose draws needs this release on every node that remains.

**Tests.** `TestRecoveryHoldsTheCountersOfARebuiltRange`, `TestRecoveryHoldsACounterWhoseDrawItAborts` and `TestWholeRestoreHoldsTheCounters`.
`TestNoNumberIsIssuedTwiceThroughALoss` draws all through random losses and recoveries. It passed 100 seeds, and fails without the hold or without the floor.
