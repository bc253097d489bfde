# An undo with `cut` counted half of a transaction as whole

**Found by** the simulator, in about 1 of 2,000 new seeds.

**How it showed.** An undo with `--dependents cut` brought back a transaction whose other writes a later rewind had switched off. It counted that as undone, and not as cut. The data was what `cut` asks for.

**Cause.** The later rewind had left the window, so the undo could not see what it switched. Without `cut` it is refused. With it, it went on as if nothing had been switched.

**Fix.** Each transaction that the undo has seen only in part is then counted and listed as cut (`countTorn`). `Account.Unchecked` says how many of them may be whole after all.
If the history goes between two rounds, the plan is made again. The listing of a committed rewind is too old once it has unchecked cuts and their total is not its record's.
At first any other total was enough, which refused the second release's undos whose records had missed a cut (`TestRecordThatMissedACutIsStillListed`).

**Cost.** Some whole transactions are listed as cut. The model allows that only for one with writes elsewhere, after a later rewind that has left the window. It never allows a cut to be missed.

**Test.** `TestUndoThatCutsCallsNoHalfWhole`.
