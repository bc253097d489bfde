# An undo revived a counter below its floor

**Found by** an independent test of the counters. Release 0.6.0 issued the numbers again too, having no floors.

**How it showed.** A rewind from before the declaration had removed a counter. After a whole restore and an advance by 1000, the undo of that rewind brought it back at 2, and 3 was issued again.

**Cause.** The undo was judged by the key's own history, in which any number is a rise from nothing. A floor is only in the rules, and counts only while the counter has no key.

**Fix.** The question carries the prefixes that may have lost draws. An undo that could give a key to a counter under one is refused, and says to run `ebb add KEY 0` first. Its adds then count on top of the floor.
It does not compare the revived number with the floor, since a prefix that is still held has none yet, and an advance may end while the undo runs.

**Cost.** Such an undo is also refused if the counter would come back above its floor. `ebb ranges confirm counters` ends that.

**Test.** `TestUndoRevivesNoCounterBelowItsFloor`.
