# The undo of a fix lowered a counter

**Found by** an independent test of fixes and counters, on three processes.

**How it showed.** A first incident was repaired by a live restore with `--no-counters`, which brought a counter back at 5. The counter was declared, and drawn to 7.
`ebb undo` exited with 0 and left it at 2, so 3 was issued again.

**Cause.** The undo of a fix is a rewind of the fix's tag. The code that adds the left keys took it for an undo, and added none. The code that refuses an undo took it for a rewind, and did not look.

**Fix.** It is a rewind in both places: it leaves the counters among its keys, whenever they were declared. The client's preview adds the same keys by the same function.
Refusing it, as the undo of a rewind is, would have needed a new query and a gate, and would leave the user with no undo. Only the undo of a rewind cannot leave more than its job did.

**Cost.** The preview of an undo asks for the policy once more. The `ebb` of 0.6.0 still previews such an undo with the counter falling, though the node leaves it.

**Test.** `TestUndoOfAFixLeavesACounterThatWasDeclaredSince`.
