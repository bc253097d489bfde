# A late repair costs what was damaged

## The problem

The repair's headline was measured on fresh damage in memory. A review built one node at a customer's depth: 80 ranges, 40 million invoices, a day's 22 million later writes, 512 MiB, cold caches, and 37 damaged invoices in each range. A whole node leads 267 such ranges. It found that several steps cost what was stored, or written since:

| Step | CPU, s | Reads |
|---|---|---|
| A preview by tag, six hours late | 4.3 | 28,400 |
| The same, 23 hours late | 50 | 124,500 |
| A plain preview; `diff --summary`; `--dependents undo` | 249; 190; 209 | 2.5; 2.3; 2.7 million |
| `--doubtful`, on 16 of the ranges | 31 | 437,000 |
| A hundred bad adds to an account, under 2.7 million good ones | Refused | |

That node is now `bench/deep`. All my figures are from it, on a machine whose load average was 60 to 150 on 32 cores. So the reads are exact, the CPU is high by perhaps half, and wall times only show the order.

**The limit.** A plan must compare two values of a damaged key: one data block for each. Cold, the last level's index block and the table's footer come on top, since 37 keys share 21 index blocks and four tables. With the summaries that is 4 to 5 reads a key, and about 0.1 ms of CPU for each.

## A busy account

A chain held every write since T, at 110 bytes each. But good adds that no rewind has told apart are on or off together, and each stores its result. So a run of them is one link, whose sum follows from its two ends. What is hard is to know that nothing else lies between the ends.

| Option | Verdict |
|---|---|
| Each add stores when its key was last put, as the review proposed | The leader would carry that through its cache, its writes in flight and the groups of transfers, all in the core, for about ten bytes on every add. And the chosen adds must still be found in the index. Not built. |
| Each replica works that out as it applies, from a table of recent keys | It forgets at each restart, and warm keys evict each other. Not built. |
| A property of Pebble's blocks, "only adds" | As I recall its writer, collectors are not given the values of sets. Not tried. |
| Sum while walking down | Constant memory, and any release's data. But 86 million steps take about 20 s. **Kept, as the fallback.** |
| **A chunk's summary notes the keys that had only adds in it** | No version changes. One summary stands for about 600 adds, and already names its writers. **Chosen.** |

After 4 million adds a preview went from refused to 0.08 s. After 86 million it takes 0.7 s and 240 MiB. That time is probably the several passes over 147,000 summaries. A fix went from 3.0 s after half a million adds to 0.55 s after 86 million.

Details that mattered:

- **Overflow.** A run hides the add at which a sum would overflow. So only results below 2^61 join one, and a chain whose numbers could overflow in any state is read again whole.
- **Replicas abridge differently,** since a marker that has settled names fewer writes than one that has not. A key that fills several pages used to go on by position. It now goes on by timestamp, behind the gate.
- **Puts.** Of a stretch of good puts only the oldest and the newest matter, so a key with millions is no longer refused. It is still stepped through. That is why Zipfian damage takes 11 reads a key.
- **The first 256 writes stay as they are,** so short chains, which are nearly all, take the old path, and "long" means what it did.

The model of repairs got bursts of good writes, and passed at once. Seven of eight planted faults were caught there. The overflow needed a test of its own. The simulator then found my one bug: a revert took its transactions from the chain, where replaying a rewind leaves a bit in each id, and so reverted half of one.

## Sparse damage

| Change, each on top of the last | Reads, 23 hours late | CPU, s |
|---|---|---|
| The release | 124,500 | 50 |
| Chains come from the index only where damage is dense | 20,500 | 2.8 |
| Keys are sought through the bloom filters, and a page lists its chunks once | 14,000 | 2.2 |

Two of my constants were wrong, and only ten times the damage on a slow disk showed it.

- I took the prototype's ratio of 256 changes for each damaged key. But an overwritten key is read either way, and the chunks load one at a time. At 187 the preview did not finish in 20 s. The ratio is 32.
- Reading 128 keys ahead pushed blocks out of a small cache before they were used: 195,000 reads, against 118,000 with 32.

The first form of the seeks [stopped a node](bugs/read-ahead-past-its-span.md).

## Discarding dependents

Any later transaction might be discarded, so the plan read every key written since.

