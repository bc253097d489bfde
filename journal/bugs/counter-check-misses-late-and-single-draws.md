# The refusal to lower a counter missed a late draw and a single block

**Found by** reading where the check meets the planner's rounds.

**How it showed.** In two cases a filtered rewind lowered a counter without being refused, so numbers could be issued twice.

1. A counter had over 256 good writes, and its first bad draw came in a later round, such as the one inside the fence. A fresh preview of the same history was refused.
2. The only draw since the rewind's time was one bad block.

**Cause.** Both keys were judged by too little of their history. Once the planner holds a long chain, later rounds bring only its new writes, and the ranges reported no trend for those.
The planner holds a chain with no chosen write if another long chain in the range makes it read every written key. In the second case, one write was no trend.

**Fix.** Both now take in the one write before those at hand (`query/trend.go`). New writes of a long chain are judged together with it. A lone rise counts as a draw if that write took the same step.

| Option | Why not |
|---|---|
| Read a long chain whole whenever it gets a chosen write | While a bad deploy still runs, every fence would read all of a busy account's history. |
| Refuse every lone rise | The simplest repair, of one bad deposit, would need a flag. |

The price is one more seek for a key whose only write is a lone rise, and that a lone charge which repeats the last one needs `--not-counter`. Nothing tells it from a block.

**Wrong guess.** The first test had only the counter, a preview and a late draw, and passed without the fix. The index had kept the counter out of the preview's plan.

**Still not refused then.** Uneven blocks drawn beside other writes, and a counter inside JSON. [Most of those are now](../refusing-to-lower-counters.md#closing-what-history-can-tell-apart).

**Tests.** `TestCounterWhoseFirstBadDrawIsInsideTheFence`, `TestSingleBlockIsKnownByTheDrawBeforeIt`, and `TestChargesAreNotTakenForDraws` for the other side.
