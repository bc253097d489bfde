# An undo was refused beside a rewind that had run for a whole window

**Found by** the simulator, in one seed of 100,000 (4097871 at `b14c1fb`), with a retention of 1.7 s.

**How it showed.** The undo of a rewind that took part of a transaction was refused: "a later rewind may have switched other writes … and its history is gone". No later rewind had committed that long ago.

**Cause.** A rewind that is undecided may already have chosen its timestamp, and its record said only when it was asked for. So the undo looked at its keys from then on.
It also read the keys of all later rewinds from the time of the earliest. So one old rewind of pinned keys made it ask for lost history of every other's.

**Fix.** The record says when its attempt began to fence. Each key is read only from the first rewind that reaches it.

Waiting for the other rewind would have needed no new field, but that one may be stuck on a range that the undo does not need.

**Tests.** `TestAnUndoNeedsOnlyTheHistoryThatLaterRewindsCouldHaveChanged` and `TestARecordSaysWhenItsAttemptBeganToFence`.

**Cost.** A new field in the record, from cluster version 3. An undo that goes by the records makes one pass for each later rewind that reaches new keys.
