# Collection and settling when the data does not fit in memory

**Problem.** On nodes with ten times their memory in data, collection read 12 KB and took 90 µs for each scattered write. All ranges came due together, and after a minute the work ran unpaced, so p99 rose fivefold.
Settling read six times and wrote three times what it restored. The targets were a fifth of collection's CPU, and half of settling's work. **Both are missed.**

## Collection

The profile showed 80% in the iterator that looks for keys by their blocks' times. A compaction mixes times, so it read nearly every block. The index of changes lists those keys, but two things kept collection from it:
it answered only above the threshold, and each step loaded its chunks anew. The index now knows how far back it is whole, and a step leaves its merge with the engine for the next. One place for the whole node bounds the memory.

| `BenchmarkDeepCollection`: a round takes | Before: µs; KB read, a version | After |
|---|---|---|
| 1% of the keys, one run | 48; 14.5 | 30; 6.1 |
| 10%, four runs | 14 to 24; 2.9 to 3.6 | 14 to 17; 3.3 |

On real nodes (`deep-steady`, about 1% a round), 8802275b took 59 and 65 µs a write, and d8ca40cf took 42. Our time limit cut off the other runs. The node's reads, compactions' included, stayed at 11 KB a write, which we had expected to halve.

Two thirds of what is left is loading one block of the last level for each key, only to learn the old version's timestamp. A put does not read, so nothing else knows it.

| Way under that floor | Why not |
|---|---|
| Collect a sparse range only every fourth round | With 28 keys a block, it saves a third at 1% a round. At 9%, as in the billing cluster, it saves three quarters, but for 14% more disk, and collection there is only 4% of a core. |
| Keep values apart from keys | Blob files from 256 bytes were tried: no CPU saved, and 34% more disk. |
| Drop versions in compactions | [Pebble cannot.](collection.md) |

A node still has one task for this, which at 1% a round keeps up with about 24,000 writes a second.

## Pacing

For a large node the burst matters more than the cost. Each range now has its own times for raising its threshold, from its id, and never later than before. Of 800 ranges that begin together, no tenth of a round has more than a ninth.

The backlog at which work stops giving way now follows the node's data, up to half a round. A queue can then last for hours, so replicas with a gap in their index go first.

At the size that we could run, about 1 GB a node, neither the old build nor the new reaches its deadline. So p99 was 1.04 and 0.5 times the calm's in a round, and 1.3 and 1.2 in settling, one noisy run each.
**That shows that paced work is within 1.5 times. That a large node stays paced follows only from the rule.** A round that a short retention left unpaced had 1.8.

## Settling

Listing a rewind's versions from the index had already taken its reindexing to 0.5 µs a version. A quarter of the rest went on loading the chunks at each step, so we expected that much from keeping the merge.
It gained nothing that we could measure: 10.2 to 12.2 µs a version before, and 10.9 to 12.3 after (`BenchmarkDeepSettling`, a third of the keys, three runs). On real nodes it was 15 and 16 s a GB before, and 17 and 19 after.
We kept it because it is the same code as collection's, and lets a range with over 60,000 changes use the index at all. Release 0.3.0 took 21 against 18, in one pair of runs.

The bytes are near the floor of this design. A third of the keys means every block, which is twice what is restored after compression. Compaction then rewrites the same blocks once.
Turning off Pebble's compactions of tables that are often read changed nothing: 1.6 bytes were written for each either way.

To halve it, settling would have to store no values. It could store references to the old versions, or leave a marker until collection rewrites those blocks anyway. The first is a new format for every reader.
The second leaves the index with a gap for a day, and later rewinds stacked on the marker. We built neither.

## Tunings

| Change | Alone, on one engine | Taken |
|---|---|---|
| The last level's filters | An absent key takes 0.02 blocks and 7 µs, not 1.0 and 54. With a tiny cache a present one takes 2.4 blocks, not 1.6. | For transactions whose only conditions are that keys are absent. `SetOptions` silently ignores the option, which our test of reads caught. |
| Zstd in the last level | Tables are 35% smaller. A get takes 58 µs, not 24 to 33, and a scan twice the CPU. | As `ebb node --zstd` |
| Blocks of 4 KiB | Tables are 22% larger. | No |
| No compression in the upper levels | Twice the bytes are written, for the same CPU. | No |

## Slow disks

`-read-delay` is a sleep in each read. With 200 µs, `deep-faults` took 167 s over 0.5 GB beside 6,000 gets a second. With none it took 94 s over 1.5 GB, beside 2,000. Maintenance reads one block at a time, and the budget charges its waits as work. That is left open.
