# Copying replicas

**Problem.** A wiped node was refilled at about 100 MB/s, which is over an hour for 450 GB. Each node sent at most 64 MiB/s, uncompressed, and nobody could change that or see how long a rebuild would take.

## The pipe

One engine reads a snapshot for 1.9 CPU-seconds a GB, of which a third went on growing each piece's buffer. Another writes its tables for 2.1, and indexes it afterwards for 1.7 (`BenchmarkDeepSnapshots`).
So two cores could receive about 500 MB/s if the network and the kernel were free. The limit was the constant.

| Change | What it gains alone |
|---|---|
| S2 on each piece | Invoices halve, so the same link carries twice as much. It is 35% of a sender's CPU and 12% of a receiver's. |
| 80 MiB/s by default, as a setting | A quarter. We stopped at two thirds of a gigabit link. |
| Reusing the piece's buffer | 3.3 to 2.8 µs a version, for both ends |
| Reading the next piece while one is in flight | Not timed alone. It is for a node that has one large snapshot at a time. |

`deep-copy`, three runs of each in turn, with three other clusters on the same disk. The time includes the new node's joining.

| Replacing one of three nodes | 8802275b | d8ca40cf |
|---|---|---|
| Idle, 2 GB, MB/s | 105; the other two runs were cut off by our time limit | 206, 219, 202 |
| The senders' CPU-seconds a GB; the receiver's | 6.3; 8.6 | 5.0 to 5.6; 7.2 to 8.1 |
| Beside 6,000 requests a second, 1.5 GB, MB/s | 82; two cut off | 76, 97, 107 |

**That is twice as fast where the target was 2.5 times, and no clear gain under traffic.** Idle, the receiver's two cores are three quarters busy. Under traffic the [budget](budget.md) sets the pace.
The receiver was also charged for the time that it waited for each piece. We expected much from ending that, and the last row includes it.

Against release 0.3.0, with 1.2 GB on a crowded machine, two pairs of idle runs gave 70 and 238 MB/s, then 76 and 170.

Not built:

- **Sending tables.** The receiver would only check and ingest them, which by its profile saves about a third of its CPU. But the wire format would then be Pebble's, and the sender, which is the limit when a dead node is rebuilt, would pay more.
- **Indexing while receiving** would save most of 1.7 s a GB.
- **A higher floor for repairs.** It would take cores from requests just when a node has died.

## The planner

Its model now shares a node's rate among its copies, and lets a receiver take 250 MB/s. One of 300 nodes dies with 901 replicas of 500 MB (`BenchmarkRebuild`).

| A sender's MB/s, before compression | Minutes |
|---|---|
| 67, as before | 33.5 |
| 84: the new rate alone | 26.6 |
| 168: with compression | 14.0 |
| 250 | 10.7 |
| **168, and a busy leader hands over to an idle voter** | **8.4**, with 622 handovers in all |

We had taken the ten neighbours to be the limit. They would need 4.5 minutes. What showed otherwise was the time left: half way it said 4 minutes, and 10 remained. A few neighbours led most of the ranges, and the others finished early.
Letting followers send would need a new protocol, since the leader must keep the log for the receiver. A handover gets the same effect with none.

The model counts no CPU and no traffic. Data that does not compress, or nodes as busy as in the last row above, should take two to four times as long.

A move was given up if it ran under 4 MiB/s, and sixteen moves may share the rate. So the deadline now follows the setting.

## The finer rules, at `8fa4fda2`

A snapshot is a range's records, versions and receipts, in order. It travels in pieces of 1 MiB, compressed by S2, within the copy rate. Only a leader sends one, so when a node is rebuilt, a busy leader hands ranges to voters that have nothing to send.
The receiver checks each entry's order, bounds and encoding. Up to 2 MiB is
applied as one batch, and snapshots that arrive together share a flush. A larger one is written to tables in `incoming/` as it arrives, and
these replace the old data in one step. A node of 256 MiB sends one of those at a time and receives one; each further 128 MiB allows one more.

Until the receiver has caught up, the sender keeps on disk all that it has logged since the snapshot, for any range. It gives that up at half of its free space or at two reserves, and then sends another snapshot.
