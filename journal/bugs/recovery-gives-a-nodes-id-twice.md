# After a recovery, a node's id can be given twice (open)

**Found by** an independent test of the operator's tools, as a lead, and then shown in the simulator. It has not been run on real processes.

**How it showed.** Nodes 4 and 5 joined while node 3 was off. Then 1 and 2 were lost, and 3 was recovered while 4 and 5 were off too. Two new nodes got the ids 4 and 5. When the old two started, the new two exited as copies, and every range stopped. Their message says to empty one folder of each pair, and emptying the wrong ones would leave two old disks.

**Cause.** The rebuilt registry has only the nodes that some survivor had heard of, and the next id is its highest and one. Packets name a node by its id alone.

| Option | Verdict |
|---|---|
| Skip 1,000 ids at each rebuilding, as for rewinds | Built. The new nodes kept running, and reads were right. But the old two were made timekeepers, though the registry lacks them, and writes stopped once they were off again. So it also needs them to be recorded as lost when they are first heard of. |
| Have a node stop when it hears that its id has another token | Each of the two hears that of the other, and packets come before any such news. |
| Put the folder's token in each packet | Not tried. It needs a cluster version, and alone does nothing for an id that has not been given again. |

**Test.** `TestNodeWhoseJoinARecoveryLostEndsItsNamesake` is expected to fail.
