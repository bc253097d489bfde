# A rewind's record said that it was undone while it was in force

**Found by** an independent model's test of everyday use.

**How it showed.** An undo that changed nothing was named as having undone the rewind, and hid the undo of the first undo.

**Cause.** Only the latest undo of each rewind was followed, whatever it had done.

**Fix.** Every undo that changed something is listed, with its effect.

**Test.** `TestRecordSaysWhetherARewindStands`.
