# The black-box test could miss an original's exit beside its copy

**Found by** a review of changed tests. It is a bug of the test, and no run had met it.

**How it showed.** With the original paused until just before its copy was killed, and half a second added to its write of `refused`, the first round failed with "node 2 ended (exit status 2)". The node had done right.

**Cause.** The fault looked for the original's exit once, as soon as the copy was gone. An original that has heard the copy's last answer exits only after that write.

**Fix.** If the copy did not give way, the fault waits up to 5 s for the exit. The exit still needs its status and its reason.

**Test.** The same forced runs pass. They need a patched build, and are not kept.

**Cost.** After a copy that took over, the next fault of a process may come 5 s later.
