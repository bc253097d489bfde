# A first backup can claim a bare mount point (open)

**Found by** the work on [a share that goes and returns](share-that-goes-and-returns.md).

**How it showed.** With the share away, the first backup to a URL succeeded on the node's own disk, if all nodes were on one machine. Mounting the share then hid it.
With several machines it was refused, but only after the claim and the catalog had been written. Those made the mount point pass for the share from then on.

**Cause.** Later calls look for the catalog. The first has nothing to look for.

| Option | Verdict |
|---|---|
| Require the root to be a mount point | Not built. It refuses a rehearsal in a plain folder. |
| Require a file that the operator creates on the share | Built, and never released. It is the only one that closes the gap, but every existing script's first backup to a folder fails. |
| **Ask the other nodes before the claim** | Chosen, for several machines. |
| **Refuse a folder below a mount point that the machine expects, and that is not mounted** | Chosen, for one machine. It goes by `/etc/fstab`, and by what was mounted when the node started. |

An entry of `/etc/fstab` counts as mounted only if it is on another device than its parent. The table of mounts would not do, since systemd's `ReadWritePaths` binds a bare mount point to itself.

**What is open.** All nodes are on one machine, no `/etc/fstab` that they see lists the share, and it was not mounted when they started. Nothing tells that from a plain folder.

**Cost.** A first claim takes one more round of requests.

**Tests.** `TestAFirstWriteIsRefusedWhereAShareShouldBeMounted` and `TestAFolderThatIsNotSharedIsNotClaimed`. `TestAShareThatNoTableListsPassesForAPlainFolder` is expected to fail.
