# The speed targets that we miss

The figures are in `docs/performance.md`. Profiles were taken on a busy machine, so only their proportions count.

## The as-of scan, and with it the repair

The rewind is 50 ms of a 4.2 s repair, so the repair is the scan. A row cost a node about 1.2 µs: half in Pebble's iterator, including a fifth of the total in reading blocks,
16% in filling the page, and 15% in gRPC's writer. Six cores could then give 5 million rows a second, but the nodes used only two.

| Tried | Million rows/s |
|---|---|
| One scanning task on each two-core node (`baseline`) | 0.95-1.18 |
| The client keeps half of its read-ahead for the ranges nearest the consumer | 1.00-1.20 |
| Also both cores, in the same runs | 1.20-1.47 |
| Both cores only while the node is otherwise idle (shipped; later runs) | 1.42-1.76 |

We expected much from the read-ahead, since far ranges could take the whole budget and leave the nearest to be read a page at a time. It made no difference that we could measure.
Under traffic a scan still gets one core of two, to protect the foreground, so the repair gained nothing.

What is left looks like a limit on bytes, not rows: values of 256 bytes, 16 KiB and 1 MiB all scan at 250 to 420 MB/s, and single scans sometimes reach twice that. Each page is a fresh megabyte
on the node and another in the client, and clearing and copying memory was near the top of both profiles. Our guess, not verified, is page faults on new heap, which are dear in a virtual machine. The next things to try are
reusing page buffers on both sides, and reading past the block cache.

## p99 through the incident

By phase, in ms, over three runs: calm 9-18, bad deploy 177-209, as-of read 93-104, rewind 21-56, settling 49-103. At half of peak the nodes already use most of their cores, because a lightly loaded node batches less:
an early build used about 4.2 of 6 cores at every rate from 25,000 to 146,000 a second. Go has no priorities, so a page or a compaction holds one of a node's two cores for milliseconds. Closing the gap needs background work that is admitted by
the foreground's latency, in steps well under a millisecond, and that would slow the repair. It was not built.

Thousands of requests also time out. In a shorter run that kept the breakdown, transfers had a p99 of 10 s while reads had 20-220 ms. Transfers on one account take turns, and a turn is a read and a two-phase commit in series. When the deploy raises the latency
of a write, the hottest account's turns fall behind their arrivals, and the queue outlasts the deploy. The same series bounds the hot account at 453 a second, or 2.2 ms a turn, against 1.0 ms for one write. Only a turn with one round of replication would close that.

## Was etcd treated fairly?

Our first runs had etcd at 3,700 to 9,800 operations a second. Three clusters were sharing one disk. Alone it reached 14,000 to 18,000, so every row that compares the two runs one cluster at a time.
Sending everything to its leader was cheaper for each operation but peaked lower (8,000 and 12,000), so the load goes to all three members.
