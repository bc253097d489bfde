# The speed targets that we miss

The figures are in `docs/performance.md`. Profiles were taken on a busy machine, so only their proportions count.

## p99 through the incident

By phase, in ms, over three runs: calm 9-18, bad deploy 177-209, as-of read 93-104, rewind 21-56, settling 49-103. At half of peak the nodes already use most of their cores, because a lightly loaded node batches less:
an early build used about 4.2 of 6 cores at every rate from 25,000 to 146,000 a second. Go has no priorities, so a page or a compaction holds one of a node's two cores for milliseconds. Closing the gap needs background work that is admitted by
the foreground's latency, in steps well under a millisecond, and that would slow the repair. It was not built.

Thousands of requests also time out. In a shorter run that kept the breakdown, transfers had a p99 of 10 s while reads had 20-220 ms. Transfers on one account take turns, and a turn is a read and a two-phase commit in series. When the deploy raises the latency
of a write, the hottest account's turns fall behind their arrivals, and the queue outlasts the deploy. The same series bounds the hot account at 453 a second, or 2.2 ms a turn, against 1.0 ms for one write. Only a turn with one round of replication would close that.

## Was etcd treated fairly?

Our first runs had etcd at 3,700 to 9,800 operations a second. Three clusters were sharing one disk. Alone it reached 14,000 to 18,000, so every row that compares the two runs one cluster at a time.
Sending everything to its leader was cheaper for each operation but peaked lower (8,000 and 12,000), so the load goes to all three members.
