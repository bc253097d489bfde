# Collection under traffic

This supersedes what [tuning Pebble](storage-tuning.md) says of giving space back.

**Problem.** Under traffic 5.2 GB of data took up to 8.5 GB of disk. At 40,000 writes a second with a minute of retention, p99 was still rising after five minutes, and nobody knew why.

## The rising p99

`steady-writes` showed it in 200 s. With 40 s retained, the tables should have levelled at about 750 MiB. They passed 2,300 and were growing, and the nodes went from 3.3 cores to 4.5. Collection was falling behind,
though it had long stopped resting. It needs about 10 µs a write, or 0.4 of a core. But each step read 2,000 versions, about 170 writes' worth, and then waited for the loop, whose turns took longer than the step.
The further behind it was, the more there was to compact and to step over.

A step is now 16 such strides, and commits all but the last itself. That is safe unless a snapshot or a removal has replaced the keys meanwhile, which the engine checks as it commits. Settling goes the same way.
Collection's debt to the [budget](../docs/operations.md#what-gives-way-to-traffic) now follows the retention, where it took a minute to build up.

| One run each, on a shared disk that itself gave a p99 of about 40 ms | Before (40 s retained) | After (30 s) |
|---|---|---|
| Tables, last third ÷ first | 1.44 | 0.95 |
| p99, likewise | 1.64 | 0.51 |
| Tables ÷ data retained | 2.67 | 1.77 |

That run had the new steps and the larger levels below, but not the new debt. We did not time the three apart. The nodes were three quarters busy, and their level 0 alone can hold half as much as the data.

`hour` runs the billing mix at half of its peak. Cut to 102 s with 8.5 s retained, three runs on an idle machine had a p99 of 6.5, 9.5 and 7.0 ms in the median window of 3.4 s, and 18, 34 and 11 in the worst.
From the first third to the last, memory did not grow, disk grew by 3 to 8%, and p99 by 7 to 24%. A run of 195 s on a busy machine showed no growth in any. The whole hour was not run for this entry.

## Dropping versions in compactions that run anyway

Pebble 2.1.7 cannot. It has no compaction filter, and none of its hooks (block properties, span policies, key schemas, the scheduler) can drop a key.

| Way round | Why not |
|---|---|
| A merge operator over all of a key's versions | A new format, in which a key with a million versions is one value. |
| Rewrite a range ourselves, and ingest it over the old | It would erase the writes that came meanwhile, and every ingestion stops the loop's batches. |
| One range deletion for each changed key, without reading | Readers load a table's range deletions whole, and there would be millions. |
| A fork of Pebble | We would have to keep it. |

So collection reads, and writes deletions. We expected the reading to follow the data, and planned to follow the index of changes instead. But six times the keys with the same writes took it only from 32 to 41 µs a write.
Recent versions are in the upper levels, and the blocks' times rule out most of the rest. The prototype had gained a third from the index, so we left it. [Deep data](deep-data.md) took it up later.

## What the garbage waits for

`BenchmarkSteadyState` overwrites three million keys at random, 45,000 a second, with a million writes retained and 64 MiB of memory. One run each, side by side.

| | Disk ÷ retained: median; peak | Bytes written for each | µs a write |
|---|---|---|---|
| Levels that grow fourfold | 1.29; 1.35 | 11.1 | 36.7 |
| That, forcing compactions when garbage is a seventh | 1.29; 1.43 | 12.1 | 38.3 |
| That, at a ninth | 1.29; 1.40 | 12.0 | 37.2 |
| **Levels that grow eightfold** | 1.20; 1.34 | 12.0 | 35.7 |

Our guess was that the cure for waiting for quiet was not to wait. Forced compactions gained nothing: each ends a memtable, and its output stands beside its input until it is done. Garbage is what the deletions in the upper levels cover,
so it is their share that counts. With a million keys, overstating each deletion's size threefold changed nothing (1.68 either way), and collecting twice as often took 1.31 to 1.27 for a third more processor time.

Larger levels are not free. With no collection, `BenchmarkPlainMix` took 10.4 and 10.5 µs a write against 9.1 and 9.2, but 18 and 19 µs a read against 25 and 26. Over the plain mix the two about cancel.

With one compaction at a time and 80,000 writes a second, the ratio was 1.68, much of it compaction's backlog. So garbage is now a debt of compaction's, as level 0 is.

