# Keeping requests within a node's memory

**Partly superseded:** what it says of gRPC now holds only for etcd's protocol; see [frames](frames.md).

## The problem

A node promises to stay within `--memory` and to refuse before it falls over. Counting requests does not do that: one
may be 40 bytes or 16 MiB, a small one may have a 4 MiB answer, and the caller may never read it.

## What is counted

An eighth of the memory is for callers, half for requests and half for responses. The halves are apart so that a caller
who does not read cannot stop others from writing. Nodes may go half as far again past the limit on requests, since
theirs finish transactions that already hold locks.

Three things about gRPC and protobuf shaped the rest.

- **A unary request is read whole before any handler runs.** So `Call` is served as a stream, which is the same on the
  wire, and the caller announces the size in a header. A refusal then costs no memory.
- **Sending returns before the bytes leave.** The first version gave a response's memory back when `SendMsg` returned.
  But gRPC queues a stream's first message at once, whatever its size. The memory is now given back
  when gRPC returns the buffer to its pool, or the connection closes.
- **Size on the wire does not bound size in memory.** Ten million empty writes are 20 MiB on the wire and would be over a
  gigabyte decoded, before any limit on transactions is checked. A large request's parts are now counted before it is decoded.

When there is no room for a response, a large answer to a read is replaced by a retryable refusal. Any other is kept,
since it may be the only word that a write happened.

## The heap

The collector runs when the heap has grown fivefold, or nears 85% of `--memory`. Pebble keeps its cache outside Go's
heap when cgo is available and inside when it is not. `go build` usually has cgo and a release never does, so the limit
depends on the build.

## The largest transactions in the smallest node

Twelve clients that kept writing 4 and 16 MiB took a node of 256 MiB to 290-370, and one of 512 MiB built with cgo to 780. Some of them
got nothing through in 20 s. We assumed that the copies of each request were to blame. Heap profiles showed that they were the smaller part.

| What held the memory | On a node of 256 MiB | Change |
|---|---|---|
| Log entries that had been applied. A remembered decision pointed into its entry. | 48 MiB on average | Copy the decision |
| Pebble's blocks. A 4 MiB value is a block, and each iterator and compaction holds one for every sublevel. | Up to 146 MiB | Values of 512 KiB or more go in blob files, which also let through 60% more large writes |
| Freed blocks that glibc kept, with cgo | About 280 MiB, on a node of 512 | The node starts itself again with `MALLOC_MMAP_THRESHOLD_` set. `mallopt` would need C of our own |
| Batches that Pebble grew by doubling, and a copy of each entry for each follower | Not measured apart | Size the batch once; send and decode large messages in place |
| Caches | 120 MiB allowed | 58 MiB: they take at most 60% of what is above 160 MiB |

A large write also waits while any live replica's engine is behind, and not only a quorum's.

Pebble 2.1.7 panics when it first reads a blob file that is missing or cut short. So the engine checks them all as it opens.

Refusing large requests starved them: whoever had just finished came back before those who had backed off. It also refused every small request while one
large one was held, and two coordinators could each hold the room that the other's prepare needed. Now a request over 2 MiB waits its turn in one of two queues, for clients and for nodes,
which have another three thirty-seconds of the memory between them. A waiting stream would still buffer 2 MiB, so the caller sends nothing until the node says so. That costs a round trip.
For ten minutes the queue seemed not to help, because the test's own client was an old build.

We considered a lower limit on transactions for small nodes. It would make a cluster's limit that of its smallest node, and was not needed.

| `--memory`, with cgo, on a quiet machine | Highest peak | Large writes in 20 s | Slowest |
|---|---|---|---|
| 256 MiB | 182 MiB | 317 | 3.2 s |
| 512 MiB | 344 MiB | 575 | 2.1 s |

Without cgo, on a crowded machine, the highest at 256 MiB was 229. Small writes pay: at 256 MiB their median is 32 ms and their p99 0.5 s meanwhile, since each large write puts the engine behind.

## Five times as much data as memory

In the benchmark's `memory` scenario, nodes of 256 MiB had peaked at 319 to 390 on a busy machine. We expected a slow disk to have piled up memtables and log buffers.
We ran the same drill on shared cores, with and without a simulated slow disk, and took a heap profile at each new peak. Memtables and log buffers were small in all of them.

Little is outside Go's heap: 28 MiB of the program's own pages, and the runtime's. But the live heap reached the limit of 170 MiB, and the limit is soft. Two things took it there.

| What | Most seen | Change |
|---|---|---|
| Reads waiting for a worker. Each had a Pebble iterator of over 10 KiB, and 8,192 may wait. | 84 MiB | Readers of one state share an iterator until they begin (`mvcc/moment.go`). The last takes it over, so a reader alone pays nothing. |
| Compactions. Pebble keeps the values of a table's old versions until the table ends, each block of 16 KiB in a buffer of 32, and tables doubled in size with each level. | 55 MiB | The size of tables and the number of compactions follow the memory: 5 MiB and one, on the smallest node. |

A shorter queue of reads would have been one line, but refuses reads that the node can serve. Keeping old values beside their keys needs no buffers, but [slowed reads](storage-tuning.md). We built neither.

| Highest node of each run, MiB | Before (`944b4a8`) | After |
|---|---|---|
| The benchmark, on a shared disk, taking turns | 443, 266, 356 | 194, 195, 194 |
| The drill on six shared cores, with disks of 150 MB/s that stall for up to 1.5 s | 254, 202, 226 | 194, 213, 202 |

In the second row the last two runs of each build ran side by side. Three of those four stopped early, on a request that timed out: both before, and one after.
That rig never passed the cap, so the profiles are of peaks of up to 250 MiB, and not of the highest. The first row's later build also has other changes to compaction.

## Not covered

A client that does not use Ebb's transport can send up to 60 MiB on a stream before it is counted. It must log in first.
Connections are limited in number, to 8,192, and not by memory.
What neighbours send is in [large-entries.md](large-entries.md).

## The finer rules, at `8fa4fda2`

`--memory` is 2 GiB by default, and is meant to cover the whole process. A node uses at most seven eighths of what its machine or container has.
The smallest setting is 256 MiB. Such a node still takes 4 MiB values and 16 MiB transactions, one or two at a time. The limit is not a hard one: the largest transactions from many neighbours at once have taken such a node past it.

A node of 256 MiB gives 58 MiB to its caches, and one of 1 GiB or more gives them nearly half. Build with `CGO_ENABLED=0`, since with cgo the storage cache is 40% smaller.

A node also keeps a list of its data files in memory. For each TB of data, that takes about 30 MiB on a node of 2 GiB, and about 250 MiB on one of 256 MiB. With the longest keys it takes up to nine times as much.
