# A rewind to a time in a gap wrote a state that never existed

**Found by** an independent test of the operator's tools.

**How it showed.** Two balances were 70 and 130 at a time in a recovery's gap. A read as of then was refused, but a rewind to then made them 100 and 130. A diff from then had a wrong earlier value.

**Cause.** A range compared only a read's own timestamp with its gaps. Rewinds had been let through on purpose, since an idle range can have a long gap.

**Fix.** Whatever needs the state at a time in a gap is refused: a diff's start, a plain rewind, its preview, and an `Unchanged` condition, which had the same fault. The fence checks before a range can be spared, since the lost writes may be all that the rewind should change there.
A filtered rewind or an undo goes on as before. It takes back chosen writes, and claims no state at its time.

**Cost.** A plain rewind to such a time must leave out the gap's keys.

**Test.** `TestNothingGoesByTheStateAtATimeInAGap`. It replaces a test that expected the rewind to succeed.
