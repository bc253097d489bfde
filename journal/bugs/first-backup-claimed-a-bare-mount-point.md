# A first backup claimed a bare mount point

**Found by** the work on [a share that goes and returns](share-that-goes-and-returns.md).

**How it showed.** With the share away, the first backup to a URL succeeded on the node's own disk, if all nodes were on one machine. Mounting the share then hid it.
With several machines it was refused, but only after the claim and the catalog had been written. Those made the mount point pass for the share from then on.

**Cause.** Later calls look for the catalog. The first has nothing to look for.

| Option | Verdict |
|---|---|
| Require the root to be a mount point | Not built. It refuses a rehearsal in a plain folder. |
| **Require a file that the operator creates on the share** | Chosen in the end. It is the only one that closes the gap. It was first built and dropped, because every existing script's first backup to a folder fails. |
| **Ask the other nodes before the claim** | Kept, since it also finds a folder that is not shared. It does nothing on one machine. |
| Refuse a folder below a mount point that the machine expects, and that is not mounted | Released in 0.5.0 (`8a50ef5f`), and removed. It went by `/etc/fstab`, and by what was mounted when the node started. |

**Why the guess lost.** It never covered a share that no table listed. An independent test then found three entries that it misread: a bind mount, an option with "bind" in it (`username=binder`), and a path through a link. Mending those meant reading the table as `mount` does, and automounters and containers would still have been left.

**Fix.** Any call that has no catalog or claim to look for looks for `.ebb-backups`, through the same open folder that it then uses. So a share that goes in between cannot mislead it.

**What it rests on.** The file is on the share. A root above the mount point, with the file on the local disk, protects nothing. The test of the three entries had such a root, so its copy gives each mount point as a root of its own, and also requires that nothing is written there.

**Cost.** One step for the operator, and a breaking change. A first claim takes one more round of requests.

**Tests.** `TestOnlyAFirstWriteNeedsTheRootsMark`, `TestOnlyAFirstBackupNeedsTheRootsMark` and `TestAFolderThatIsNotSharedIsNotClaimed`.

**Second reader.** The copy is as strict for the rule that was chosen, and also requires that the refusal ends once the share is there. The original's root above three shares is no longer protected, even from an entry that 0.5.0 read rightly. The six other copies only create the file.
