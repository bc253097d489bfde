# Runs of operations, storage and the console

These are the timings of operations, storage and the console, up to release 0.5.0.
Of the operations, only the two rows about restarts were measured with [the echo](confirming-reads.md).

## Operations

Each row is a test on real processes, with the drill checking every answer; none was wrong. They ran on one 32-core machine that other work
kept fully loaded, so the times are upper bounds. To repeat them: `go test -tags long -timeout 40m -v ./test/operations`.

| Run | Result |
|---|---|
| From one range on 3 nodes: load 200,000 invoices with 256 KiB ranges, then add 9 nodes, at 5,000 requests a second | 423 ranges. After 12 s replicas were within 3.0% of even, and leaders within 3.8%. No request failed. |
| Then decommission 7 nodes | 5.9 s; within 1.6% and 1.8%. No request failed. |
| Kill one zone of three (9 nodes, `--repair-after 10s`) | No request failed, and the slowest took 0.9 s. All was rebuilt 12 s after the loss. |
| A node returns with an empty disk, or one a minute old, while the only other holder of the newest writes is frozen | Reads are refused until that holder is back. The cluster is whole 2.6 s later, or 0.7 s with the old disk. |
| Every node is killed, and restarted under 5,000 puts a second (`TestServiceAfterEveryNodeCrashes`) | All 60 ranges served again 2.1 to 2.5 s after the start. |
| One node of three is dead, and the others restart cleanly in turn under that load (`TestCleanRestartBesideADeadNode`) | All 800 ranges served again 1.3 to 1.7 s after each start, and no request failed. With six times as many busy threads as cores, it took up to 4 s. |
| 30 s of retention, 117 MiB of overwrites a minute, 10 minutes | A node's peak disk use was 432 to 529 MiB in every minute after the first. Each replica refuses a read 0.5 s outside the window. |
| A scan and a rewind start 2 s inside that window, and are held up for 45 s and 30 s | Both finish with the right answer. |
| An export is killed or frozen; or interrupted | Its pin goes after 27 s; or 0.8 s. The history goes 3 s later. A frozen export that wakes fails as too old. |
| A waiting rewind is cancelled, or its coordinator is killed or frozen | Its pin goes when it ends, and the history within 6 s of the cluster being whole. |
| 3 of the meta range's 5 nodes are killed for a minute (12 nodes) | No request failed. A new client's first write and count took at most 146 ms. |
| Three times the peak is offered (3 nodes of one core and 512 MiB, billing mix) | Over 30 s, five runs in a row on a quiet machine served 85% to 95% of peaks of 140,000 to 194,000 a second, in at most 395 MiB. On a crowded machine five runs gave 71% to 92%, and two missed the target of 80%. Compactions stop for about that long, and **a longer overload misses the target**: one of three minutes served 86% at first, 73% to 77% in its second half and 78% in all, in 406 MiB. Transfers that hot accounts have no turns for fail. |
| Twelve clients keep writing 4 MiB values and 16 MiB transactions (`TestLargestRequests` in `test/limits`) | Nodes of 256 MiB, 512 MiB, 1 GiB and 2 GiB peaked at 206, 414, 847 and 1,719 MiB, with no election. Small writes meanwhile had a median of 22 to 188 ms and a p99 of 0.4 to 0.6 s. |
| Nine nodes of 256 MiB share six busy cores, 27 clients write 16 MiB transactions, and each node is paused once (`TestLargeWritesFromManyNeighbours`) | The nodes peaked at 216 to 250 MiB. The median write took 9 s, and some timed out. |
| One key has a million versions (`BenchmarkMillionVersions`) | Reading it, reading its neighbour and scanning across it take 1.05, 1.08 and 1.10 times as long as with one version. Its replica was rebuilt in 5.2 s while it was being written. |

On the same machine, `ebb init` of 100 processes with 8,000 ranges took 2.9 s. An idle node exchanges about 300 bytes a second with the meta leader, whatever the size of the cluster. A new meta leader rebuilds
the directory of 80,000 ranges in 0.11 s of CPU.

## Storage

```
CGO_ENABLED=0 GOMAXPROCS=2 go test ./internal/storage/query -run '^$' -bench . -benchtime 1x
```

One engine with 600 MiB, a million keys of 32 bytes, and random values of 256 bytes. Times in µs are processor time, with flushes and compactions.
Each figure is the range over three runs (two for collection), on a 32-core AMD EPYC virtual machine that other work kept full. Only the Index rows were measured with compression and the index, and with cgo.

