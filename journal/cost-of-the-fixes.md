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

Not measured: a cluster of one, which syncs twice for each write; an undo that asks other ranges; a confirmed plain rewind's extra round trip in its fence;
etcd's calls; copying large answers in the client; and a pin without a time, which reads all pins. One test that added 2,000 of those went from 0.4 s to 16.

## Availability

- A range's only voter waits at its start for the nodes that it knows of.
- A node with logins that is cut off for 5 s serves only root, and one cut off for 8 s sends etcd's clients away.
- After a full stop, with nodes still off, clocks over 5 s apart keep the rest from serving.
- No range takes a second stand-in, so after two disks are replaced, some wait for `ebb nodes lost`.
- No node can be declared lost while some keys are unreported.
- The meta range's members call the first node's address about 20 times a second, unless it votes there.

## Formats

The disk format is still 2. The log's `.newest` file is longer, and Pebble's folder has a `synced-manifest`. From cluster version 3 there are new fields in
users, jobs, filters, exceptions and the records of span deletes, and the second release cannot rejoin.
