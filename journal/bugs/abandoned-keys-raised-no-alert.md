# Abandoned keys raised no alert

**Found by** an independent test with a real Prometheus.

**How it showed.** Two nodes were given up with their ranges. Those keys could not be served, and no rule was pending or firing.

**Cause.** Abandoned ranges do not count as unavailable, and the rules listed the other kinds of problem by hand.

**Fix.** `EbbRangesAbandoned` pages. `EbbNeedsAnOperator` now takes every kind that no other rule has, so a new kind is covered from the start. It costs nothing.

**Test.** `TestEveryKindOfProblemRaisesAnAlert`.
