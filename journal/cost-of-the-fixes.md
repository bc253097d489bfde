# What the fixes after 0.4.0 cost

The work that followed 0.4.0, on merges, speed and splitting packages, never passed CI. Its commits and its tree are lost.
Only its bug fixes were brought over. Its floor of 76 MiB for span deletes was not, since those are now paged. Nor was its fix for a repair that takes an outdated plan, which costs one more attempt and no right answer.

## Speed

`92e4fd0d` and a build with the first fixes ran three times each, in turn, on an idle machine of 32 cores. The commits of the measured builds are lost. Later fixes are not in these figures, and no fix was measured alone.

```sh
go run -C bench . -systems ebb -scale 0.1 -step 1s 3x2/billing/steady
go test ./test/wide -run - -bench Ledger -benchtime 1x -nodes 12 -procs 2 -damaged 1000000
```

| Median, with the lowest and highest | 0.4.0 | With the fixes |
|---|---|---|
| A put's p50, ms | 4.08 (4.03–4.09) | 3.73 (3.62–4.16) |
| A transfer's p99, ms | 13.1 (11.8–13.6) | 12.9 (11.7–13.6) |
| Activity, preview and repair, ms | 359 (309–393) | 356 (349–402) |
| The repair alone, ms | 64 (55–73) | **84 (81–87)** |
| Its longest stall in the damaged ranges, ms | 21 (14–25) | **25 (24–29)** |
| The same without a preview, ms | 19 (16–23) | **27 (23–39)** |
| An undo, ms | 343 (291–374) | 337 (335–358) |

The repair's logged steps point at its exceptions. They are now always staged in the ranges, so that a recovery cannot lose them.

Current reads later came to wait for every voter. `92e4fd0d` and a build with that change ran `9x2/billing/steady` three times each, in turn. The host was so busy that it withheld 43 to 105% as much CPU time as it gave, so the latencies show nothing.

| The three runs | 0.4.0 | With the fixes |
|---|---|---|
| Server CPU, µs an operation | 194, 206, 205 | **209, 214, 214** |
| Server allocations an operation | 23.4, 25.0, 26.3 | **25.8, 27.2, 27.9** |
| A get's p50, ms | 9.47, 6.82, 3.52 | 9.02, 4.74, 3.36 |

With nearly all of the fixes, the whole ledger benchmark took **28.2 s (26.1–32.8)** against 27.6 (27.2–34.3), and **443 s** of CPU against 414. Its steps were not recorded.

These lie on the request path too, and have not been timed: a round of the timekeepers for each linearizable etcd read, a neighbour's echo for each read of the past, and a trace in each key of a transaction with an idempotency key.

## Availability

- After a full stop, [every node must return](bugs/given-up-nodes-started-by-themselves.md), or an operator must trust the rest.
- After a recovery of the meta range, erasures, pruning and perhaps users wait for an operator.
- A repair asks about counters until the cluster has named them.
- One endpoint of another cluster [stops a new client](bugs/client-chose-between-two-clusters.md).
- A node that reaches no majority of any range [gives no history](bugs/stray-node-gives-erased-history.md).
- A restored cluster [refuses the times that the restore left out](bugs/bare-timestamps-cross-a-restore.md).
- Clients and nodes [search and hold elections more slowly](quiet-clients-and-elections.md) on a full network.

## Formats

The disk format is still 3. Cluster version 5 covers the new fields and records. Locks of over 1 MiB are stored in pieces. Feed cursors and the ids of restores are longer. A transaction with an idempotency key stores 44 bytes and the key's length more for each key that it writes.

## A lesson

Nearly every group of fixes brought bugs of its own, which only independent attempts to break them found. Several came from one wrong belief: that a node of 0.4.0 ignores a field that it does not know. It refuses the request.
