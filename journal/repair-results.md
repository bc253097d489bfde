# Repair: the results, and what is known of each miss

[The record](figures-and-targets.md#repairing-a-ledger) has the table. It measures [plans from the index](plans-from-the-index.md), [slices](slices-of-time.md), [summaries](summaries.md) and [fewer rounds](serial-rounds.md) together.
The first three were not measured one by one on a cluster. Release 0.1.0 cannot keep transactions whole, so it has no column.

## The preview's processor time

It halved, where the target was a fifth, and so the whole repair is 1.7 times quicker and not six. A preview now costs 5.6 µs a transaction, with the traffic beside it. Decoding the index alone would cost about 0.6.
On twelve nodes its 1.3 s are 0.7 for reading, 0.35 for counting and 0.3 for correcting the summary. The coordinator is no longer the limit: three nodes take 2.8 times as long.

This profile is of 600,000 transactions on three nodes. It is flat, so no one change would reach the target.

| Part | Share |
|---|---|
| Merging the index by key, and building chains | 20% |
| Judging each chain, and totalling the summary | 16% |
| Correcting the summary for the exceptions | 15% |
| Reading the index again, by time | 11% |
| The slices' tables | 12% |
| Sending, and the loop | 12% |

The estimate of a fifth had assumed one reading of the index. There are three: by key, by time and for the correction. Two designs were not tried. The first reading could send its writes straight to the slices' nodes, which saves
the second but makes a dead helper cost a whole reading. And the summary could be sampled, which the counts that a person decides on should not be.

An undo counts for 0.6 s and a second repair for 1.0 s, against the preview's 0.35, and they read more slowly too. They run beside the settling of one and two rewinds, and must apply those rewinds' exceptions to every write.
So the repair with no preview misses its target as the benchmark runs it. It was not timed on fresh damage.

## Ten million on small nodes

Twelve nodes of 256 MiB repaired and undid them in all three runs, and the repair's books balanced. The plan held 24 MB for about 250,000 kept transactions, against 7.7 MB for 75,000, so only the exceptions grow.
The damage was staged with 2 GiB a node, and the nodes had only just restarted. Their p99 was 0.4 to 2.2 s even before the repair, and activity took 3.6 to 5.6 s. We did not find why. The preview took 4.3 to 5.2 s, and the rewind 0.6.

## Among 80,000 ranges

Summaries did their part. The rewind after a preview went from 2.6–3.8 s to 0.5–0.8, and activity from 1.1–1.3 s to 0.6–0.7. The preview did not gain: 3.0, 5.9 and 8.4 s, against 5.0, 6.4 and 7.1.
This damage overwrites its keys, so the plan must look beneath each, and the index saves little. In the quickest run, reading was 2.3 s of 2.7. The eight cores were shared with other work and with the deploy's compactions, which probably explains the spread.
The undo took 5.4 to 9.4 s, and in two runs of three was slower than the preview and its rewind.

Undamaged ranges still hold their writers for two sweeps of all 80,000, and stalled for 150 to 210 ms.

## The stall

At 5,000 requests a second the fence lasts about 20 ms. At 50,000 on three nodes a request waited 150 to 180 ms. That traffic pays 500 bad invoices a second, and each is a late exception that must be looked up inside the fence.
We infer that cause, and did not trace it. On 300 real nodes the fence lasted 370 ms, as six sweeps that each wait for the slowest node. [Gates](gates.md) would remove two logged writes from that, but not the reading or the look-up.

## Other requests

A repair may take half of a node's cores at once, because somebody is waiting for it. So p99 rises two to three times. Giving way more would meet that target and lengthen the preview; [the budget](budget.md) has the design.

## Ordinary writes

The whole write path changed at the same time, so comparing releases would say nothing of this work. In one profile of saturated puts, the index's facts took 0.4% of a node's time and the summary 0.1%.
All of the index, which 0.3.0 had too, took 4.8% there and 2.5% under transfers. Its sealing, 2.5%, bounds what the facts add to that. What their bytes cost in compactions was not measured.

## Slow disks

Scattered keys are previewed more slowly than in 0.3.0, in 0.70 s against 0.48. The benchmark reads 48 ranges at once on one engine, so reading ahead has nothing to gain there, and we did not find what it loses.
A real node reads at most eight pages at once. Neither that nor a get beside the preview of a long chain was measured.

## A later attempt at the misses

The sections above are of the build with slices. The [checksum](counting-by-checksum.md) and [overlapped sweeps](serial-rounds.md#overlapping-the-sweeps) came after them, with what follows.

### Processor time

A preview now costs 3.4 µs a transaction, with the traffic beside it. The target is 2.3, and decoding the index once would cost 0.6. In a profile of a million transactions, the first reading is 53% of the ranges' work, the summary's correction 29% and the look-up 16%.
A sixth of it all is loading blocks, and the checksum is 4%. The correction merges every change of a range to find one key in forty. A third of that is in ranges whose guess was right already. Sparing those was not tried.

Finding an exception by interpolation (`0982975e`) should have saved a tenth of a second repair. An undo on one engine went from 2,301, 1,547 and 1,587 ms of processor time to 1,776, 1,393 and 1,418. But the preview, which it hardly touches, gained a tenth in the same runs. It was removed.

### A repair with no preview

That miss was mostly the benchmark's doing, since it repaired damage that had been rewound twice. On fresh damage the repair takes 0.66 to 0.79 s, against 1.01 to 1.16 for a preview and its rewind. After two rewinds it takes 1.21 to 1.30 s, and a third of its reading is replaying them.

### Among 80,000 ranges

We had blamed the number of ranges, but the sweeps of them all are about 1.2 s of the whole. The rest is reading three million overwritten keys from their versions, beside the deploy's compactions.
In a profile, even Pebble's index blocks kept missing the cache, probably because 40,000 replicas leave it little of 1,536 MiB. So each seek was dear, and two kinds were needless.

| Share of the plans' work | What it was | Change |
|---|---|---|
| 31% | Reading ahead. The keys were neighbours, so 32 goroutines waited for the same block, and their waits showed the disk to be slow. | A walk reads ahead only if it seeks, or passes many blocks. |
| 20% | Asking whether a key is new, twice in every 32 keys | It does not ask again while the keys prove old. |

The builds ran in turn on an idle machine. The two changes were not timed apart. The older build's first run was cut off after 100 s, staging included, while the host withheld CPU.

| Seconds | Before, with slices | After |
|---|---|---|
| The preview's reading | 6.7, 4.5 | 3.8, 3.0, 3.3 |
| Activity, preview and rewind | 9.3, 5.9 | 5.3, 4.3, 4.6 |
| The undo | 6.7, 7.1 | 8.6, 3.6, 5.2 |

The target of 1.1 s is out of this design's reach. Plans get six cores here. Six million versions at about 0.3 µs would take 0.3 s, and the sweeps take more than the rest.
Meeting it needs both a table of writers for each node, which [summaries](summaries.md) rejected, and an index that knows what a put replaced, which would make every put read.

### The stall at 50,000 requests a second

The steps confirm the guess above: looking up late exceptions is 35 to 66 ms of a fence of 80 to 125. A request waits about 50 ms more, presumably behind those that the fence has held.
A chunk of the index is in the order of keys, so finding one timestamp means decoding a chunk in every damaged range. Sixty late exceptions thus read nearly half of the index, by calculation.

| Design | Result |
|---|---|
| Catch up until a round takes 40 ms, not 150 | Kept. The look-ups shrink slowly, as 108, 64, 46 and then 35 ms inside the fence. The stall is 132, 173 and 159 ms. It had been 152 to 181 in earlier runs, so the gain is not shown. |
| Load a chunk's facts only if it has a wanted time (`71875bd0`) | Twenty look-ups went from 1,226, 913 and 1,024 ms of processor time to 862, 789 and 801, while the unaffected preview gained a tenth. Removed. |
| A Bloom filter of times in each chunk's summary | Not built, since it changes what is stored. At a byte for each change it should spare nine chunks in ten, and it is the next thing to try. |

### Scattered keys

Nine runs on a busy machine took 0.49 to 0.67 s, the same with and without the two changes to reading. The 13,500 delayed reads would take 0.3 s if the 48 ranges shared them evenly. They also cost 1.4 s of processor time, so the figure follows the machine's load. Nothing was changed for it.
