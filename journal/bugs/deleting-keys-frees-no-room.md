# Deleting keys did not always give a disk its room back

**Found by** an independent model's audit of the libraries (the first two), and another's test of the operator's tools (the third).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restart, deleting 60 MiB of large values made a node report 16 EiB and refuse puts. | Pebble counts its local blob files from 0 at each start, so the sum wrapped. The reserve follows the size. | Use its count of all blob files. | `TestSizeCountsBlobFilesFromBeforeARestart` |
| On a full disk, deleting a sixth of the large values freed nothing. | Pebble rewrote blob files only once a fifth of them was garbage, and the reserve is a fiftieth. | A disk that is short asks for a sixty-fourth. Pebble notices a file's age only when its tables change, so the engine flushes one key every five seconds while there is such garbage. | `TestShortDiskGetsBackTheSpaceOfAFewLargeValues` |
| The node that filled first stayed full after every key was deleted. | It was left behind and missed the deletes. With under half a reserve free it refused every snapshot, even an empty one. | It takes a snapshot that halves its replica and needs under half of what is free. | `TestWhichSnapshotsFit` |

A minimum age of zero would have spared the flush. But after a snapshot has cut a table, Pebble only estimates that table's references, and by our reading could then rewrite one file without end.

At first the flush waited for 1 MiB of garbage, which is more than one large value. The test failed once under the race detector, most likely because two files came of age a second before the third. That timing did not repeat in sixteen tries, but deleting a single value showed the same stall every time.

**What is left.** A node that is left behind needs one of its ranges to have shrunk to half of its free space. Dropping the replica before copying it would lift that, but leaves the range on two copies meanwhile, and was not tried.

**The third is still open.** Its case passed after the fix, and failed in a later run on a busy machine. The full node had 21 MiB free and was two minutes behind in one
range, and the other nodes still held 157 MiB each. That fits what is left above, but I did not trace it, and it has no test.
