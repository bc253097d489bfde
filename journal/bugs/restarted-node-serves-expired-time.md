# A restarted node that was cut off answered times outside the window

**Found by** an independent model's reading of the documents, and shown by its test of the suspected bugs.

**How it showed.** With a retention of 10 s, a node that had been stopped for 30 s started cut off. From 2 s to about 10 s after that it served a time that the others had refused. The value was right.

**Cause.** The node waited two seconds for a fresh policy. It then supposed that the meta range was down, and went by its saved horizon.

**Fix.** Until it hears a policy, it answers "unavailable" for a time older than the retention, unless a pin that it had saved covers the read.
The first try stopped there, and the test still failed: a node that is cut off does not learn the time, so by its clock the read was recent. Until it knows the time, every time is in doubt.

**Test.** `TestRestartedNodeServesNothingOutsideTheWindow`. With the simulator's usual retention of 2 s it passed without the fix, since the node's edge caught up during the wait.

**Cost.** After a restart with the meta range down, the extra history that an outage leaves cannot be read until that range is back. A node that starts cut off served no read of the past but under a pin, and [now serves none](old-disk-served-history-from-before-the-first-erasure.md).
