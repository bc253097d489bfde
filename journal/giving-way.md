# Resting, and making batches wait

Superseded by [budget](budget.md).

**Problem.** Background work already yielded (`background-work.md`), yet p99 through the incident was 3.8 times the calm's. A trace showed syncs of over 2 ms filling 30% of the deploy, and we
blamed the disk. With the data in memory it was no better.

## Measuring on a noisy machine

Identical runs differed twofold, so we compared inside one run. A patched node changed its behaviour every second of the wall clock, and the generator kept a histogram for each behaviour.
Two million invoices, the billing mix at 25,000 a second. Cells are the median write, then p99 of all requests, in ms. The calm's were about 4.5 and 10.

| A compaction | Deploy, in memory | Settling, in memory | Deploy, on disk | Settling, on disk |
|---|---|---|---|---|
| Yields every 128 KiB while it is ahead of the commits, as it did | 14.8; 61 | 9.6; 39 | 15.9; 57 | 11.5; 37 |
| Always yields | 13.8; 253 | 8.8; 33 | 16.5; 92 | 12.9; 39 |
| Yields at every block | 8.3; 29 | 7.2; 25 | 13.0; 49 | 8.2; 27 |
| Sleeps 2 ms every 128 KiB | 7.3; 39 | 5.1; 25 | 9.3; 28 | 6.2; 19 |
| Is stopped | 6.3; 41 | 4.9; 18 | 7.5; 23 | 5.5; 16 |

One second's backlog spills into the next, so the medians are the better guide. A compaction that takes only idle moments still doubles a write's time: a write is some ten hand-overs
between goroutines and nodes, and each may find a step of it in the way. One that rests is nearly as good as none.

## How long compaction can rest

The first design let the whole deploy pile up in level 0: full rest to 16 sublevels, and writes refused only at 32. **It gained nothing.** Each sublevel costs about 5 µs for every read that misses the cache of latest values,
and a rewind empties that cache for its ranges. Point reads took 35% of a core while settling, which is what the compaction had taken, and they cannot yield.

So the rests shrink from 5 sublevels and end at 12. Levels now grow fourfold, not tenfold, from a base of four memtables, which rewrites less for each byte but leaves more room for obsolete data between compactions.
Flushes and the deletion of tables rest as well. On this file system, which discards freed blocks at once, a deletion took 4 to 14 ms.

Settling was said to take a fifth of a core, but flushing and compacting what it wrote took about twice as much again. On a busy node it now rests six times as long as before.

## Batches wait

Even so, a deploy of 100,000 keys a second needs more compaction than a resting one can do. Offered at 35,000, it hardly showed. So a busy node now paces batches itself.

| Billing mix at 25,000 a second; p99 in ms; one run each on a busy machine | Calm | Deploy | Settling | Incident ÷ calm |
|---|---|---|---|---|
| Before (at 23,700) | 8.8 | 39 | 27 | 3.8 |
| Rests, with level 0 up to 24 deep | 10.8 | 40 | 35 | 3.7 |
| Rests, with level 0 up to 12 deep | 9.8 | 23 | 19 | 2.3 |
| The same, with the deploy offered at 35,000 (two million invoices) | 9.9 | 14 | 10 | 1.35 |
| **The same, with the nodes pacing it** (at 31,600) | 9.7 | 14 | 17 | 1.6 |

A batch waits before its range has seen it, holding no lock, so the protocol sees only a slow message. Only blind transactions wait: one with conditions would lose more races.

We wanted the pace to follow a measurement of harm, and found none to hand. CPU use hardly moves: about 64% with the slow deploy and 70% with the fast one, since a busier node batches better.
The depth of level 0 tells only once the debt is there. So the pace is a constant for each core, raised in proportion as small requests get fewer, and applied only while the node is busy.
**That constant was chosen on this workload and these cores.** The bound of 500 ms on a wait is what keeps a wrong one from doing much harm.

**The price is real**, and [the runs](runs-on-one-machine.md#what-a-steady-p99-costs) list it. The deploy takes three times as long, an import beside heavy traffic five times, and settling six. The longer deploy also flatters the ratio, since the
as-of read and the rewind are a smaller share of the incident's requests. We chose it because requests have someone waiting for them and bulk work seldom does. Whoever needs the opposite has no setting for it.

## Smaller things

- **The log's flush could have writes refused.** The log asks for a flush each time it grows by 128 MiB. If another was under way, two memtables then waited, which is the limit. It now waits for the first. We found this by reading, and did not count how often it happened.
- **Settling all but stops while level 0 is deep.** We added that after one run at 45,000 a second had a p99 of 117 ms while settling. The next had 24. But it takes away only about 2 MB a second, so it may not be the reason.
- **Keeping batches out of a full cache** of latest values cut their time in it from 4.3% of a core to 1.5%. Reads that missed took more in the same run, and p99 was no better, though the noise was large. Dropped.
- **Scans do not rest.** The as-of read has the worst p99 of any phase, but it is also most of the time to repair, which matters more.
