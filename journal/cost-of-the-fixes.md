# What the fixes after the second release cost

## Speed

`ebb drill --filtered --invoices 400000 --corrupt 200000 --rate 20000 --duration 3s --repair-only`, on three nodes and an idle machine of 32 cores.
The two builds ran in turn, three times each, with no warm-up. These are all the runs.

| | `07d86dc` | `969c4d3` |
|---|---|---|
| Preview, ms | 277, 260, 269 | 299, 282, 279 |
| Rewind, ms | 92, 91, 112 | 101, 102, 92 |
| Longest stall, ms | 52, 46, 67 | 52, 56, 54 |
| p99 when calm, ms | 12, 10, 8.5 | 10, 10, 10 |
| Servers' CPU-seconds | 62.6, 54.3, 57.0 | 55.5, 53.8, 52.0 |

The preview is about 5% slower. The rest is within the spread. A first try, with a ledger of a million, passed the 90 s that I had allowed it on both builds, and gave no figure.

### The order of writes, and the log's mark

These two fixes are on every write's path: [announcing timestamps](order-of-writes.md), and [a second sync](bugs/damaged-last-sync-passes-for-torn.md). They were measured together, as above, with
`ebb drill --no-incident --mix plain --invoices 100000 --ranges 30 --clients 8 --duration 4s` at two sizes and two rates. The first run of `07d86dc` had to wait for its processors.

| Nodes, operations a second | Measure | `07d86dc` | `e526428` |
|---|---|---|---|
| 3, 1,000 | p99, ms | 1.7, 1.6, 1.6 | 2.2, 2.2, 2.3 |
| | Thousand operations a CPU-second | 1.9, 1.9, 2.0 | 1.5, 1.4, 1.4 |
| 3, 60,000 | p99, ms | 21, 7.6, 7.3 | 9.3, 9.0, 9.0 |
| | Thousand operations a CPU-second | 15.5, 21.8, 21.2 | 17.9, 18.5, 17.9 |
| 9, 1,000 | p99, ms | 2.0, 1.7, 1.6 | 3.2, 3.2, 3.4 |
| | Thousand operations a CPU-second | 1.1, 1.3, 1.3 | 0.64, 0.64, 0.60 |
| 9, 60,000 | p99, ms | 14, 9.3, 8.7 | 12, 11, 12 |
| | Thousand operations a CPU-second | 9.0, 9.2, 10.6 | 6.2, 5.9, 6.1 |
| The filtered drill above | Preview, ms | 311, 247, 236 | 260, 296, 286 |

On three nodes a busy cluster spends about a fifth more CPU, and on nine about half as much again. A quiet cluster of nine spends twice as much, and its p99 doubles.
Most of the mix is reads, so the p99 is roughly that of writes. Neither fix was measured alone.

### The peak rate, and the loop's rations

`2fcc9bf` adds [rations of the store's turn](rations.md), and a reading of the wall clock for each acknowledgement. The peak is that of the plain drill above with `--ladder --step 2s --rate 100000`. The first run of each build waited for its processors.

| | `07d86dc` | `2fcc9bf` |
|---|---|---|
| Peak on three nodes at a p99 of 20 ms, thousand operations a second | 64, 95, 123 | 122, 95, 136 |
| Nine nodes at 60,000: p99, ms | 14, 9.3, 8.3 | 14, 10, 10 |
| Thousand operations a CPU-second | 8.0, 10.4, 10.2 | 5.6, 6.3, 6.3 |
| The filtered drill: preview, ms | 341, 235, 228 | 299, 260, 273 |
| Repair, ms | 313, 189, 166 | 203, 198, 196 |
| Longest stall, ms | 98, 35, 36 | 41, 51, 42 |

The ladder's spread is too wide to show a change in the peak. Nine nodes cost what they did at `e526428`, so these two fixes add nothing that shows.

### The last fixes

`8e72c30` adds a reading of the wall clock for each packet, a small synced file every 3 s, and pages of span deletes. The drills are the same, after one warm-up. The last run of `8e72c30` waited for its processors.

| | `07d86dc` | `8e72c30` |
|---|---|---|
| Nine nodes at 60,000: p99, ms | 9.7, 8.8, 8.8 | 11, 11, 17 |
| Thousand operations a CPU-second | 9.5, 9.6, 9.4 | 6.0, 5.9, 5.2 |
| The filtered drill: preview, ms | 219, 233, 249 | 269, 268, 287 |
| Repair, ms | 154, 170, 191 | 194, 192, 214 |
| Longest stall, ms | 35, 37, 48 | 49, 54, 61 |

So all the fixes together cost nine busy nodes about 60% more CPU, and a repair about 15% more time. These last ones add little or nothing to that, but for ranges with very many span deletes.
An independent model's test of the paging took 4.7 s in place of 1.3 past 200,000 of them, and 16 s in place of 7 past 600,000, on a crowded machine.

### The sums of span deletes

`70d38f7` adds those sums, and notes of wrong time on two disks. The drills are the same, with no warm-up. Neither deletes a span or has a wrong clock.

| | `07d86dc` | `70d38f7` |
|---|---|---|
| Nine nodes at 60,000: p99, ms | 16, 8.2, 8.7 | 13, 15, 12 |
| Thousand operations a CPU-second | 7.1, 10.1, 10.1 | 6.0, 5.8, 6.0 |
| The filtered drill: preview, ms | 237, 253, 245 | 299, 279, 297 |
| Repair, ms | 192, 203, 157 | 222, 183, 196 |
| Longest stall, ms | 38, 44, 37 | 53, 48, 52 |

That is about what `8e72c30` cost.

Not measured: a plain preview's extra question to each range; a cluster of one, which syncs twice for each write; an undo that asks other ranges; a confirmed plain rewind's extra round trip in its fence;
etcd's calls; copying large answers in the client; and a pin without a time, which reads all pins. One test that added 2,000 of those went from 0.4 s to 16.

## Availability

- On nodes whose work waits, elections start and repeat [later by twice that wait](rations.md).
- While half of the nodes are out of reach, recent dates and ages are refused. `ebb clock step` needs every node but one.
- While a range that is not yet abandoned lacks two of its three nodes, no node can be declared lost without `--abandon-ranges`.
- During an upgrade, the new `ebb nodes lost` needs [one upgraded node](bugs/old-node-judges-a-loss.md).
- A range's only voter waits at its start for the nodes that it knows of.
- A node with logins that is cut off for 5 s serves only root, and one cut off for 8 s sends etcd's clients away.
- After a full stop, with nodes still off, clocks over 5 s apart keep the rest from serving.
- No range takes a second stand-in, so after two disks are replaced, some wait for `ebb nodes lost`.
- No node can be declared lost while some keys are unreported, or [a range lacks two of three nodes](bugs/loss-judged-by-stale-routes.md).
- A node that starts at a new address first asks its peers for the old one, which can take 4 s.
- A node with a note of wrong time acknowledges no write while the node that shares the note is in reach and fails to store it.
- A repair of only some keys of a deleted span is refused, unless it leaves the others or may cut. Past the window, [some pinned ones](bugs/expired-span-delete-refuses-a-pinned-repair.md) are too.
- The meta range's members call the first node's address about 20 times a second, unless it votes there.

## Formats

The disk format is still 2. The log's `.newest` file is longer, and Pebble's folder has a `synced-manifest`. From cluster version 3 there are new fields in
users, jobs, filters, exceptions, the records of span deletes and the versions of a transaction that deletes a span, and the second release cannot rejoin.
