# An undo did not name a cut transaction as unseen

**Found by** two seeds of the simulator.

**How it showed.** A payment put two keys, on a condition about the first. An undo took back that put and the write beneath it, and the other put stayed. The undo's doubts did not name the payment, nor say that the list was short. No data was wrong.

**Cause.** No condition is kept on a key that a transaction puts, so [such transactions are named as unseen](doubtful-list-was-short.md). But only a put that was off already counted. An undo can itself take back part of a good transaction, if it cuts or if the first rewind in its line did.

**Fix.** A put that the undo takes back counts too, if it lies above another switched write. As before, the client drops the transactions of which nothing is left.

**Test.** `TestCutTransactionThatAnUndoTakesBackAgainIsNamed`.
