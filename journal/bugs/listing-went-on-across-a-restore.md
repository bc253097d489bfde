# A listing or a watch went on across a restore

**Found by** an independent test of the public interfaces.

**How it showed.** A program read one page of a scan, the cluster was restored at the same addresses, and the listing ended as complete with half of a transfer. An etcd watch went on too, and never heard that its keys had gone back.

**Cause.** Both name only a timestamp, and a restored cluster has other data at the timestamps that follow its backup.

**Fix.** An HTTP cursor carries the cluster's id. An etcd request has no room for one. So the policy says to which moment the cluster was restored, and when. Only the old cluster can have given out a revision between the two, and reads and watches at it are refused as compacted.

**The first fix was too narrow.** An independent attempt to break it gave the old timestamp to `--as-of`, to `unchanged`, which held and overwrote a balance, and to a feed's `--from`. A second restore also forgot the first. Now `unchanged` refuses those times, and backups carry the list of them. The other two had [a fix of their own](bare-timestamps-cross-a-restore.md).

**Not closed, and why.** An old cluster that runs on gives out revisions after the restore too. Such a request is byte for byte one that a client of the new cluster sends.

**Cost.** A few bytes in a cursor, a record for each restore, and a field in the policy from cluster version 5.

**Test.** `TestNoListingOrWatchGoesOnAcrossARestore`.
