# Three faults with blob files and full disks

All three came from reading what Ebb assumes of Pebble and ext4. Pebble has fixes for two, but no release has them, and we could not get those commits as a module. So Ebb stays on 2.1.7.

**A panic when the room ends at a blob file's end.** Pebble aborts a file whose `Finish` has failed, through a pointer that `Finish` has cleared. Our buffer of 256 KiB put errors off until then.
Removing it leaves Pebble's own 4 KiB, so each write now first allocates that much beyond itself. `TestDiskMayEndAnywhereInABlobFile` covers that.

That left the panic for a file system without `fallocate`, for an error in the last sync, and for a last write that met our own floor of compactions. So Pebble is now told of no failure from the last write on.
That write waits for room, and a node that stops meanwhile leaves the job behind, as a crash would. Any other failure makes the node exit and name the file, even a sync that finds no room, since it may have dropped the data.
A compaction that waits keeps its output and may be the only one, which is why the allocation stays. We also thought of hiding the error, and failing the job at its table instead. But the rewrite of a blob file has no table, and a mistake there would lose values.
The tests are in `mvcc/blob_output_test.go`.

**A replica that moved away left its large values.** Pebble's estimate of what a range deletion frees leaves out blob files, so nothing seemed worth compacting. A quiet or short node now compacts any table whose deletions lie over one that refers to blobs.
That needs no list of removed spans, so it survives a restart. It was not enough: on real nodes, 362 MiB became 352. The references had gone, but Pebble rewrites a blob file only when its tables change, and we reminded it only on a short disk.
Our first test counted references, and passed. `TestSpaceOfARemovedReplicasLargeValuesComesBack` counts the files.

**On ext4, the ballast is useless once root has filled the disk.** What the node frees goes to repay root's 5%. **This is not fixed in Ebb.** The node warns, and with `tune2fs -m 0` a deletion freed 76 of 87 MiB in 15 s.

| Cure | Why not |
|---|---|
| Renaming pieces of ballast into new files | A file could not outgrow its piece, and each small one would use up a whole piece. |
| `CAP_SYS_RESOURCE` in the shipped unit | It also lifts quotas and the ban on core dumps, and a container without it would not start the unit. We had no machine to try it on. |
