# Stalls of seconds at a rate that the cluster can hold

**Problem.** Now and then a step of a benchmark had a p99 of 1 to 4 s, at little over half of the peak. A ladder of rates shows only that it happened.
I suspected the engine's write stalls, flushes, the log's truncation and elections. It was none of them.

**Method.** The `timeline` load offers one rate, and logs every half second: the latency, how late the generator was, its CPU and page faults, and each node's longest turn, longest sync, collections, flushes and elections.

```sh
go run -C bench . -systems ebb -scale 0.1 -step 1s -hold 30s -rate 25000 3x2/billing/timeline
```

Unless a section says otherwise, runs had an idle virtual machine of 32 cores. There were three causes.

## A client's poller waited behind its callers

The long stall came in the first run on a new machine, both times, and in none of the four later runs at that rate. This is one half second of it, at 75,000 a second:

| p99 | Calls in flight | The generator's CPU, on 26 cores | Its page faults | Each node's CPU | Longest turn; sync |
|---|---|---|---|---|---|
| 3.8 s | About 47,000 | 0.9 s | 29,000 | 0.06 s | 4 ms; 4 ms |

So the nodes were idle. The machine supplies memory that it has never used at about 300 MB/s, and other memory at 1,600. Once a few calls are late, each new one needs a new goroutine, whose stack is new memory.
Those goroutines then fill Go's run queue. The [shared poller's](client-cpu.md) workers yielded every 250 µs, as a node's must, and so went to the back of that queue. No answer was read, so no goroutine came free, so the queue grew.
Any service with a goroutine for each of its own requests would do the same when it is short of CPU or of memory.

It was made worse by the test for [silent peers](silent-peers.md). That counts one tick for each pass of the run queue, which was enough while each connection had its own goroutines.
One pass of a poller reaches only a few connections, so a starved client reset sound ones and dialled them again.

There are two changes. A tick does not count while the connection waits for its own poller (`71a80a48`, `96c92ff5`), and a client's poller never yields (`daf17978`).
The first table has the first change in both rows. Another process held the memory that had been used before, so that each run got new memory.

| On new memory, 75,000 a second for 4 s | p99 in three runs, ms |
|---|---|
| The poller yields | 3,162; 4,620; 3,916 |
| **It does not** | 70; 23; 1,229 |

For the second, the generator had two cores of a crowded machine, which cannot send 75,000 a second. Its 256 clients need about 800 connections.

| Short of CPU, for 6 s | Served, thousands a second | Failed, thousands | Connections opened |
|---|---|---|---|
| Neither change | 13; 6; 5 | 450; 429; 469 | 3,199 to 4,282 |
| Only the ticks | 56; 50; 73 | 0; 59; 0 | 800 to 805 |
| Only no yielding | 54; 55; 49 | 63; 0; 7 | 801 to 805 |
| **Both** | 53; 41; 48 | 0; 70; 16 | 802 |

The first and last rows ran in turn, and the middle two a few minutes later. Not yielding has a price, since fewer requests share a write: 1,024 callers on five clients got 213, 194 and 214 thousand a second, against 230, 209 and 224. With 1, 16 or 128 callers it lost nothing clear.

A node on new memory is slow too while its heap grows: one run at 114,000 a second had a p99 of 200 to 240 ms for its first few seconds.

## The generator's collections

At 105,000 a second, 21 of the 31 slowest windows had a collection in the generator, and a p99 of up to 97 ms. That alone took the whole run's p99 to between 22 and 26 ms.
It stops 256 clients at once, which independent ones would not do. With `-heap`, the generator touches its memory first, and collects only between steps. Both builds are now measured so, and earlier held rates are not comparable.

## The nodes' collections and flushes

What is left is a p99 of 20 to 40 ms in the half second of a node's collection or flush, at nine tenths of its CPU. In a trace, marking took 40 ms and a third of both cores, every five seconds.
A flush ran for up to 21 ms without giving way, because it is paced as it writes, and it writes nothing while it drops the old values of the ranges' applied records.

These are the trials of `04e0ed7f` and `da2f9051`, as CPU in µs an operation, with the p99 in ms. In a third round at 105,000 the host took most of the CPU away, and four of the five fell seconds behind.
The runs at 75,000 went two at a time, each on half of the machine.

| Trial | At 75,000 a second | At 105,000, first round | Second |
|---|---|---|---|
| None | 62.5, 56.6, 60.0 | 48.7 (24) | 42.0 (35) |
| **Batches of 256 KiB for the engine, not 32**, and so fewer applied records | 61.1, 55.3, 57.8 | 41.4 (15) | 43.4 (43) |
| Memtables of 16 MiB, not 64 | 55.1, 55.2, 58.3 | 44.5 (17) | 41.2 (26) |
| The heap in huge pages from the start | 53.0, 52.8, 54.8 | 45.6 (17) | 39.6 (22) |
| Huge pages and larger batches | | 42.3 (15) | 38.3 (24) |

- **Larger batches** were cheaper in six pairs of seven, by 3% at the median. The trial also let a batch wait 100 ms. That had [gained nothing before](second-core.md), so it still waits 20.
- **Small memtables** leave four times the tables to compact, which runs of ten seconds do not pay for, and which [deep data](deep-data.md) cannot afford.
- **Huge pages** save about 7%, where [merging them later](cheaper-transactions.md#huge-pages-lost) had saved nothing. But the first touch of one took 4 to 6 ms on memory that the host had yet to supply, and a kernel that is asked for them may stop to compact memory.
  That is a stall of the kind that I was removing, so a node does not ask. A machine that gives them unasked should get the gain anyway.

## The result

Three nodes held 89, 89 and 94 thousand a second for a minute, with a p99 of 13 to 14 ms. Release 0.3.0 held 54, 54 and 59, with 15 to 16 ms, through the same client. No step of the six ladders had a p99 over 180 ms, even at 202,000 a second.
Both have room under the limit of 20 ms, since the benchmark tries no higher rate once one has lasted.

## The profile, and what was not built

| Share of a saturated node of three, under the billing mix | |
|---|---|
| Writing to sockets, which on loopback also delivers and wakes the reader | 24% |
| Other system calls | 10% |
| Serving requests in the replicas | 12% |
| Decoding and admitting requests | 10% |
| The memtable's skip list, before the larger batches | 11% |
| Proposing and applying | 8% |
| Decoding packets and hearing their messages | 5% |
| Allocating, which is spread over the rows above | 6% |

Flat frames for replication could save only part of that 5%, for a new format between nodes, so they were again not built. The target of 1.8 times needs over a third of the CPU gone, which is more than half of all that is outside the kernel.
