# A repeated undo reversed a later repair

**Found by** an independent model's test of a billing service, repaired by the manual.

**How it showed.** A hasty rewind was undone, and the proper repair followed. `ebb undo 1`, run again from the shell's history, brought the bad deploy back and exited with 0.

**Cause.** An undo chose every write that its rewind had switched and that stood as that rewind left it, whoever had put it there last.

**Fix.** Each state of a write has an author: the switch that made it, or for an undo the author of the state that it restores (`chain/later.go`). A write with another
author is overruled, and the planner makes its transaction an exception, so it is counted and listed as kept. Markers mean what they did, and no cluster version is needed.

**Not chosen.** Refusing any second undo: one that follows a redo is wanted, and so is one that retries what the first had to keep. Changing the roles in `Assign`: replicas of two
builds would then read one marker differently.

A later test of repairs took an undo after a redo for a breach of the manual, which had not mentioned that case. It does now.

**Tests.** The model has the rule (`TestStories`), `checkUndo` states it without the model's terms, and `TestRepairsEqualTheEagerModel` fails without the fix.
