# An undo judged a counter too kindly

**Found by** an independent test of fixes, which suspected the first case from the code. Writing its test suggested the second.

**How it showed.** Both need rewinds from before the counter was declared.

- A rewind took back an add of 10 and an add of -3. An invoice of the first transaction was then rewritten, so the undo brought back only the second. The counter fell from 5 to 2.
- Two rewinds took back puts of 10 and of 7. Both undos ran at once, and each found that it would raise the counter from 5. It went to 10, and then to 7.

**Cause.** The range replayed the counter as if every transaction came back, though other keys decide that. And the coordinator asked only once.

**Fix.** The range works out the least that the counter could hold: each write that the undo may switch counts whichever way is worse. Adds and puts keep order, so that is one pass. The coordinator asks in every round.
I also added a question inside the fence, and removed it when its test passed without it. An attempt already fails if another rewind has changed its keys since its last round.

**Cost.** An undo is refused if it would bring back both a fall and a larger rise. A put that raises the counter covers both, and lets it through.
Judging by the plan's exceptions would be exact, but they change until the fence, and the case needs a counter that was lowered before it was declared.

**Tests.** `TestUndoIsRefusedIfOnlyTheTransactionThatLowersACounterMayComeBack` and `TestOfTwoUndosAtOnceNeitherLowersACounter`.
