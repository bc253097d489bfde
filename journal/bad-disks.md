# Bad disks

**Problem.** A sick disk was worse than a dead node. Each of these was reproduced on the first release, and has a test that fails there:

| What happened | Test |
|---|---|
| One full follower made its ranges refuse writes for ever, with spare nodes at hand. | `TestDiskFilledByAnotherProgram/one` |
| A full cluster refused deletes, which are the way out. | `TestDeletingMakesRoom` |
| Settling a rewind of 600 MB and its undo took the last 900 MiB. | `TestSettlingLeavesRoom` |
| When only the writing of tables hung, the node kept its leases and every leader waited for it. | `TestHungTablesAreNoWorseThanADeadNode` |
| Pebble retried a compaction for ever on one unreadable sector. | `TestUnreadableSectorStopsTheEngine` |
| A damaged value of 4 MB held its reader for 47 s, and for minutes on a busy machine. | `TestDamagedLargeValueStopsTheEngineAtOnce` |
| The loop waited while a large snapshot was ingested. | `TestSlowIngestionLeavesTheLoopFree` |

## Who gets entries

| Option | Why not, or why |
|---|---|
| Ignore a full follower's word, and go on sending | It fills up, and then has no room to compact. |
| The full follower drops entries | When most are full nobody can be elected, and no threshold is logged. |
| It drops only entries that add data | A put that was in flight when all filled is never stored, and blocks the log behind it. |
| The leader remembers whom it has left behind | A new leader does not know, and sends the backlog. |
| Rank the members by room, and feed the best quorum | Chosen. It needs no state, and the same rule says which writes to refuse and when to hand over. |

Only the last was built. A member that is left behind sees neither deletes nor the threshold. With a spare node its replicas move away. With none it would have stayed full after the others had shrunk, so leaders
offer it a snapshot every five seconds, and it takes one that is at least an eighth smaller than what it has.

## Background work

Markers give right answers unsettled, so settling waits below two reserves. That alone was not enough, twice over. Collection used to wait for settling, so it now goes up to the oldest marker's T.
And a marker that waits holds its history for ever, so lowering the retention freed nothing. Once the threshold has passed a range's markers, settling them gives back more than it takes, and may borrow half of the reserve.
The next range waits until the last one's space has been compacted away. Settling and collecting each key in one step would need no room at all, but later markers read the history that it would delete.

That left a full cluster with no way out: with a rewind and four undos of 220 MB unsettled, deleting every key freed nothing. Settling stored versions that were already
garbage until it had borrowed all it may, and overshot into the room for deletes. It now skips a version that a stored one hides from every read and marker, goes on without room as far
as it stores nothing, and counts its last two seconds of writes as used (`TestDeletingMakesRoomBeneathUnsettledRewinds`).

A marker still held its whole range at its T, so deleting only the range's other keys freed nothing. Collection now decides key by key: a marker holds just the keys that it covers, and only until a stored
version hides its own. When it goes, collection looks again at what was written since its T. A disk that is short collects before it settles, and settling that runs out of room has what it has stored so far
collected, so that one marker of any size should get through, though no test fills a disk that way (`TestDeletingOtherKeysMakesRoomBesideAMarker`, `TestAMarkerHoldsOnlyTheKeysThatItShows`).

Neither a large marker nor a stack of them did get through, until [a later fix](bugs/rewinds-never-settle-on-a-full-disk.md).

A compaction now fails at an eighth of the reserve, so that flushes and the log keep theirs. What compactions will give back counts as free, or each large one would make the node full for a moment.

On three tmpfs disks, on a busy machine, one run each:

| Case | Result |
|---|---|
| One disk held at zero bytes, and its node restarted | No write was refused. The slowest of 12,150 writes and reads took 21 ms. |
| All full of history, and the retention cut to 5 s | Writes resumed after 1.4 s and 0.7 s. |
| All full of live data, half of it deleted | Writes resumed after 6 s. |
| 600 MiB rewound and undone with 853 MiB free | No write was refused. All was settled and collected 60 s after the retention was cut. |

Our own mistake here was to treat a file system that cannot report its space as having none, which refused every snapshot in the tests that use one.

## Hung and failing

A stalled log already cost a node its leases, but it went on reporting, so it was never replaced. Exiting after a long stall is the usual cure. But a stall of a cloud's volumes takes many machines at once, a process
that is stuck in the kernel cannot exit, and after a crash a node needs all its neighbours. So it plays dead instead, and is back as soon as the call returns. Ages are counted in looks, not in time, so a paused process accuses no disk.
A read that has already reached the disk still waits for it, until its caller gives up.

Pebble looks for a flipped bit before it reports a bad checksum, by summing the block 327,680 times, and has no switch for that. We check blocks of 64 KiB or more as they are read. That relies on every such read being one
whole block, which `TestSoundLargeBlocksPass` will tell of a new version.

Pebble's ingestion takes a sequence number, and no later batch is visible until it has synced the manifest. Writing snapshots as batches would avoid that, but not atomically. So replicas put off applying for that moment, and the
loop has nothing to commit. Heartbeats and reads go on, and writes wait as they did.

## The finer rules, at `8fa4fda2`

| With less free than | What stops |
|---|---|
| A quarter of the data | Settling waits until the threshold has passed the markers, unless a range has four. |
| Two reserves | Settling waits unless a range has sixteen markers. It works on one range at a time, and so does a large deletion. Deleted data is compacted away at once, and blob files over a minute old are rewritten once a sixty-fourth of them is garbage. |
| One reserve | The disk is **full**. The node takes no new data, and its replicas move if another node has room. |
| Half a reserve | Snapshots stop, except one that would halve a replica's size and takes under half of the free space. Settling stops, except for keys that have since been deleted or overwritten. Collection waits for compactions. Large deletions pause, as described below. |
| A quarter of a reserve | Deletes stop. A large one that has committed keeps its remaining keys locked until there is room. The log drops every entry whose effect has been flushed, as it does whenever compactions find no room. |
| An eighth of a reserve | Compactions stop. One that cannot be divided may use three quarters of that too. |

A compaction needs room for its output before it frees its input. So under two reserves, new tables end at up to 64 fixed keys, which keeps compactions narrow. If one still finds no room it is cut in two, and they run one at a time.

With under half a reserve free, a deletion of over about 2 MiB of keys in all begins no further range until its earlier ones have been collected and compacted. It keeps its keys locked meanwhile.
It does go on while a rewind waits for it. Start such a rewind with `--no-preview`, since a preview waits for the locks.

A deletion takes room at first, since it stores a new version of each key until that leaves the window. One with over 2 MiB of keys in a range is refused if they, with those of the others under way there, would take over a quarter of the room that is left for deletes.

What the next flush will take counts as used. A node that has met a quota, or whose flushes have failed for a second, as when it is out of inodes, counts as having nothing free. Status gives the cause.

A range goes on with the members that have most room, as long as they are a majority. The others get no entries, and take a snapshot once the range has shrunk.
Only when a majority is full does it refuse writes, other than deletes and rewinds.

A node holds half of its reserve, or twice its data if that is less, in files in `store/ballast`. They count as free space, and the node removes them as writes need the room. So deleting keys works on a disk that another program has filled.
If the other program goes on to take those bytes too, the log, the manifest and the `cluster` file draw on 64 MiB more, and reads go on. Neither is set aside on macOS, or on a file system without `fallocate`.
