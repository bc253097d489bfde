# Tuning Pebble

Tables have been compressed since [format 2](format-2.md). [Collection under traffic](collection.md) supersedes "Giving space back".

Three replicas apply each write, and the cache of latest values takes about four reads in five. In the plain mix a microsecond on a write therefore weighs about as much
as four on a read that reaches Pebble. We tuned with `BenchmarkPlainMix` in `internal/storage/query`: a million keys, five million skewed writes, 600 MiB, two threads, no cgo.
The machine was shared, and repeats differ by 10% for writes and far more for reads. Figures are processor µs.

| Setting (16 KiB blocks unless stated) | Runs | Write | Read |
|---|---|---|---|
| Level 0 compacted at two sublevels, Pebble's own writes | 2 | 9.7-10.2 | 13-21 |
| The same, writes gathered to 256 KiB | 4 | 8.9-9.9 | 14-17 |
| Four sublevels, Pebble's own writes | 3 | 9.0-10.7 | 16-19 |
| **Four sublevels, writes gathered** | 4 | 8.1-9.0 | 12-19 |
| with eight sublevels | 1 | 7.4 | 18 |
| with 32 KiB blocks | 3 | 8.6-8.8 | 13-14 |
| with Snappy in the last level | 3 | 8.9-9.4 | 16-21 |
| with the older row format | 3 | 7.9-8.6 | 13-18 |
| with cgo; with cgo and huge pages | 2; 2 | 9.2-9.5; 8.8-9.2 | 16-17; 17-18 |
| Two sublevels, writes gathered, with 4 KiB blocks | 1 | 11.7 | 14 |
| with values in blob files | 1 | 8.5 | 28 |
| with old versions' values beside their keys | 1 | 8.3 | 23 |

- **Gathered writes.** The first profile had a quarter of all time in `write(2)`, one block a call. The gain is about a tenth, less than that suggested.
- **Sublevels.** Eight may be cheaper still, but every scan merges them all, and the as-of scan is on the path of a repair.
- **Blocks.** 32 KiB looked as good or better until we cut the cache to 150 MiB: reads then took 24-25 µs against 18-19.
- **No compression.** Random values gain nothing from it. Real ones would, and each block names its own compression, so it can be turned on without a new format.
- **No blob files.** They doubled the read. They should pay for large values, which we have not measured, and would give collection a second kind of space to reclaim.
- **Row format.** About 5% cheaper to write, which is within the noise, and not worth starting on a format that Pebble is leaving.
- **Huge pages.** A fifth of the profile is the memtable's skip list, which we took to be waiting on address translation. Asking glibc for huge pages changed nothing clear.

## A million versions, and a wrong guess

We expected the risk to be in scans, which must not step through the versions. Those were fine. But a point read of the key cost 2.2 times the control, and a read of the key just *below* it 1.65 times,
while the key just above was unharmed. The asymmetry gave it away: every flush holds ranges' records, which sort first, so each flush had a table that reached from the records to the hot key and overlapped
everything between. Ending tables where users' keys begin brought the neighbour to 1.0 and the key itself to 1.4-1.5. What remains is that the key is in two levels and the control in one, so the margin is thin.

## Reverse scans

Stepping back visits every version of a key, so the first design used two seeks a key: 4.1 µs a row. It now steps back through up to six versions, keeping a copy of the best so far, and seeks only for a longer history: 0.55-0.76 µs.

## Giving space back

Deletions free nothing until compaction carries them down, and an idle Pebble has no reason to. The engine remembers the spans in which it deleted, and compacts them once writes are quiet. With 288 MB left to keep, disk went from a peak near 1 GB to 290 MB within 15 s.
One run seemed to leave half as much again as it should, with or without Pebble's compactions of dense tombstones. The tables held no garbage: the benchmark was writing keys that it had not counted.

## Snapshots

Ingesting a table for each snapshot needs a flush first and leaves a tiny table, which 80,000 ranges of 150 KB cannot afford. Small snapshots are ordinary batches, and flushes that callers ask for are 25 ms apart and shared. Sixteen at a time, 2,000 snapshots took 248 flushes.
Large ones are ingested. Pebble's shortcut of queueing an ingestion like a memtable is off, since it is durable only through the write-ahead log that we do not have.
