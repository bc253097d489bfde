# Rewinds back to back starved writes

**Found by** an independent model's test of limits under load.

**How it showed.** With twelve callers rewinding the same keys, writes there timed out. It is a race: a later run of the same load lost none of 17,525.

**Cause.** A try that was sent before a rewind of its keys is refused. If rewinds come faster than a try travels and waits, every try is.

**Fix.** When a leader refuses a write that has been tried for a second, it arms no rewind of those keys for the next second. Only tries from before a rewind earn that, so writes cannot starve rewinds in turn.

**Test.** `TestRewindsBackToBackDoNotStarveAWrite`.

**A flaw in that test.** It failed 4 seeds in 60, which looked like a hole in the respite. A trace of the leader showed otherwise: in seed 6 it admitted three tries during the first respite, and applied the write 1.4 s into the call.
The simulated network breaks the connection of a slow try one time in two, and it had lost all three answers. No server can get an answer through that. So the test now has two parts, with the same load and deadline.
With sound connections the write must be acknowledged, and with breaking ones it must be in its key's history when the call ends.
