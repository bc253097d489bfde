# The test of an expired `--leave` could meet a replica that still had the history

**Found by** one failure of `TestExpiredLeaveHalvesNoTransaction` on a crowded machine, whose output was not kept.

**How it showed.** Load alone did not bring it back in 192 runs. With one node at a time paused for up to 3.5 s, 4 of 102 runs failed.
Three got the refusal that names the keys outside, and the fourth got no advice to leave more. Those are the answers while the history exists.

**Cause.** The test waited until one preview said that the history was gone. A planner reads the left keys at an old timestamp, so any replica may answer, and the next preview could ask one that lagged.

**Fix.** The test first asks each replica until it has given up that history. Its commands and checks are the same. Under the same pauses, all of 137 runs pass.

**Wrong guess.** Waiting for a time after the last write hung in 5 of 137 runs: an idle range need not give that time up.

**Its neighbours.** The tests that waited for one refusal of an undo now wait for every replica too. This was found by reading, and not reproduced.
A lagging replica could fail `TestUndoThatCutsCallsNoHalfWhole`, and could let the tests of pins pass on history that no pin had kept.
