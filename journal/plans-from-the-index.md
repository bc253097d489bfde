# Plans that follow the damage

This supersedes the next steps of [repair-speed](repair-speed.md), and the central graph of every transaction in [whole-transactions](whole-transactions.md).

## The problem

A plan read every key written since T, and its preview read them all again. The index of changes helped only while a range had under 300,000 changes since T, by anybody. So the same damage under ten times the data and ten times the
later writes took 3.5 to 8 times the processor time. Every write then went through one task on the coordinator, which took 2.4 s for 3 million invoices however many nodes there were. Listing transactions replayed the balances and counters for each page.

## The limit

A plan needs three things of a damaged key: its writes since T, whether a later put covers them, and what it held at T. The index could hold the first two, at about 0.1 µs a write. **It cannot hold the third, because a put does not read what it replaces.**
The preview needs that to say how many keys are restored and how many deleted, and the account to name the keys left below zero. So an exact plan reads one block of each level for each cluster of damaged keys, and then about 1 µs a version goes to Pebble's iterator.
For 12 million bad writes that is 12 to 15 processor-seconds on this machine, shared among all the nodes. The coordinator must see each write once to count the transactions, which is a cache miss.

## Options

| Option | Result |
|---|---|
| Chains from the index alone, with the values sampled | It is the only way to make densely scattered damage cheap. But restored and deleted would be estimates, and those are the numbers on which a person decides. Not built. On 300 nodes the exact way is 10,000 blocks each. |
| Chains from the index, and only the value at T from the data | From the profile, 21 processor-seconds against 26: the value lies in the blocks that the chain does. It would also double the index, and be a second way to build a chain. Not built. |
| Look the old value up when a chunk is sealed | A read for every write, which cost 39 µs in the prototype of [the index](index-of-changes.md). |
| **The index chooses the keys, and the data gives their chains** | Chosen. The index's format does not change, and a key too many does no harm. |

For the coordinator:

| Option | Result |
|---|---|
| Divide the graph among cores | The same work and 227 MB, on four cores. |
| Count by sums: c writes of one hash add up to 0 modulo c | It proves every transaction whole in a few bytes a page. But it cannot tell how many wrote only left keys, and an undo does not see all of a transaction. The exact count would be needed as well. |
| Send every exception to every range | It needs no record of who wrote where, but 2.4 MB to each of 300 nodes is more than the census. |
| **A census beside the graph** | Chosen. |

## The design

- **A walk has selections.** A range picks the chunks whose summaries have a chosen writer, and of those only that writer's changes. One with none answers from its summaries. An undo selects the rewind's own versions, or while its marker stands, what that rewind selected.
- **A rewind's gap keeps its writes.** The index lacks only the rewind's versions until the rebuild begins, so a second repair does not scan.
- **Inert chains stay in the range.** A chain is inert if nothing in it builds on a write that may be switched, and no choice leaves it negative. Its writes go to the census: 13 bytes each, or 4 for a write from a batch, which the range counts itself.
  The census is 64 hash tables, filled by whichever task has the page. The graph has 75,000 nodes where it had 3 million.
- **A page leaves 4 bytes a write behind,** a fingerprint of the transaction. That is how the planner knows which ranges to tell of an exception, and which to ask for a listing. A false match only tells a range too much.
- **One walk.** Ranges total the summary as they read, guessing that only the writes under a staying put are exceptions. Afterwards they correct it, for the keys that the index shows at the exceptions' timestamps.
  First and last times cannot be subtracted, so they now include every write that the rewind sets out to switch.
- **A listing reads its own writes.** Each page names its transactions' timestamps, and for each the exception that made it one, which is enough to name a cause. Counters and long chains of adds are read only in the page's time.
- **Totals cost a request for each node,** which adds up its ranges' pages. A plan does the same from 512 ranges up. Below that it shares pages among all replicas, since a node's request waits for its slowest page.

A plan no longer sees undamaged keys, so it no longer logs that a busy counter is untouched. A reader now concludes that from a chain of over 256 writes with no logged value.

## Measured

`go test ./internal/cluster/repair -run '^$' -bench Incident -benchtime 1x` has 300,000 bad invoices in 200 ranges of one engine with 48 MiB, cold. The second of each pair has ten times the data (1.6 or 2.5 GB) and ten times the later writes.
Cells are processor-seconds before and after. They are single runs on twelve cores of a machine with twice as much work as cores, where a repeat differs by a fifth.

| Damage | Preview | Undo's plan | Listing |
|---|---|---|---|
| A ledger | 5.1; 4.0 | 2.8; 2.2 | 3.3; 1.7 |
| With more customers | 17.7; 4.4 | 19.1; 2.6 | 3.5; 2.0 |
| With a longer history of the same customers | 19.7; 8.0 | 14.0; 3.5 | 9.2; 2.7 |
| Overwrites, clustered | 3.9; 1.9 | 2.6; 1.1 | 10.3; 4.2 |
| Deep | 24.0; 1.4 | 20.7; 1.0 | 9.6; 3.9 |
| Overwrites, scattered | 5.0; 3.5 | 2.4; 2.0 | 16.5; 6.5 |
| Deep | 41.6; 12.8 | 24.4; 10.2 | 32.2; 13.3 |

