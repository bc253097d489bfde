# What the slowest 1% wait for in the runtime and the engine

**Problem.** At 48,000 billing requests a second, three nodes of two cores had a longer p99 than release 0.5.0, and idle time. The guess was that collections, flushes, compactions and syncs set the rate that they hold at a p99 of 20 ms. The target was 1.6 times 0.5.0's.

**Result.** Two small changes take about a sixth off a get's p99 at that rate. Neither raises the held rate. **The target is out of reach from this side:** near that rate the cores are four fifths busy, and with every wait below removed the p99 would be about a fifth shorter.

## Method

"Trial: lay the slowest requests beside what the nodes were doing" has each node note when it did what. The generator then counts the requests that were due during each kind of work on any node, or in the millisecond before. Work that causes no wait has the same share of the slowest 1% as of all.

```sh
bench/blame.sh 0-15 16000 36 no ""    # in that commit: the cores, a node's rate, seconds, knobs and rows
```

Two clusters ran side by side on 32 cores, for 34 to 40 s. Their p99s differ by up to a quarter for no known reason, so small gains were judged within one cluster. The data is 100,000 keys, all in the cache of latest values, so this says nothing of block cache misses.

## Where the waits are

Each cell is the share of all requests, and then of the slowest 1%, in per cent. These are two runs at the first rate and three at the second, before any change.

| Due during | It takes | Gets at 48,000 a second | All at 78,000 |
|---|---|---|---|
| Go's marking | About 50 ms, every 7 to 12 s on a node | 1.2 to 1.5; **22** | 1.6 to 1.9; **25 to 37** |
| Go's sweeping | | 4; 2 to 4 | 5; 6 to 8 |
| A batch's commit, beside the loop | 3.5 ms | 12; **32 to 38** | 17 to 20; 18 to 23 |
| A commit inside the turn, for a list | 2.1 ms | 5; **10 to 14** | 8 to 9; 8 to 9 |
| A flush | 0.5 s at the first rate, and 3.7 at the second | 3 to 7; **12 to 18** | 45 to 48; 40 to 43 |
| A compaction | 2 to 4 s | 11 to 17; 9 to 24 | None ran |
| A sync that grows or begins a file of the log | 2 to 3 ms | 11 to 12; 10 to 13 | 22 to 24; 23 to 24 |
| Any other sync of over 2 ms | | 3 to 5; 4 to 10 | 11 to 16; 14 to 16 |
| Ebb's collection of old versions | | None was due | None was due |
| **The p99, ms** | | 7.9, 7.0 | 21.3, 22.8, 16.5 |
| **Outside marking, commits, slow syncs and long turns** | | 6.2, 5.6 | 18.4, 20.4, 14.4 |

At 78,000 a second an operation costs 61 µs, so the nodes use 4.8 of their six cores. They would be full at about 110,000.

## What ships

**Small batches while the loop is prompt.** A batch of 256 KiB is about a thousand insertions in a skip list of 64 MiB, nearly all of whose time is cache misses. Release 0.5.0 committed every 20 ms, so this is probably part of what the next one lost.
The size changed every 250 ms in one cluster. Cells are the change from 256 KiB, in per cent, of the median of those turns' p99s.

| Requests a second; clusters | 64 KiB: gets | All | 24 KiB: gets | All | The loop's usual delay, ms |
|---|---|---|---|---|---|
| 48,000; six | -13, -12, -25, -21, -13, -10 | 0 to -7 | -8 to -26 | +1 to -9 | 0.3 |
| 63,000; two | -8, -7 | -1, -2 | -7, -8 | -3, 0 | 0.5 |
| 78,000 and 90,000; four | +8, -4, +6, -6 | -3 to +12 | -5 to +21 | -1 to +12 | 1.0 to 1.2 |

