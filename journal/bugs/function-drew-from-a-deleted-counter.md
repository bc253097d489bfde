# A transaction function drew 1 from a deleted counter

**Found by** [the independent check](../independent-check.md), while its author wrote down what a draw must give.

**How it showed.** The manual's function adds 1 to `counter/invoice`, reads it, and writes the invoice of that number. It gave 1, 2 and 3. An administrator forced the counter's deletion.
The function then gave 1, 5 and 6, so invoice 1 was overwritten. Go's `Update` does the same if it adds to what it has read.

**Cause.** [A deleted counter keeps its number](../declared-counters.md#one-rule-for-deletions), but reads as absent. The client works out a function's view of its own add from what it read, which is 0 + 1.
The commit's condition, that the key is absent, held. The node added to the kept number, and nobody compared the two. The rule had foreseen a program that reads and then puts, but not one that reads and then adds.

**Fix.** An add to a deleted counter is refused if a condition of its transaction covers that key. `ebb add KEY 0` brings the counter back, as it does for a put.

| Other way | Why not |
|---|---|
| The clients compare the commit's sums with their own | The wrong invoice has committed by then. |
| A read shows the kept number | Every protocol would need a third state between absent and present, and a program that ignored it would still be wrong. |
| The condition fails | The function would read the same and run again, until its time was up, with no hint of why. |

**Test.** `TestADeletedCounterRefusesADrawThatReadIt`.
