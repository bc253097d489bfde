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

## The third, again

Its case went on failing in about half of its runs. We took that for the limit above, and were wrong: the node had taken all its empty snapshots, and still held all its tables.
A small snapshot only writes a deletion over the old data. The node had 12 MiB free, just under the floor for compactions, and so none ever carried those down.

| Cause | Fix | Test |
|---|---|---|
| Pebble tries a compaction that has failed again at once, ahead of any that we ask for. So the one that would free the room never runs. | Under half a reserve, or while compactions find no room, every snapshot is ingested and cuts the old data out of its tables. That needs no compaction. | `TestEmptySnapshotsMakeRoomWhereNothingCanBeCompacted` |
| Pebble's estimate of what a deletion covers leaves out the rest of level 0, where up to three memtables can lie for ever. | A disk that is short compacts a table of level 0 that has deletions and lies over others. | `TestShortDiskGetsBackWhatIsClearedInLevel0` |
| The log kept 160 MiB that nobody needed, and could have kept 450 with its spare files. | On a spent disk, or while compactions find no room, it keeps one segment and no spares. | `TestLogGivesUpItsRoomOnAFullDisk` |
| The node said that it was full at 100 MiB free, and its next flush took it to 23. | What is not yet flushed counts as used. | `TestWhatIsNotYetFlushedCountsAsUsed` |

Shortening the log as soon as the disk is full would only let users' data take that room too. Lowering the floor would not help the compaction that rewrites dead data, which is the one that Pebble picks.

The case then passed six runs of six at once. `TestDeletingMakesRoomOnANodeThatIsLeftBehind` is its like among the `long` tests.

**Cost.** Members that are behind a node with a spent disk need snapshots sooner. A short disk compacts level 0 about twice as often.
