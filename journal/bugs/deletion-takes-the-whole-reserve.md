# One deletion of a prefix took the whole reserve, and the cluster went down for good

**Found by** an independent model's test of the core.

**How it showed.** The disks were full of data that was mostly keys. The operator deleted their prefix and lowered the retention, as the refusal advised. Every disk went to zero bytes, nothing could be flushed, and no range served again.

**Causes.** Deleting a key stores the key again, and collecting it stores it twice more. Only a compaction gives any of that back. Room was checked when the deletion was prepared, and never while its keys were written or collected.

**Fix.**

- The steps of a committed deletion wait while the range's disks are spent. Its keys stay locked meanwhile.
- A range is collected only once its lock has gone. So a node that is short finishes one range at a time, and those ranges make room for the rest.
- A deletion is refused if its keys in one range would take over a quarter of what the leader's disk can spare, since nothing would finish then.
- With under half a reserve free, collection goes only a thirty-second of the reserve ahead of compactions.

| Option | Why not |
|---|---|
| Refuse a deletion that does not fit as a whole | No leader knows what the others have accepted for its disk, and collection alone could still fill it. |
| Collect a run of deleted keys with one range deletion | It would need almost no room. But a key can be written into the run between the reading and the commit, and a mistake there loses data. |

**Tests.** `TestDeletingMakesRoomWhenTheDataIsMostlyKeys`, which has the tag `long`, `TestShortDiskDeletesOneRangeAtATimeAndASpentOneWaits` and `TestDeletionThatCouldSpendTheDiskInOneRangeIsRefused`.
The first case took writes again 24 s after the retention was lowered. It also recovered with the keys deleted in pieces, and with 2.3 million keys of 60 bytes.

**Cost.** The keys of a deletion that is waiting can be neither read nor written until the retention is lowered or space is added.

This was not enough for more keys: see [the sequel](waiting-deletion-starves-compactions.md).
