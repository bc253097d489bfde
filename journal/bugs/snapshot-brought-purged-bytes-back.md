# A snapshot on the wire brought purged bytes back

**Found by** reading. The manual listed it among the things that an erasure does not reach.

**How it showed.** In the simulator, a snapshot was taken just before an erasure came due. Its last piece was delayed, and its sender restarted. The erasure was listed as purged, and three seconds later the values were in one of the receiver's tables, until its next scrub.

**Cause.** A node confirmed a purge unless it was installing a snapshot. One that had been offered, and had written no file yet, did not count.

My first two tests passed without a fix. A live sender's snapshot keeps old tables open, and its scrub waits for those. A restarted sender's successor makes a new offer, which replaces the old one. So the bug needs a sender that is gone, and no new offer.

| Option | Verdict |
|---|---|
| A node confirms nothing while any snapshot is coming in | While replicas keep moving, nothing would be purged. |
| A node drops its incoming snapshots when it is asked | While erasures keep coming, no long snapshot would end. |
| A receiver refuses offers from before the purge | A sender that has restarted has lost its progress, and could bring nobody up to date until it had scrubbed. |
| **An offer says how far its sender had scrubbed, and neither end confirms a later erasure until the snapshot has ended** | Chosen. |

The sender's half matters only if its snapshot holds no table, as on a node that has never flushed. The simulator's nodes always have, so no test fails without that half.

**Cost.** `SnapshotChunk.scrubbed` is new in cluster version 7. Until then every incoming snapshot holds up a purge. From then on, only those do that were taken before their sender's scrub ended.

**Test.** `TestPurgeWaitsForASnapshotOnTheWire`.
