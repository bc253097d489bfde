# Two `nodes lost` at once took a range's last majority

**Found by** an independent model's test of the core's fixes.

**How it showed.** Two of a range's nodes were off, and both commands ran together. Both succeeded, and the range never served again, though every disk came back.

**Cause.** My guard looked at the registry before the transaction that changes it, so each command saw the other node as still there.

**Fix.** The transaction repeats the check against the registry that it commits on. While the meta range is down there is no transaction: the check is
repeated after the node has heard from most others, which narrows the race and does not close it.

**Test.** `TestLossesAtOnceLeaveAMajority`.
