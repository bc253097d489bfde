# An undo with `cut` can count half of a transaction as whole (open)

**Found by** the simulator, in 2 of 4,000 new seeds.

**How it shows.** An undo with `--dependents cut` brings back a transaction whose other writes a later rewind has switched off. It counts that as undone, and not as cut. The data is what `cut` asks for.

**Cause.** The later rewind has left the window, so the undo cannot see what it switched. Without `cut` it is refused. With it, it goes on as if nothing had been switched.
I read that from one of the two seeds, and the test below shows it. I did not trace the other.

**What a fix needs.** Such transactions should be listed as cut, as a repair does when its left keys have no history. The model must then allow that. It has not been tried.

**Test.** `TestUndoThatCutsCallsAHalfWhole` is expected to fail.
