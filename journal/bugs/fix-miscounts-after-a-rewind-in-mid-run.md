# A fix miscounted if a rewind came between a lost answer and its repeat

**Found by** `TestFixesInStorms`, in one storm of 240. A fix had written a key after the last write that its record showed. No value was wrong.

**Cause.** A node committed a group, and its answer was lost. A rewind then took the chosen transaction back in another key. The repeated request counts a group that is done by working it out again, and now found none.

**Fix.** Any version of the fix's own now counts towards the record's first and last times. The counts of what it fixed and kept can still be off by such groups. Exact ones would need each version to name its group's members.

**Test.** `TestOwnWriteIsOnRecordThoughItsTransactionNowStays`. The storms check the counts only in runs without rewinds or erasures.

**Gone with its design.** A fix now [commits at one timestamp](../drafts.md), and has no groups to repeat. That test went too, and the storms check the counts beside rewinds as well.
`TestFixCountsRightlyAfterALostAnswerAndARewind` plays this very case, and needed no change to the product: a round's counts are of its own timestamp, and the next round takes the rewind.
