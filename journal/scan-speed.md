# Making the as-of scan fast

The rewind is 50 ms of a repair, so the repair is the scan. It ran at 1.46 million rows a second, level with etcd, and a repair of three million invoices took 4.2 s.
[Scans across ranges](scans.md) has the design that this page tunes. Every figure is for three nodes of two cores. Those marked "busy" are from a crowded machine that left the client two cores.

## A wrong guess

Values of every size scanned at 250 to 420 MB/s while four of the six cores idled, and single scans sometimes ran twice as fast. We took that for a limit on bytes, probably page faults.
We had tried more read-ahead for the ranges nearest the consumer (1.00-1.20 million rows a second against 0.95-1.18) and a second scanning task on each node (1.20-1.47).

We had only ever added the nodes' profiles together. Printing each node's processor time for one scan gave 30, 380 and 1,260 ms. A page went to member number `salt + range id`, and a new cluster
lists each range's members in an order that follows its id too. The salt, new for each scan, decided how badly the two lined up.

Now a page goes to the replica from which the scan awaits the fewest. That also steers round a node that is busy or paused. A try that fails is never taken off the count, since a dead
node would otherwise always look idle. The price is that a node which comes back may sit out the rest of that scan. The same scan then took 520, 650 and 590 ms.

## What a row costs

With the work spread, a row of the incident's read cost a node 1.4 µs in the query (busy). Nearly half was loading blocks that the cache lacked: `pread`, a cleared allocation, a checksum and an eviction.
Pebble has no way for an iterator to read past its cache, so what we could do was load fewer.

**Skipping newer blocks.** After a bad deploy, half of the blocks hold only versions that a read of the past cannot use. Blocks already record their times, for diffs. A diff cannot put that filter on its
main iterator, because a skipped block may hide a deletion. A filter with only an upper bound is safe: whatever it uncovers is also too new to be looked at. In `BenchmarkIncident` a row went
from 0.98-1.16 µs to 0.55-0.75, three runs each. It gains nothing once compaction has put both versions in one table, as it has in `bench scan`.

It has a trap. A seek goes over the skipped part of each level again, as far as the end of the span, so a pass that seeks for every key could take quadratic time. We did not wait to measure that:
the filter starts after 16 keys with newer versions, and stops for the rest of the page after 32 seeks.

**Fewer fresh megabytes.** A node builds a long page in a reused buffer, and the client copies it once instead of twice. We did not time these two apart from the other changes.
`Listing.Borrow` lets the client reuse its buffers too. In nine scans of each on a quiet machine, it took the client from 720-920 ms of processor time to 650-770, and from up to 60,000 page faults to up to 26,000.
The rate, 2.9 million against 2.8, is within the noise. It is a method and not an option so that `Collect` cannot be combined with it. The drill and the benchmark use it, and check each row before they ask for the next.

## One range was one core

A page says where the next begins, so a range was read a page at a time. The benchmark's 30 ranges hid that. At the default of 512 MiB, three million invoices are two or three ranges.

To ask for pages side by side, someone must name keys a few pages ahead. A node cannot do so cheaply. Pebble shows the bounds of its tables, which are tens of megabytes apart, and bisecting with its size
estimates would take dozens of calls for each key. So the client guesses: it reads the two ends of the last page as numbers, and cuts the rest of the lane at multiples of their distance.
Any cuts tile the keys, so a bad guess costs only a request. The number of cuts rises with each piece that filled a page and falls with each that did not.

| A million rows in two ranges (busy, nine scans each) | Million rows/s |
|---|---|
| A page at a time | 0.80-0.96 |
| Guessed cuts | 3.1-4.4 |

We expected it to work only on evenly numbered keys. `TestOneLargeRangeIsReadInParallel` counts round trips for 200 pages. Decimal, unpadded, hexadecimal, hashed and binary keys were 12 to 16 times as fast, for 10-25% more requests.
Keys in clumps made to mislead it were 6 times as fast, for 84% more. Diffs, previews and counts are cut in the same way. Reverse scans and those with a limit are not.

## Ten stacked rewinds

A scan straight after a rewind and nine undos was 11 to 15 times as slow as before them. We suspected settling, which runs flat out under so many markers. But the scan itself took 16 µs a row, and 14 of them were seeks.
Each undo goes back to what the one before it replaced, so resolving the stack swings between two stored versions, and an iterator can only step to the older. The engine's own benchmark had missed it, because its ten rewinds all go one way.

The reader now remembers the versions of the present key that it has left. A row under ten markers costs 2.1 µs, and the scan runs at 0.64-0.76 million rows a second against 1.6-2.1 million before the rewinds (busy, three runs).
That is still 2.5 times as slow: about a third of the row is resolving markers, and settling and its compactions share the cores.

The first version copied every value that it passed. That loaded blocks for nothing, and a point read under ten plain rewinds went from 20-22 µs to 23-30. It now copies only a value that is already at hand, and the read takes 19-25.

## Where it stands

On a quiet machine:

| | Result |
|---|---|
| `bench scan`, million rows/s: three runs, then one each of etcd 3.7.5 and 3.4.23 | 2.85-3.06; 1.14; 0.82 |
| The incident's read, with the traffic fixed at 30,000, 40,000 and 50,000 operations a second, one run each | 2.3 s, 1.9 s, 2.1 s |

Those two runs of etcd were slower than the 1.5-1.6 million of earlier ones, against which 2.9 million would be just under twice. Later scans of Ebb, twelve to a cluster, had a median of 3.9 million.

On the busy machine, where the generator's two cores were full, the read took 6.0 s at 35,000 a second. The scan was a tenth of the nodes' time there, and compacting the bad deploy's writes a fifth.

With idle nodes the limit is now the one goroutine that consumes the rows. It is busy for about 85% of a scan. Without the checking of rows a scan reaches about 4.8 million a second against 3.9 with it, on the same cluster;
we left the checking alone. Two more things changed nothing that we could measure, over at least twelve scans each: reading through each 16 KiB of a page before unpacking it, and a read buffer of 256 KiB instead of 32.
Compactions that reads set off were not a cause either: of 295 in one incident, there were none.
