# Where to split, and what large things cost

The figures are from `test/limits`: three nodes of two cores, on a 32-core machine whose load average was 35 to 85.

## Ascending keys

**Problem.** Halving a range that ascending keys have filled leaves every range half empty for good.

**First version.** The leader sampled one request in 16 and counted how many first keys were above the last. It failed
all three ascending loads below. Batches fill such a range before the 33 samples that it needed, and concurrent writers presumably arrived too far out of order.

**What is built.** Choosing a split key reads the whole range anyway, and the versions carry timestamps. If the newest sixteenth
of the keys lie mostly on one side, the other side is cut off at 15/16 of the limit. That needs no state, so it survives a change of leader.

| 160 MB into ranges of 16 MiB | Values as a share of the limit, before | After |
|---|---|---|
| Random keys | 59-62% | 59-62% |
| Ascending, 64 writers of single keys | 49-54% | 90% |
| Ascending, one writer of batches | 49-70% | 90% |
| Ascending, four writers of batches | 48-68% | 90% |

The same counter kept splits for load away from ascending streams. Now a key must divide the requests of two periods in a row, which no
moving stream does. In 40 s, 32,000 spread reads a second made 4 ranges. One hot key, a hot key among warm ones, and ascending and
descending writes, at 16,000 to 30,000 a second, each left one.

## A million versions

Through the client, against a key with one version: a current read costs 1.00, its neighbour 0.99, a read as of now 0.99, a scan across it 1.03 and
a reverse scan 1.08. The round trip hides most of the engine's own ratio, which [the runs](runs-of-operations.md#storage) have. At four times the range size the key
was cut off from its neighbours and stayed writable. Its 278 MiB were rebuilt on a new node in 6.6 s and 142 MiB of memory. Nine seconds after the retention
was shortened, they were gone.

## Memory

Twelve writers of 4 MiB values and 16 MiB transactions took a node of 2 GiB to 2,160 MiB. The Go heap was not the cause. Where a C
compiler is installed, `go build` turns cgo on, and Pebble then takes its cache from the C allocator, which keeps freed blocks of several MiB.

| `--memory` | Peak at first, cgo | Peak now, cgo | The same with `MALLOC_MMAP_THRESHOLD_=131072` | Without cgo |
|---|---|---|---|---|
| 2,048 | 2,160 | 1,772 | | 1,737 |
| 1,024 | | 1,192 | | 891 |
| 512 | | 781 | 475 | 585 |
| 256 | 586 | 458 | 313 | 400 |

The cells come from successive builds, one run each. With cgo, Pebble now gets 60% of its share and the heap's limit is lower. A range replicates one
large write at a time, which took the median of small writes beside them from 390 to about 250 ms.

That left a 16 MiB transaction copied about ten times between the socket and a table, so `TestLargestRequests` failed below the default memory. Three of its runs also saw an election or two.
[request-memory.md](request-memory.md) and [large-entries.md](large-entries.md) take both up.

With ordinary values 256 MiB holds, after those changes: a drill of a million invoices peaked at 238 MiB (262 with the limits a little higher), and rebuilding a range of 497 MiB at 239
(288 before). That rebuild took 8.3 s, and the median of a write and a read went from 4.0 to 5.3 ms meanwhile, and their p99 from 10 to 18 ms.
