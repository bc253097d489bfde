# Pins and feeds could not be changed over HTTP a minute into an outage of the timekeepers

**Found by** an independent test of the clients. It came with [the time that callers are told](../callers-time.md).

**How it showed.** Three of six timekeepers died, and the meta range kept its majority. A minute later, Python's `pin`, `unpin` and `open_feed` failed as expired. The commands worked.

**Cause.** `Ebb-Time` stood still, and both `Ebb-Sent` and `Ebb-Call` come from it.

**Fix.** It is never more than 15 s behind the node's latest reading of the meta range. That range judges those changes and decides every rewind, and a transaction with so old a date is refused.
Following the node's own clock would bring back the bug of a node that is cut off and ahead. A second header would not help the clients of 0.4.0.

**Cost.** In such an outage, a change can be resent for 35 s in place of 50.

**Test.** `TestTimeToldWithoutTimekeepersServesForRecordsAlone`.
