# A write that was dated by a cut-off node landed on a repair

**Found by** an independent test of clocks and restarts, on real processes.

**How it showed.** One node of three was cut off, and the other two machines were paused for 20 s. A caller kept the highest `Ebb-Time`, and its write was held up. The write arrived 15 s after a rewind of its key, and overwrote the repair.
The Go client had the same fault, and an etcd write was dated by its node's own clock.

**Cause.** Answers carried the node's own clock, which no quorum had reached.

**Fix.** Callers date their changes by [a time that the timekeepers have covered](../callers-time.md).
At first the new date in a range's refusal did not reach the node that told `Ebb-Time`. An independent test had a resent write refused up to 14 times on five nodes. `TestRefusalAfterARewindTellsATimeAfterIt` covers that.
Two kinds of answer still had a clock and no date, which a client must take for those of release 0.4.0: a relay's refusal of a change that is no transaction, and the answers that need no membership, such as a list of backups. A later test of clocks suspected the first from reading. Both now have a date, as `TestNoAnswerOfACutOffNodeDatesAClientAhead` shows.

**Cost.** Responses have one more field. A refusal as too old waits for a round.
On an idle cluster of over three nodes a date is up to about 3 s old, which comes off a try's 10 s. At first it also [stopped HTTP changes that need no timekeepers](http-changes-expired-without-timekeepers.md).

**Tests.** `TestClockOfACutOffNodeDoesNotLengthenAWritesLife` and `TestNodesDateIsRecentAndNeverAheadOfTheQuorum`.