| Benchmark | Measure | Result |
|---|---|---|
| PlainMix | A write, with skewed keys | 8.1-8.6 µs |
| | A read that misses the cache of latest values, uniform over 1.7 GB | 14-20 µs |
| | Disk for each retained version (288 bytes of key and value) | 292 bytes |
| | A scanned row: current; as of five million writes ago | 0.74-0.84 µs; 1.4 µs |
| Incident | A scanned row, as of before half the keys were overwritten | 0.55-0.75 µs |
| | A current row: forward; in reverse | 0.59-0.66 µs; 0.65-0.76 µs |
| | A changed key in a plan's summary; a diff's summary; activity | 0.8-1.1 µs; 0.7-1.0 µs; 0.7-0.9 µs |
| Diff | 10,000 scattered changes, just made (a full scan takes 530-630 ms) | 270-310 ms |
| | The same after two million later writes (a full scan takes 1,470-1,560 ms) | 700-820 ms |
| Index | Activity over two million writes in 200 ranges (a scan takes 1,300-1,590 ms) | 29-41 ms |
| | A plan's reading of 1,000 changes buried under those (a scan takes 450-580 ms) | 20-32 ms |
| | A write (9.4-10.3 µs without the index) | 10.7-11.3 µs |
| MillionVersions | Cost beside a key with one version: reading it; reading a neighbour | 1.43-1.48; 0.99-1.04 |
| | Scanning 100 keys across it: forward; in reverse | 1.05-1.18; 1.08-1.34 |
| BulkLoad | 1 GB as 64 ascending streams; in random order | 7.1-7.2 s; 13-14 s |
| | The longest commit meanwhile | 21-37 ms |
| Collection | A write and the collection of an old version | 17 µs |
| | Peak disk while 580 MB is retained: first; second four million writes | 880-945 MB; 960-1,000 MB |
| | Disk 15 s after writes stop, with 288 MB left to keep | 290 MB |
| Snapshots | Ranges of 150 KB, sixteen at a time; one of 290 MB | 250-260 a second; 160 MB/s |

[Markers](markers.md) compares markers with copying old values forward.

A scan steps over each deleted key until that leaves the window. Among a million deleted keys, a scan of 100 live ones took 200 to 430 times as
long as on their own, and 550 to 800 times in reverse, while reads of one key took at most 1.13 times as long. With no further writes, all of them had left the disk 18 to 22 s after
retention was cut to 5 s, and every read was back within 10%. These are three runs on a busy 32-core machine of
`go test -tags long -run '^$' -bench DeletedNeighbours -benchtime 1x ./test/limits`.

## The console

Each page was fetched once with `curl`, after `ebb drill --endpoints 127.0.0.1:7100 --ledger --invoices 1000000 --corrupt 1000000 --rate 500` was stopped at
845,000 bad transactions. The three nodes had `GOMAXPROCS=4` on one 32-core machine, whose load average from other work was about 200.

| Page | Seconds |
|---|---|
| A page of changed keys or of conflicts | under 0.1 |
| A rewind's result | 1.6 |
| Timeline of 7 million writes | 2.6 |
| A page of transactions | 2.1 to 4.6 |
| Preview of the rewind, or of its undo | 6.2 |

Every page began to arrive within 0.2 s. The slow ones read every change, and show what they have while they count.

## At release 0.5.0

Each row is a test on real processes, and none gave a wrong answer. All of a test's nodes and clients shared eight cores with other work, so the times are upper bounds.
Performance has the times of restarts, and the journal has [every run](long-tests.md).

```sh
go test -tags integration,long -timeout 60m -p 1 -v ./test/operations ./test/limits
```

| Run | Result |
|---|---|
| A node with 900 MB in 300 ranges misses 1.5 million puts of 300 bytes. | It was sent about 550 MB, and the cluster was healthy after 4 to 8 s. |
| Three nodes with about 450 small ranges grow to twelve, and seven are then decommissioned. | Replicas were within 4% of even, and leaders within 8%, after 9 to 26 s. Shrinking took 5 to 15 s. No request failed. |
| One zone of three is killed, and `ebb nodes rebuild` is run 5 s later. | The slowest request took 0.6 to 1 s, and about 100 small ranges were rebuilt within 2 s. |
| 117 MiB is overwritten each minute for ten minutes, with 30 s of retention. | A node's mean disk use levelled off at 430 to 452 MiB. |
| Three times the peak is offered for 30 s to nodes of one core and 512 MiB. | They served 77% of a peak of 90,000 operations a second, in at most 458 MiB. That **misses** the target of 80%. |
| Twelve clients keep writing 4 MiB values and 16 MiB transactions. | Nodes of 256 MiB and 2 GiB peaked at 217 and 1,436 MiB. Small writes had a p99 of 1.3 to 2.6 s. |

### One engine

```sh
CGO_ENABLED=0 GOMAXPROCS=2 go test ./internal/storage/query -run '^$' -bench 'Index|PlainMix|MillionVersions|Snapshots' -benchtime 1x -count 3
```

One engine with 600 MiB holds a million keys of 32 bytes, with random values of 256 bytes. Times in µs are processor time, with flushes and compactions.
Each figure is the range over three runs on a fully loaded virtual machine of 32 AMD EPYC cores.
The journal has [the other benchmarks](runs-of-operations.md#storage).

| Benchmark | Measure | Result |
|---|---|---|
| Index | A write | 8.7-10.1 µs |
| | Activity over two million writes in 200 ranges | 27-38 ms |
| | A plan's reading of 1,000 changes buried under those | 26-38 ms |
| PlainMix | A read that misses the cache of latest values | 13-16 µs |
| | Disk for each retained version of 288 bytes, counting files that await deletion | 387-568 bytes |
| | A scanned row: current; as of five million writes ago | 0.62-0.76 µs; 1.2-1.5 µs |
| MillionVersions | Reading a key with a million versions ÷ a key with one | 1.34-1.39 |
| Snapshots | Ranges of 150 KB; one of 290 MB | 267-295 a second; 189-198 MB/s |
