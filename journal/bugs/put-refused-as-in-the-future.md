# A healthy majority refused plain puts and gets as "in the future"

**Found by** an independent test of clocks and restarts. It had very probably failed `TestDatesStayRefusedFromWhenTheTimeWasWrong` once.

**How it showed.** A node that was cut off did not slow its time with the rest. Once it was over a second ahead, a third of the calls of clients that had heard it failed at once.

**Cause.** A client sent the highest clock that it had heard. A leader that was behind that gave the error meant for a time that the user has named, which nobody retries.

**Fix.** The leader confirms that it still leads, and answers that the sender is ahead. A client falls back to the leader's clock and tries again at once. Earlier clients take the answer for an outage, and retry until the time has come.
A read at a timestamp that the cluster itself picked is retried in the same way. See [the time that callers are told](../callers-time.md).

That test had a second race, seen once on a crowded machine. One node had heard that a doubt had ended, and another still called it open. A node that finds an open doubt in a dated epoch now asks the meta range first.

**Cost.** One more round trip each time that a client has heard a clock over 250 ms ahead.

**Test.** `TestClockOfACutOffNodeFailsNoCallElsewhere`.