| Option | Verdict |
|---|---|
| Keep that, but read no version of a key that has only good writes | Small. But every key with two later puts still goes to the planner: 6% of all writes in the cluster. Not built. |
| **Grow outward from the chosen writes' keys,** with the timestamps found so far as suspects | Chosen. It is exact, since being discarded only spreads forwards. After six readings or 65,536 suspects it reads everything. |

| Change | Reads |
|---|---|
| The release | 2,700,000 |
| Suspects by timestamp | 391,000 |
| A transaction of one write need not be a suspect | 73,000 |
| The summary's guess includes those, so nothing is read to correct it | 14,100 |

I had overlooked that all the writes of a batch share a timestamp, so one suspect brought in 188 keys. Batches, imports and lone puts now take one reading. Suspects are sent to every range, which is why they are bounded.

## Doubtful transactions

The search read every key written since, to find premises. A guard on a version's own key matters only if the rewind switches that key. So the index now counts a version as by a different writer if it has premises about other keys, and the search reads those keys and the switched ones. Where every later transaction has such premises it still reads them all, and so it does in chunks of earlier releases.

## Plain previews and summaries of diffs

An exact count compares two values of 5.6 million keys, and no index can spare that: see [plans-from-the-index](plans-from-the-index.md).

| Option | Verdict |
|---|---|
| Sample writes, and ask of each whether it is its key's newest | A rare tag, which is the one that matters, gets few samples. |
| **Count the keys from the index, and sample only how they changed** | Chosen. It found 5,625,131 keys. The writes discarded are exact, and the guard of a confirmed preview goes by those. |
| Estimate above some number of writes | Dense damage is cheap to count exactly, and would lose that. |
| **Try the exact count for two seconds** | Chosen. Those two seconds are then wasted. |

Programs that follow the last release's manual expect exact counts. So only the commands' text and the console ask for an estimate.

## Ten times the data, and ten times the later writes

Reads of each command from cold, with 148 damaged keys in four ranges. The base has 200,000 keys and 110,000 later writes.

| Command | Base | Data ×10 | Writes ×10 |
|---|---|---|---|
| `activity` | 36 | 100 | 106 |
| `history`; `get --as-of` | 7; 5 | 3; 3 | 13; 9 |
| `transactions` by tag | 388 | 574 | 730 |
| `diff --limit 100` | 43 | 114 | 27 |
| A preview by tag, alone or with `--transactions`, `--doubtful` or `--dependents undo` | 381 | 574 | 639 |
| A preview of `fix --revert`, or of `--set` with a tag | 385 | 577 | 641 |
| `rewind --yes` | 484 | 692 | 1,046 |
| `rewinds ID` with `--changes`, `--transactions` or `--doubtful` | 379 | 519 | 611 |
| `undo` | 383 | 573 | 261 |
| A plain preview, whose answer grows | 11,500 | 32,800, estimated | 34,300 |

## The fresh repair got slower, and I do not know why

[The cause](fresh-repair.md) has since been found. On an idle machine, three runs each, twelve nodes found, previewed and repaired 3 million in 1.33 s (1.30–1.36) at 1360e468, and in 1.14 s (1.11–1.15) at the release. Without a preview it was 1.62 s against 1.31. The preview's CPU is the same, 11.2 s, but its first reading takes 590 to 720 ms against 490 to 530. So it waits more.

That commit also has new flow control, new reads and the staged region, so the cause need not be here. One engine, with and without the ways of sparse damage, showed no difference beyond its noise. The next step is the same pair on twelve nodes: reading 128 keys ahead, chains always from the index, no bloom-filtered seeks, and no pause within a key.

## What still grows

- Every step reads the summaries of its time: one for each minute of each range.
- After a plain rewind is confirmed, the command counts what it changed exactly.
- A plain preview of some spans counts their transactions from the index only while that remembers the window's rewinds. The command gives up on that count after 8 s.
- Chunks of 0.5.0 have no notes, and history that only a pin holds has no chunks. A busy key is stepped through there.
- A list of transactions without a tag cannot be told from other writers by a summary, so it stops every leap.
- Each guarded add above the damage is judged, and held, by `--doubtful`.
- A node runs only as many pages of a plan as it has cores, up to eight, which bounds it on a slow disk.
