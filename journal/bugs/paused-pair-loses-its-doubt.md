# A paused pair's doubt goes with the node that acknowledged its write (open)

**Found by** an independent model's last check of the clients' record, which also read [the fix before](paused-pair-drops-its-notes.md).

**How it showed.** One node of three was cut off. The other two were paused with their clocks for 20 s, one had its wall clock put right, and they took a write. The node that acknowledged it was killed, the other restarted, and the cut healed.
A date from 10 s before the write then had it, until the first node returned. If that came back with an empty disk, it stayed so. Four runs of four showed it.

**Cause.** A note that a restart makes final is written at a node's first acknowledgement. A follower among three acknowledges nothing, and that it had company is only in its memory. So the write is on two disks, and the doubt on one.

**The fix that failed.** I marked the note on disk as soon as the node had company, which is one line. `TestCutOffPairWithWrongClocksLeavesNoDoubt` then failed on every seed that I looked at:
a pair with one wrong clock that only restarts in turn had its sound dates refused for good. That takes far fewer faults than the bug, so I undid it.

**Not tried.** Marking the note when the node stores a user's write under it. The follower's answer would have to wait for that mark, on the path of every write, and there was no time left to test such a change.

**Test.** `TestPausedPairLosesItsDoubtWithOneNode` is expected to fail.
