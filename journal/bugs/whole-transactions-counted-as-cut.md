# An undo counted two whole transactions as cut, and no checker could say that this was harmless

**Found by** checking a record of clients' calls against the promises.

**How it showed.** An undo with `cut`, past the window, left the right keys but counted two cuts where there were none.

**Cause.** That is [the documented answer](undo-that-cuts-calls-a-half-whole.md) when a later rewind has lost its history, provided that both are also counted as unchecked. That record had not kept the unchecked count, so the run itself cannot be judged. The project's own checkers had the same gap: they excused such a cut without looking at that count.

**Fix.** Ebb is unchanged. The story was rebuilt on real nodes, where the two are unchecked and the command says "may have cut". The checkers now record the count, and excuse only as many cuts as Ebb admits to not having checked.

**Tests.** `TestWholeTransactionsThatAnUndoTakesForCutAreUnchecked` and `TestUncheckedReportMayOnlyDoubtWhatWroteElsewhere`.
