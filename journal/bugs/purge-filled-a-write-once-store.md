# The purge of backups filled a write-once store

**Found by** asking what each failed try of [the purge](../backup-purge.md) leaves behind. No release had it.

**How it showed.** A store took new files, but let none be replaced or deleted, as an archive does once it is locked. Ten tries left ten whole copies of one file.
The purge tries again every minute, on every node, for good, and nobody can delete what it has written.

**Cause.** Each try stages the file under a new name, and counts on removing it. It cannot reuse an earlier try's file, which another node may be about to remove.

| Option | Verdict |
|---|---|
| Name the staged file after the node | That bounds it at a copy for each node. But two requests on one node could then remove each other's only sound copy. |
| Test the store as each round begins | A read-only store that has nothing to purge would never be called purged. |
| **If a file has leftovers, write and remove an empty file before staging it again** | Chosen. The name is fixed, so such a store keeps one copy and one empty file. |

**Test.** `TestWriteOnceStoreIsNotFilledWithStagedFiles`.
