# An undo after a recovery brought back half a transfer

**Found by** an independent test of the operator's tools.

**How it showed.** A rebuilt range lacked a repair, which was repeated as advised. Undoing the repeat listed no cut, and left balances of 70 and 100 out of 200.

**Cause.** An undo asked only what later rewinds had switched. An earlier one could have switched part of a transaction only if its user had chosen to cut it, until recoveries came.

**Fix.** The undo also asks what was switched by the earlier rewinds that a recovery lists as missed. It keeps those transactions off, or counts them as cut if it may cut.
Doing so for every earlier rewind would have kept two deliberate cuts from being undone in reverse order.

**Cost.** An undo that sees only part of some transaction reads the list of recoveries once.

**Test.** `TestUndoOfARepeatedRepairBringsBackNoHalf`.
