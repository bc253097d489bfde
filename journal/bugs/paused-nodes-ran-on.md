# Paused nodes ran on

**Found by** a run of CI beside three times as much work as the machine had cores.

**How it showed.** `TestAStoppingNodeAnswersEveryCall` paused two nodes of three, and its next put succeeded.

**Cause.** The rig's `Pause` only sent SIGSTOP. Linux hands that to one thread, and the others run until that one is scheduled. On a crowded machine a follower could still log an entry.
This is inferred: the logs cannot show when a node stopped.

**Fix.** `Pause` waits until a thread has stopped, which stops them all. Every test that pauses a node had the same gap. No test changed.
