# A check's revert undid a mend in the same transaction

**Found by** an independent test of checks' advice.

**How it showed.** One transaction broke a row and mended another. The printed revert took both back, and said nothing of the row that failed again.

**Cause.** `--breaks-of` looked only at the rows that a transaction broke.

**Fix.** If the chosen transactions wrote any other row of the check, their revert is previewed, and those rows are judged as it would leave them. If one would newly fail, `--breaks-of` refuses and names it, and the check offers no revert.

**Not chosen.** Asking whether each row failed just before its transaction needs no preview. But it misses a row that passed both before and after, and that a later write has changed in another field, so that only the merged value fails.

The first fix previewed only a whole revert. Under `--dependents cut` and a narrow prefix, that left the transaction and saw no harm, while the repair took the mend back. A plan that cuts or discards is now judged both as a revert and as a rewind.

**Cost.** One more listing of the chosen transactions, and one more preview if they wrote other rows of the check. A revert of some fields is judged as that of all would be. `--transactions-from` is the way past a refusal.

**Tests.** `TestRevertOfBreaksBreaksNoOtherRow` and `TestCutOfBreaksBreaksNoOtherRow`.
