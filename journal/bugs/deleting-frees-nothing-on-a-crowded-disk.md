# Deleting freed nothing on a disk that another program had filled

**Found by** an independent model's test of the operator's tools.

**How it showed.** Another program took the last byte of a majority's disks, and kept it. Reads went on. Deletes were refused, and nothing could be flushed or compacted, though the nodes held 600 MB each.

**Cause.** The reserve was only a number. A node left that much free, and nothing kept others from taking it. The ballast is for the log, and too small for a flush.

**Fix.** A node holds half of its reserve in files of 8 MiB, or twice its data if that is less. They count as free space, and any write that finds no room frees one and tries again.
So the disk looks full and not spent, and the rules that let deleting work on a full disk apply unchanged. The files are taken again as soon as there is room.

| Option | Why not |
|---|---|
| Free a reserve file when the disk fills | The other program is usually still writing then, and takes that too. |
| Free it on an operator's command | A new command, for each node. |
| Let tables draw on a larger ballast, which does not count as free | Every level of the disk would need a second rule, and a node would fill sooner. |

A file counts only if it has its blocks, since a copy of the folder has none, and macOS and some file systems set nothing aside.

My first test passed without the fix: the log gave up its own 160 MiB, and that was enough. The other program must take that too.

**Tests.** `TestDeletingMakesRoomOnDisksThatAnotherProgramHasFilled`, which has the tag `long`, and `TestReserveCountsAsFreeAndTablesDrawOnIt`. Writes came back 6 s after the delete.

**Cost.** `df` shows up to 256 MiB more in use, and up to 4 GiB from 400 GiB of data. The node takes as much data as before. A program that goes on taking every byte also gets what deleting frees.