Forced compactions remain for a quiet or short disk, and for garbage over a fifth that Pebble is doing nothing about. They go by Pebble's estimate for each table, which survives a restart and leaves out what is already gone; our own list of spans did neither.
They take one table down a level at a time. Choosing stretches of keys by their share of garbage would have missed two large deletions that share one wide table (`TestSpaceOfTwoDistantSpansComesBack`).

On three nodes of 512 MiB (`retained`), where a third of what is retained is history:

| Values; retained; writes a second | Tables ÷ retained: median; peak |
|---|---|
| Random; 0.9 GB; 10,000 | 1.20; 1.28 |
| Random; 0.5 GB; 30,000 | 1.43; 1.65 |
| Random; 1.3 GB; 30,000 | 1.54; 1.66 |
| Random; 1.7 GB; 21,000, on cores that others were using | 1.43; 1.63 |
| JSON invoices; 1.1 GB; 30,000 | 0.76; 0.91 |
| JSON invoices; 3.6 GB; 25,000 | 0.73; 0.79 |

One run each. **1.3 is missed when the data turns over every few minutes on busy nodes of two cores.** In the third run, level 0 stood at 8 to 10 sublevels and collection's queue did not empty for 80 s: a pass over everything every 11 s takes
about 0.6 of a core, and such a node runs one compaction at a time. Pebble had also just added a level, which leaves them only 3.4 times apart until the data has grown. The first row came after forced compactions learned to wait for Pebble's own.

Level 0, the first level below it and a compaction's output come to 100 to 250 MiB whatever the data, and the Raft log and the ballast to about 320 MiB more, which the table leaves out.

## Settling on a disk that is 70% full

Settling went on down to two reserves. At 465 GB that leaves one reserve, 8 GiB, before writes are refused, and traffic would use it in hours while the rewind's history is held for a day. Markers cost a reader little,
so settling that nothing waits for now stops while a quarter as much as the data is still free. A share of the disk would have stopped a small node on a crowded laptop.

## Tables and descriptors

The engine assumed 10,000 descriptors and the port 8,192. With a limit of 1,024 and 1,100 idle connections, flushes failed (`TestClientsLeaveDescriptorsForTheDisk`). Connections now get at most half, and tables most of the rest.
With 30,000 tables (`BenchmarkManyTables`), the heap was 65 MiB with 256 open and 78 with 10,000, and a read took about 50 µs either way. So a table costs up to 2 KiB that `--memory` does not set aside.

Indexes and filters are in the block cache, so they cannot outgrow memory, but they can crowd it. With 900 times as much data as cache, a read loaded an index block two times in three:

| Index blocks | 64 KiB | **16 KiB** | 8 KiB | 4 KiB |
|---|---|---|---|---|
| µs a read | 109 | 73 | 64 | 61 |

Smaller blocks would hold only one or two of the longest keys. When the indexes fitted, the size made no difference.

## Left open

Settling a million keys beside 20,000 requests a second took 21 s (`aftermath`, one run on a busy machine), where the engine alone needs under 2. We did not trace the rest, and take it for the budget's pace.

## The finer rules, at `8fa4fda2`

A range's **threshold** is the oldest time at which it can be read. It is raised through the Raft log. Pinned keys keep a lower one: the pin's time, or the time to which a later rewind went back. Each replica then deletes, at its own pace,
every version that is hidden by a newer one at or below the threshold.

- A deletion at or below the threshold reads as "never written", whether or not this replica has collected it. It is removed
  after the versions that it hides, so a step can stop anywhere.
- An unsettled marker keeps its keys' history from T on. Once it has settled, the chain of each key that it changed is kept until the threshold passes R, so that the rewind can be undone.
- A pass ends by deleting the receipts that are over an hour old, and at or below their anchor's threshold.
- With over 4,096 pinned spans in one range, the oldest pin holds the whole range.
- A threshold rises four times in each retention window, and each range has its own times, so a node collects a little at a time.
- A pass looks only for keys written since the previous pass's threshold, which the index lists. Each costs up to one block of the last level, since only that has the old version's timestamp. A run of 128 or more versions of one key goes in one range deletion.
- Compaction returns the space, and gets more of the budget as garbage grows. When garbage is a fifth of the tables, or writes are few, the node also compacts each table whose deletions free an eighth of what that rewrites.
