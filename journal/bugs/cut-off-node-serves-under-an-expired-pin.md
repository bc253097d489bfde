# A node that was cut off answered under a pin that had expired

**Found by** an independent model's check of a record against the promises.

**How it showed.** Two gets were answered 18 and 28 s back, with a retention of 10 s. The values were right. The only pins over their keys, of a scan and of a preview, had long gone.

**Cause.** A node goes by its last copy of the pins, and only the meta leader looked at their expiry.

**Fix.** While the next policy is overdue, a read outside the window needs a pin that has not expired, and is otherwise unavailable, since the pin may have been renewed. A reader that holds a pin of its own is not asked,
so a long scan outlasts an outage of the meta range.

**What cannot be closed.** Such a node cannot hear of a release. Refusing under every pin would take a pinned incident's history away whenever the meta range is down, which the manual promises that it does not.
The answers are complete, since a node collects by the same copy.

**Test.** `TestCutOffNodeServesNothingUnderAnExpiredPin`.
