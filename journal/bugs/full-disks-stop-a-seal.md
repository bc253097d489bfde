# Two full disks and a dead node stopped every write

**Found by** a simulated scenario on 14 nodes, in all of 12 seeds. No release had it.

**How it showed.** Two timekeepers have no room for a new file, even from the ballast, and a third dies. Five still answer rounds, so writes go on. The meta leader then names an epoch to replace the dead one.
Three keepers are sealed and the fourth seal never comes, so no range can write until space is freed.

**Cause.** A seal replaced the file `epoch` with a new one. A round needs no space, so a keeper could look fit and yet be unable to take a seal.

| Option | Verdict |
|---|---|
| Have each keeper try a write before the epoch is named | It adds a sync to each change, spends the ballast at each try, and leaves the dead keeper in place. Not built. |
| Choose no keeper whose disk is low | Disks tend to fill together, and small clusters have no choice. Not built. |
| Overwrite the file in place | Built. Two copies make it safe against a torn write, and it takes two syncs, as before. |

A copy-on-write file system needs room even for that. There the seal still draws on the ballast, and writes wait once that is spent.

**Tests.** `TestKeepersWithFullDisksAreSealed` and `TestFileWrittenInPlaceSurvivesTornWrites`.
