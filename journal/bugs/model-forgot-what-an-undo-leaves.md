# The model forgot what an undo leaves

**Found by** a run of about a thousand simulator seeds: 93002353, on a build that was not kept.

**How it showed.** "Wrong account": an undo's doubtful transactions lacked one that the undo had kept off. Only its write to a left key was in force.

**Cause.** The model was wrong. Such a transaction does not count as staying, in Ebb or in the model. But the model asked the undo's own plan which keys are left, and that names none: an undo leaves what its rewind left.

**Fix.** It asks the first plan in the undo's line. With that alone, the seed passes at the same commit.

**Cost.** None in the product.

**Test.** `TestWhatAnUndoKeepsOffIsNotGoodForItsLeftWrites`.
