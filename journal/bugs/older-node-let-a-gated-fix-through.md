# A node of 0.6.0 let through a fix that was to wait for the upgrade

**Found by** an independent test of [the gate on expressions](../results-of-expressions.md#during-an-upgrade). No release had it.

**How it showed.** One of three nodes was upgraded. Sent to another, `total=string(decimal(value.total) + 0.5)` committed `"13"` in some ranges and `"13.00"` in the rest. A check with `timestamp()` was accepted the same way.

**Cause.** Only the node that took the request had the gate.

**Fix.** At cluster version 6, an upgraded node refuses to compute such a fix for its ranges. So the fix fails whole, or only older nodes compute it. The Go client and the command hold back a new check that reads times.

| Option | Verdict |
|---|---|
| The range says that it is unavailable, and the fix waits | The fix could keep what older nodes had computed, and add the rest by the new rules later. |
| Upgraded nodes compute by the old rules until the gate opens | It keeps two sets of rules, and the gate can open during a fix. |
| Ranges refuse such checks too | A range cannot tell a new check from one that 0.6.0 has long run, which would stop for the whole upgrade. [That part is open](older-client-adds-a-gated-check.md). |

**Cost.** Such a fix fails if a node is upgraded while it runs, or if a range's node has not yet heard that the last one has been. This client adds no new check that reads times to a cluster of 0.6.0.

**Tests.** `TestRangeRefusesAGatedFixThatAnOlderNodeAccepted` and `TestClientAndNodeEachHoldBackAGatedCheck`.
