# A check's revert undoes a mend in the same transaction (open)

**Found by** an independent test of checks' advice.

**How it shows.** One transaction breaks a row and mends another. The printed revert takes both back, and says nothing of the row that fails again.

**Cause.** `damageIn` looks only at the rows that a transaction broke.

**Not fixed yet.** No attempt has been built. To try: judge every row of the check as the preview would leave it, and withhold the offer if one newly fails.

**Test.** `TestRevertOfABreakUndoesItsTransactionsMend` is expected to fail.
