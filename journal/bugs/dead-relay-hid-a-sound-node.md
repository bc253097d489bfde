# A dead relay made a recovery name a sound node as silent

**Found by** [putting a weakened test back](../strict-tests.md). `TestSecondLossKeepsTheFirstGapOnRecord` had been made to wait 30 s before its first fault. Without the wait it failed 3 seeds of 12. It was shown in the simulator only.

**How it showed.** Two of nine nodes died in a new cluster. The recovery was refused at once, for want of an answer from a third node that was running. Its advice is to start such a node or to name it with `--lost`.

**Cause.** The node that ran the recovery was still reaching the third through a relay, which was one of the two. `Router.Node` then looks for another path, and tried again only if that was another relay. Here the search found the direct path, so the dead relay's error was returned as the node's own. Every request to a single node had that fault.

**Fix.** It also tries again if the detour has ended. As before, that is only for a request that was not delivered or has no effect.

**Wrong guess.** The wait had been put down to ranges that were still moving. The test's range had not moved in any of the three seeds.

**Cost.** A load of one atomic counter for each request to a single node, and a lock while some node is out of reach.

**Tests.** `TestARequestToOneNodeGoesDirectlyOnceItsRelayHasDied`. No recovery in 30 seeds of the first test is now refused.

**A second case.** An independent attempt to break the fix killed the relay within 100 ms of its being found. No new search starts so soon, so that call failed. It now waits until one is due (`TestARequestToOneNodeOutlivesARelayThatDiesAsItIsFound`).
