# During an upgrade, an older client can add a check that nodes judge differently (open)

**Found by** an independent test of the gate on expressions.

**How it shows.** A node of 0.6.0 accepts a check with `timestamp()` from any caller but this release's Go client and command. Rows with a bare date are then unjudged in the ranges of older nodes, as they all were in 0.6.0, and judged in the others. It ends with the upgrade.

**Cause.** Neither that caller nor that node has the gate.

**What was considered.** Upgraded nodes [refuse a fix](older-node-let-a-gated-fix-through.md) in this case. To refuse a check would also stop those that 0.6.0 has long run. To leave such rows unjudged on purpose would blame more good writers, only to be uniform.

**Test.** `TestCheckReadsDatesBesideNodesThatCannot`, which is expected to fail.
