# A distant node was called down

**Found by** an independent test of the core.

**How it showed.** With one node of three 150 ms away, 21 checks of 21 said that it was slow to answer, whatever `--timeout` was. At 80 ms they pass.

**Cause.** A try of `ebb status` had 3 s. The node gave half of that to the meta range's leader, which waited a third of what it had left for reports. Those take two round trips, and a clean verdict takes them twice.

**Fix.** The try has 9 s, of which the leader gets 4. Scaling the wait by a measured round trip would need a new field, since the client sets the limit and cannot know how far apart the nodes are.

**Cost.** Status waits about a second longer for a node that is connected but slow. In the first two seconds of an outage of the meta range, it can take 4 s.

**Test.** `TestFarNodesAreNotCalledDown`, with round trips of 300 ms.
