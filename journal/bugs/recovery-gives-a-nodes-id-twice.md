# After a recovery, a node's id could be given twice

**Found by** an independent test of the operator's tools, as a lead, and then shown in the simulator. It has not been run on real processes.

**How it showed.** Nodes 4 and 5 joined while node 3 was off. Then 1 and 2 were lost, and 3 was recovered while 4 and 5 were off too. Two new nodes got the ids 4 and 5. When the old two started, the new two exited as copies, and every range stopped. Their message says to empty one folder of each pair, and emptying the wrong ones would leave two old disks.

**Cause.** The rebuilt registry has only the nodes that some survivor had heard of, and the next id is its highest and one. Packets name a node by its id alone.

| Option | Verdict |
|---|---|
| Skip 1,000 ids at each rebuilding, as for rewinds | Built. The new nodes kept running, and reads were right. But the old two were made timekeepers, though the registry lacks them, and writes stopped once they were off again. So it also needs them to be recorded as lost when they are first heard of. |
| Have a node stop when it hears that its id has another token | Each of the two hears that of the other, and packets come before any such news. |
| Put the folder's token in each packet | Not tried. It needs a cluster version, and alone does nothing for an id that has not been given again. |
| A record of a lost node for each skipped id | It needs no new field, but the length of the registry sets pauses, relays and the size of each exchange of news. |
| One record of a lost node that stands for a run of ids | Every listing must hide it. It also spreads by word of mouth, so a folder from a recovery that was itself lost could end nodes that are sound. |
| Have each node store the closed ids at the recovery's claim | A run that another has overtaken would close ids that the new registry is already giving. |
| Draw the ids from the clock | They would have ten digits, and operators type them. |

**Fix.** The first and the third option together. The rebuilt meta range records the ids that its registry lacks, up to a round thousand that is at least 1,000 further on, and the policy takes them to every node. Nobody believes news of those ids. A folder that has one is told that it is lost when it asks for the time or for news, which a node of any release does.
That record can be lost too, with a survivor whose disk is from before the first recovery. So once there has been a recovery, packets and requests for the time carry the folder's token, and news counts only if its token is the registry's.

**Cost.** Ids jump, to 2001 in a small cluster. Packets are 10 bytes longer after a recovery of the meta range, and as before without one. Every node that remains must have release 0.6.0.

**Tests.** `TestRecoveryGivesNoIDOfAJoinThatItLost`, `TestForgottenNodeThatKeptRunningLearnsThatItIsLost` and `TestFolderFromALostRecoveryDoesNotPassForItsNamesake`.

**Second reader.** Stricter than the expected failure: no member may stop, and the forgotten folders must serve nothing. `TestSecondRecoveryErasesNothingThatTheFirstReopened` loses the same two nodes as before, by their new ids. `machinesOf` finds a stopped node only by its place, so it panics for one past 2000 and cannot pick the wrong one.
On processes, two recoveries in a row gave the ids from 2001 and from 4001. Listings, the console, placement, timekeepers, draining, removal, a full stop, an erasure, backups and a restore all worked with them.