So a batch ends at 64 KiB while that delay is under 0.75 ms. The sizes were timed, and that rule was not. The cost is more applied records. It was not measured here; [earlier trials](held-rate.md#many-knobs-at-once) put it at 1 to 2% of the CPU.

**A flush that nobody waits for is spread out.** After a quiet spell the budget's level is at its highest, so a flush took a whole core, and was over before the level had fallen. Beside requests it now keeps to a floor of 5% of the cores, until an eighth of the next memtable is written.

| Gets at 48,000 a second, in three pairs of clusters | Before | After |
|---|---|---|
| A flush takes, s | 0.48, 0.42, 0.38 | 2.6, 2.6, 2.6 |
| The p99 during it, ms | 8.9, 9.6, 8.2 | 6.1, 6.7, 6.5 |
| Its share of the slowest, less that of all | 18, 23, 11 | 2, 6, 6 |
| The whole run's p99, ms | 6.0, 6.2, 6.1 | 6.0, 6.1, 5.9 |

The last row is within the noise. One pair at 63,000 had 8.5 and 7.3, and two above that showed nothing, since flushes were slow there already. The cost is that a full memtable stays for two seconds longer.

## What was tried, and does not ship

Each is a knob in the trial commits, and ran at 78,000 a second unless it says otherwise.

| Design | Outcome |
|---|---|
| Fill the log's files ahead of time | Syncs that grow a file fell from 2,640 to 400, and the p99 was 22.9 against 22.8. |
| Commit a batch in slices of 64, and yield between them | Worse: 23.2 against 18.4, and at 48,000 a get's was 8.3 against 6.9. The commit lasts twice as long, and lists wait for it inside the turn. It would also have broken a batch's atomicity. |
| Memtables of 16 MiB | Commits take 2.4 ms and not 3.8, but compaction never rests: 32.3 against 23.2. |
| Compactions keep to their floor too, at 48,000 | One pair showed no gain, and level 0 would stay deeper. |
| Go's older collector | Marking had 22 to 28% of the slowest, which is no less. |
| Collect only at the memory limit | Ten collections for 17, and 25.2 against 30.8 in one pair, but 39.4 against 36.4 in the other. A node whose caches are full does that already, so only small data would gain. |
| That, with the whole heap touched at the start in huge pages | **The best:** 33.6 against 44.9 on a starved host, and 24.9 against 27.3, for 3 and 6% less CPU. But every idle node would hold all of its `--memory`, and part of the gain is only the page faults of a young process. |

## What stands in the way

**Marking.** On two processors Go takes a quarter of each while it marks, and write barriers slow the rest. A node that was four fifths busy is then overloaded for 50 ms or more. A trace shows no long pause and hardly any assists, only that queue.
The heap has about 80,000 live objects, of which no kind is 7%. Marking them takes 4 ms of CPU at the start and 25 to 35 under load, apparently because they then lie scattered over 800 MB of garbage. An operation allocates about 4 KB, and the largest site has 15% of that.
So halving the harm takes halving the allocations all along the request's path. By the table above, that would gain under a tenth of the p99.

## The cold repair's three reads a key

Nothing was changed here. A cold preview of 1,500 scattered keys (`bench/deep -ranges 4 -memory 2GiB cold preview:h6x10`) made 3,995 reads, which were sorted by their callers.

| Blocks of | Data | Older values | Indexes | Filters |
|---|---|---|---|---|
| For each key | 1.91 | 0.45 | 0.29 | 0.02 |

The two data blocks are probably the bad version's and the earlier one's, which lie in different levels. So keeping older values inline, or all indexes in memory, would save a quarter at most. Four times fewer takes a preview that does not compare the values.

## Wrong guesses

- Every 256 KiB, all three logs grow at about the same moment, with a slower sync. I expected that to show in the writes' tail. It does not.
- I expected assists to cause the stalls of a collection. They took 0.1 to 0.4 ms of each.
- I took yielding for the cure of a long commit. Only a shorter one helps.
