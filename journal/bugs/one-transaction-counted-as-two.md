# A preview counted one transaction as two

**Found by** seed 60000721, through the simulator's comparison of each plan from the index with the plan from the versions. It was in no release.

**What happened.** A repair that discards dependents was followed by another repair over the same stretch of time. The second preview said that three transactions would be taken back and that three wrote outside the spans, where one and none were right.

**Cause.** A chain from the index is brought up to date by replaying earlier rewinds on it. A rewind that discards sets the lowest bit in the name of every transaction that it lets stay, and `Assign` clears that bit for the next rewind.
The [shortcut for new records](../preview-cpu.md) skipped `Assign` when a write had the same writer as the one before. So a transaction's first key had one name and its other keys had another.

I first suspected the index's encoding, since the transaction was large enough for its count to take a second byte. Printing every fact as it was written and read ruled that out.

**Fix.** The shortcut always calls `Assign`. Clearing the bit in the shortcut would have kept a second copy of that function's work, and the skipping had never shown a gain beyond the noise.

**Test.** `TestRepairAfterOneThatDiscardedNothing`.

**Lesson.** The change went in after the last large batch of seeds, and 2,500 did not find it. A change to the planner needs the whole batch.
