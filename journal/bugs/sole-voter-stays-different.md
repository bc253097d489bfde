# A replica that had led alone stayed different for good

**Found by** an independent model's test of suspected bugs.

**How it showed.** After a restored copy had [served alone](sole-voter-serves-from-an-old-copy.md), it kept 40 phantom keys and lacked 35 of 150 later writes, under "Healthy". Other runs ended in a panic on a stamp out of order.

**Cause.** It had used terms and indexes that the real range used for other entries. Raft takes equal positions for equal entries.

**Fix.** No range goes back to one voter, and a sole voter has every committed change in its log. So a sole voter that meets a descriptor with other voters, or another leader, has an old disk.
It cannot tell whether an earlier life led from that disk, so it always throws the replica and its log away, and is rebuilt by a snapshot. The same rule finds halves that it split off alone, when a snapshot of their keys is offered.

**A fix that was not enough.** With only that, the test's range "b".."e" had no leader for ever. The copy had reported its half before it was rebuilt, and the directory never dropped an entry. It now weeds those out by the same rule.
Exiting with advice to empty the folder would have been simpler, but would also stop a copy that had waited as it should.

**Test.** `TestCopyThatRanAloneIsRebuilt`.

**Cost.** Such a copy is sent whole snapshots where the log might have done.
