# Upkeep at a customer's depth

**Problem.** On a node with a day of history and cold caches, several kinds of upkeep cost what was stored, and not what had changed.
The figures are from `bench/deep`: one node of four cores and 512 MiB, with 17 GB of tables. Each is one run on a machine with more work than cores, so trust the counts before the times.

## Increments and feeds

Both took their keys from the index, and then sought each through every level, for 6 reads a write. An increment needs nothing older than its window, so the walk's own iterator now has a time filter.
The filter leaves older versions incomplete, so the walk applies no marker, and does without the filter if its window has one. A copy of a rewind's version needs the history beneath, so the increment after a rewind does without it too.

| A feed of one minute's writes | Reads a write |
|---|---|
| With earlier values, as before | 5.2 |
| With them, seeking through the bloom filters | 2.2 from a cold cache, rising to 3.3 as the node's memory filled |
| The same without reading ahead, after 20 s of gets had warmed the cache | 1.7 to 1.9 |
| Without them, from the memtable | 0.001 |
| Without them, just after a restart, which must open each table | 0.13 |
| Without them, ten minutes at once, after compaction has mixed them with older ones | 0.04 on 16 ranges, and 0.24 on 80 |

Wrong guess: blocks that were read ahead were being evicted before their use. Reading 32 keys ahead in place of 128 changed nothing (2.2 and 2.9, against 2.3 and 2.9).
The run without reading ahead also had a warmer cache, so which of the two gains is not known.

Programs rely on `before`, so leaving it out is the option. In JSON such events have `written` in place of `writes`: an absent `before` would read as a key that did not exist.

## The index of a copied or restored replica

Such a replica read all of its versions again to make its index, which took longer than the restore (16 s after 13).

| Option | Verdict |
|---|---|
| Send the chunks, and store them in backups | Not built. It needs a gate and a new kind of block, and chunks hold the keys of a split's other half. Old backups would gain nothing, and a restore cuts ranges elsewhere. |
| **Make the chunks as the versions arrive** | Chosen. No format changes, and it reads nothing. A snapshot holds them in memory until it is installed, and gives up past an eighth of the engine's. |
| Copy all chunks at a split | Not built. A day is about 5 MB, which the loop would read from a cold disk with writes waiting. |

The code for gaps was meant to go, and stays. Data of earlier releases has gaps, a purge drops the index, and rewinds, fixes, crashes and splits each open one.
The rebuild now has the time filter too, so after a rewind it reads only the tables that settling has just written. It had been a quarter of the maintenance task's time.

## Settling

One task settled one range at a time, and waited for each read. Further workers now take other ranges. They have a class of the budget with no debt, so a deadline frees only the first from its limit.
Workers exclude each other by span and not by replica: a step that began before a split still writes the new half's keys.

| A plain rewind of whole ranges | Before | After |
|---|---|---|
| 2.2 GB, idle | 72 s | 22.5 s, and 74 s of CPU with compactions |
| 1.1 GB beside 500 requests a second, changing only the number of workers | Not done after 46 s | 14.7 s |
| The same with 0.5 ms a read | Not measured | Not done after 72 s |
| The last hour's chart while sparse damage settles | 281,000 reads | 12,900, with the settling's |

At the idle rate 20 GB takes 3.4 minutes, which misses 3. On the slow disk it takes over 20, and misses 15: blocks are still read one at a time by each worker, and the budget charges the waits as if they were work.
The workers' time goes to reading blocks, many of them the bad versions', whose values nobody wants, and compactions take a third of all.
The requests' p99 was 4.3 ms, and two calm spells had 1.3 and 5.4, so the limit of 1.5 times is not shown either way.

A chart takes its writes from the index, and walks only the keys of each rewind that the index has yet to list. It scans if a rewind changed more than a page's worth.

## Stopping, and splits under a pin

Pebble's `Close` says that it ends the pacing of deletions, and does not. It also waits for compactions. A closing engine now reports a full disk, which raises the pace, and fails its compactions' writes.
Failing them with Pebble's own error for a cancelled compaction made a manual one retry for ever. Stopping just after loading 1.1 GB took 0.3 to 0.7 s, and 3.9 s with 0.5 ms a read. The load that had taken over 45 s was many times larger, and was not repeated.

Counting only live bytes towards a split would need a pass over each range after every change of leader. So a range that has history from before the window may simply reach four times its size. One that grows by new keys under a forgotten pin gets as large.
