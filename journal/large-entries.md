# Large entries from many neighbours

**Partly superseded:** its second connection by [frames](frames.md).

## The problem

A leader limits its own large writes, and Raft limits what is in flight for each range. Nothing added those up at a follower.
`TestLargeWritesFromManyNeighbours` has nine nodes of 256 MiB, 27 ranges and a client for each that writes 16 MiB at a time, and pauses each node for 300 ms.
Nodes peaked at up to 362 MiB, and at 446 with disks slowed to 100 MB/s. All the runs here had six cores that other work shared, so elections never stopped. That makes the test harsher, since each new leader sends its entries again.
The slow disk was a wrapper round the file system that sleeps in each sync; it is not in the repository.

## Options

- **Drop what does not fit.** Raft sends it again. This is what happens to ordinary appends, past a sixteenth of the memory unsynced. It cannot bound large ones, because gRPC has read a message whole before we see it.
- **Stop reading a neighbour's stream.** Its heartbeats are on that stream.
- **One connection for heartbeats and one for all else.** Every range would still wait behind one range's entry.
- **Ask first, on a second connection** (`transport/detour.go`). Chosen, and the only one built: large requests already had the gate and the connection. It costs a round trip, for messages over 2 MiB.

A range's later messages wait behind its large one. If they overtook it the follower would reject them, and the leader would send the entry again at every heartbeat.
The first version let a large message overtake small ones that had waited before it; its test failed once in some 400 runs under load. Those now travel with it.

Nothing inside the gate waits for another message, only for its sender's bytes and the local disk. A sender that stalls is put out after 1.6 s.

## What it took

We expected the gate to be the fix. It was about half of it. Each row adds to those above, and has one run with each disk.

| Change | What the profile had shown | Highest of nine nodes, MiB: plain disk; slow |
|---|---|---|
| None | | 362; 446 |
| The gate, and at most 4 MiB logged and applied in a turn | | 310; 293 |
| A follower with much to apply waits for a flush; one large message queued for each neighbour | Entries that came one by one committed together: five batches awaited a flush | 272; 276 |
| Leaders with a lease wait too; one large snapshot in and one out | A snapshot of 4 MiB values holds about 30 MiB at each end | 274; 287 |
| A gate also waits, for at most a second, until the heap has room | Copies outlive their request, and the collector does not slow down allocations that have no pointers | 278; 256 |
| One heartbeat answer a turn for each follower | 80 MiB of entries read back from the log. We take them for copies of one: answers come in a burst, and Raft sends again for each | 247; not run |
| The log's copies, below | | 254; 234 |
| A snapshot begins when no large batch awaits a flush | Six batches in memory while at most three were queued, each time with a snapshot going out | 239; not run |

The final code peaked at 250. One run shortly before the last row, at a load average of 60, reached 290.
The runs differ by more than some of these steps, so the profiles are better evidence than the peaks. There is no proof of a bound: the parts' limits add up to more than 256 MiB, and the wait for the heap is what keeps them from coinciding.

## Did large writes cause elections?

`TestLargestRequests` had seen two, on a crowded machine. We logged long turns, long syncs and gaps between heartbeats, and slowed the disk to 50 MB/s. Then it failed with an election.

We had suspected the wire, and there was a fault there: heartbeats queued behind 16 MiB, and were dropped with any packet that found 32 MiB waiting. But with that mended the election came again.
The log showed one turn of 580 ms, with a sync of 5.1 s behind it. Shortening the log waits for a flush, and then copies whatever is unflushed out of the segments that it drops.
When the flush was slow that was all that had been written meanwhile, up to half of what was freed. `Reclaim` now prefers a cut that copies under half a segment. The next run had no turn over 200 ms, no gap over 400 ms and no election.
We do not know that the two first elections had this cause.

A promise is logged behind whatever is unsynced, so a leader's large write now also waits while 8 MiB is. With the slow disk, syncs of over a second fell from 16 to 2 in a run.

One entry is still copied in one go: on the leader, three times on its way into the log and once as it applies. On oversubscribed cores such turns took 200 to 750 ms, and a promise lasts 600. Only cutting entries into pieces would end that.

## The finer rules, at `8fa4fda2`

Writes are slowed while level 0 is over 12 tables deep. They are refused, to be retried, while two full memtables wait for a flush or level 0 is 24 tables deep. A write of 1 MiB or more
waits while any live replica is in that state, or while 8 MiB of its leader's log is unsynced. Pebble itself would block the node's loop only at six memtables or 80 MiB, whichever is more. A memtable is an eighth to a quarter of the engine's memory, and at most 64 MiB.

While much awaits a flush, a node puts off its maintenance, large entries, and the entries of a range that has a lock of over 2 MiB.

A follower takes an append of over 2 MiB only when it has room, and heartbeats and other ranges do not wait behind it.
It drops smaller appends while a sixteenth of `--memory` of them is unsynced, and their leaders send them again.
