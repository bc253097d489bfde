# A limit that took long to reach passed for an outage

**Found by** `TestConditionsThatReadTheSameKeysOverAndOver`, under the race detector on a busy machine.

**How it showed.** A transaction whose conditions were past the limit on work was tried for a minute, and then failed as unavailable.

**Cause.** Reaching the limit took over the 10 s for which a leader accepts a try. So it threw the verdict away and asked for a new try, which ended in the same way.

**Fix.** A try that has become too old still reports the limit, if no earlier copy of it can have applied. It costs nothing. One with an idempotency key, or after an unanswered try, is refused as before.

**Test.** `TestLimitThatTookLongToReachIsReported`. The test that found it is unchanged.
