# A swamped node stood aside from its ranges' last majority (open)

**Found by** an independent test of [the fix for a node that compacts slowly](a-node-that-compacts-slowly-stopped-its-ranges.md).

**How it showed.** One node of three compacted slowly and stood aside. Another was then killed. Two nodes were up, yet every get failed for the 50 s that the test watched. Before that fix, the same run answered them all.

**Cause.** A slow node that was far behind played dead until it had caught up, whoever else had died. Release 0.6.0 has that rule too, but only for a node whose syncs, network or CPU are slow.

**Fix.** Such a node goes on testing its links while it stands aside. If the voters that answer make a quorum of some range only with it, it serves again, and says that it is swamped. Gets were back within 4 s of the kill.
Its leases could not tell it, since it takes no packets while it stands aside.

**Cost.** While a neighbour is dead, all the ranges of a swamped node write at its speed, as they do for one that is not slow.

**What remains.** A node that has stood aside under load lacks the log of that time, and must take it at its own speed before a new leader can commit. With 15 s of bulk writes before the kill, it came back in 4 s, but gets failed for the 42 s that the test watched.
And a node that stands aside still answers tests of its links, so two such nodes of one range do not come back for each other.

**Tests.** `TestWhenAQuorumNeedsASlowNode`, and on real processes `TestASwampedNodeComesBackWhenAnotherDies`, with `-tags long`. `TestGetsWaitForTheLogThatASwampedNodeMissed`, beside that, is expected to fail.
