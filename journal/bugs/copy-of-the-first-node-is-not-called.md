# A copy from a cluster of one served alone with every other node in reach

**Found by** an independent model's test of the core's fixes.

**How it showed.** The first node died, and was rebuilt elsewhere or given up. Its oldest copy was started at its own address with no `--join`. It said "Healthy, 1 of 1", gave stale reads, and all 198 writes that it acknowledged were missing.

**Cause.** A [sole voter](sole-voter-serves-from-an-old-copy.md) listens for 0.9 s, which assumes that somebody calls. Once it shares no range only the meta leader did, every 1 to 3 s, and never if it had left the cluster.
A copy that had begun to serve also went on after it had heard of the others, until each range's descriptor reached it.

**Fix.** Only the first node can have been a whole cluster. Every member of the meta range sends its news to that node's last address four times in those 0.9 s, unless it votes there itself. So no one leader or silent node can delay the call.
A sole voter that hears of a larger meta range goes back to recall, and asks the nodes that it has just learnt of for theirs.

**Tests.** `TestCopyOfTheFirstNodeIsCalled` and `TestCopyThatServesStopsAtNewsOfOthers`.

**Cost.** Up to about twenty small calls or dials a second to the first node's address, for good, even after it has left. The registry does not say whether a cluster began with one node, so all pay it.
