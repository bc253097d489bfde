# After a cut had healed, new links hid a node's queue from its clients

**Found by** `TestSwampedNodesRecoverFromALostZoneWithHotKeys`. Its worst seconds came after the zone had returned, with queues of 40 to 80 ms where there had been 20 during the cut.

**Cause.** The returning nodes dialled afresh, inside the queue, and took their first round trip of 25 to 40 ms for distance. A node tells its clients of the *least* queue on its links. So while round trips took 70 ms it told them of 23, and they hardly rested. Those links also had wider windows.
[An earlier design](../fewer-packets-in-a-queue.md) had learnt this lesson, and the credits that replaced it forgot it.

**Fix.** A link takes over the distance of the last one to the same address. A node that has restarted still has none to take over.

**Test.** `TestALinkThatIsMadeInsideAQueueShowsIt`.
