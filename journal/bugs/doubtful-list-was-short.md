# The list of doubtful transactions was short, and did not say so

**Found by** an independent test of repairs.

**How it showed.** `--doubtful` said "0 transactions" while a fee rested on an invoice that had gone: once after a repair was put back by undoing its undo, and once because an earlier rewind had taken back the fee's mail.

**Cause.** The search began at the rewind's own time, which for an undo is later than every write that it switches. It also passed over a transaction unless all of it was in force, and over its conditions if the write that keeps them was off. The model had both restrictions too.

**Fix.** An undo searches from the time of the first rewind in its line, and says so if that history is gone. A transaction is listed while any of its writes outside the left keys is in force.
The preview of an undo works out each write's fate from how it stood on either side of the undone rewind. Without that it would list the bad transactions whose conditions are kept in a left key.
The command's JSON now has a line that says when the list may be short. The model's rule is the wider one.

**A wrong step.** The simulator then missed cut transactions whose conditions were on keys that they had put. Those conditions are never stored, and the checker was told not to expect them. An independent test of the fix showed that the list was then short with nothing in its JSON to say so.
Such transactions are now named as unseen (`TestCutTransactionWhoseConditionWasNotKeptIsNamed`). To judge them, every `Update` would have to store its reads.

**Cost.** An undo's search reads more history. Below cluster version 5 its preview searches only as far as before, and says so.

**Tests.** `TestRedoneRepairListsItsDoubts` and `TestTransactionThatAnEarlierRewindCutIsDoubted`.
