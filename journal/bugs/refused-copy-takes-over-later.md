# A refused copy took over at the next outage

**Found by** an independent model's test of the operator's tools, on real processes, with a script that applied the shipped unit's rules.

**How it showed.** Three nodes moved to new machines with their folders. The old machines booted, and each was refused as a copy, but with exit code 1, so the unit started it again every 2 s.
When the real nodes were stopped for 6 s, the copies became the cluster, without the writes since the move. The real nodes were then refused, and told to empty their folders.

**Cause.** Only a clone at the same address exited with 2. And a folder did not remember that it had been refused, so it took the node over as soon as that was silent.

**Fix.** The refusal exits with 2, and leaves the file `refused` in the folder. A folder with that file does not start, and answers no greeting. An operator who wants it back removes the file.

The same runs showed that a copy's one report replaced the running node's, so that status called its ranges unavailable for up to 20 s.
The meta leader now answers a report from before the node's last move with the registry, and takes nothing from it (`TestRefusedCopyLeavesStatusAlone`).

| Option | Why not |
|---|---|
| The exit code alone | After a power cut the old machines boot beside the new ones, and may be first. |
| Refuse every folder from before its node's last move | That is also a backup that is properly restored. |

**Tests.** `TestRefusedCopiesDoNotBecomeTheClusterInAnOutage` fails without the file. `TestBothKindsOfCopyStayDown` checks which errors exit with 2.

**Limit.** An old folder that first starts while its node is down has never been refused, and is a restored disk. [The first assumption](../../docs/promises.md#what-they-assume) covers it.

**Cost.** Going back to a refused folder takes one more step. The second release ignores the file.