**Two pairs miss their ratios.** A longer history costs 2.0 times, against 1.5: every damaged balance has ten times the later adds, and each tenant's invoices lie in blocks of their own. Loading blocks is half of that profile.
Scattered damage costs 3.7 times, against 2.5: at three keys in a hundred nearly every block has one, so all 2.5 GB are read once. Only the first option above avoids that.

Where half of all keys are damaged and nothing came later, the index has little to skip. Three nodes with 3 million bad invoices in a ledger used 34 to 44 processor-seconds for a preview before, and 26 to 31 after.

**On five machines of four cores that preview did not get quicker.** Under 5,000 operations a second, straight after the deploy, it took 6.8 s as before, and its rewind 0.6 s. The undo went from 11.9 s to 5.9, and the same repair with no preview from 12.6 to 8.7.
Activity took 1.4 s, as a long scan in the nodes' budget; it now counts as part of a repair. That is one run. The budget is new too, and lets a plan fall to a quarter of the cores while requests are late, which alone makes 5 s of 26 processor-seconds.
A later profile there, under two unsettled rewinds, had the plan's reads at 34% of the nodes' time, the planner at 7%, settling at 25% and compaction at 13%. The limit is no longer the coordinator, but the share of the machine that a plan gets.

| Change, on 3 million bad invoices | Processor-seconds before; after |
|---|---|
| The census, in place of the graph | 3.6 in two tasks (scaled, on a quieter day); 3.0 in any number |
| Guessing from a key's own writes: the correction | 7.5; 4.6 |
| Merging 4,096 changes at a time, since each block read pushed the chunks out of the cache | 8.0; 4.0 |
| Stepping until keys are missed, and only then merging: the first walk | 22.8; 18.0, the first without cgo |
| Writing to the census's fresh pages before reading them, which otherwise faulted twice | 2.3; 0.3 |
| Listing 75,000 transactions | 174; 31 |
| Listing 157,000 conflicts from 16 ranges at once, in seconds | 18.7; 6.6 |

With a million tags (`go test ./client -run '^$' -bench ManyTags -benchtime 1x`), activity went from 5.7 s to 1.7, a diff's summary from 3.1 to 0.9, and the preview of one tag from 0.19 to 0.05. Each page had been merged into the whole list.

## The whole incident

`go run -C bench . -systems ebb shallow deep` charts, previews and repairs 3 million invoices with `--all`, on three nodes of two cores and 256 MiB whose tables are kept out of the kernel's cache, under 20,000 operations a second.
The shallow one took 3.9, 14.8 and 7.4 s, in one run on a crowded machine whose calm p99 was already 80 ms. That misses the 10 s. It was not profiled; the likeliest cause is the budget's floor, which is half a core there and counts waits for the disk.
**The deep one has no figure:** on an idle machine it was stopped after 255 s, before it had got as far as the chart.

| One run each, on an otherwise idle machine shared by these | Result | Target |
|---|---|---|
| The as-of read of 3 million invoices, and their plain rewind, at 30,000 requests a second | 1.31 s and 67 ms | 0.6 s. Nothing here changed that read. |
| A write to the engine alone, without and with the index | 13.0 and 14.2 µs | 5% of peak. A replica's whole write costs 22 to 36 µs, which makes it 3 to 5%. Peak itself was not compared. |
| Activity over two million writes, without and with | 3,911 and 73 ms of processor time | |

The undo of that plain rewind took 3.7 s on the crowded machine, since it plans over every key that the rewind changed.

## What failed

| Change | Result |
|---|---|
| Always merging the index | A balance has ten changes for its one key, and a counter a hundred. Merging them ate all that the second walk had saved. |
| Decoding a body without branches | 3% of a preview. We had blamed the varints, and it was the cache. Dropped. |
| Gathering thousands of writes for each table of the census | No gain. We had blamed the TLB, and it was page faults. Dropped. |

The property test found that one replica could send the start of an undamaged long chain, and another's index pass over the rest. The work also showed a wrong answer of older standing: a search for any write of a tag asked for one item, a summary
gave it many, and cutting the page to its limit dropped the hit. A preview could then warn that a tag had written nothing.

## Left open

- Activity scans a range from a rewind until the rebuild that follows its settling, since only a walk can count the rewind's versions: 3.9 s against 0.2 after the repair above. It could take the writes from the index, and walk only the marker's keys.
- `--dependents undo`, and the preview of a plain rewind, read every key written since T.
- Listing is bound by a block for each write, at about 2,500 transactions of four writes a processor-second.
- Overlapping span deletes that are themselves chosen are still quadratic.
