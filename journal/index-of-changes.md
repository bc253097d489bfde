# The index of changes

How plans use it has since changed: see [plans-from-the-index](plans-from-the-index.md).

**Problem.** Blocks record their oldest and newest timestamps, but compaction soon mixes every window into every block. Activity, diffs and plans then read all that is stored. At 465 GB a node, that is minutes for each chart.

## Where to keep it

Five designs were prototyped on the engine alone, with 800 ranges and 2.3 GB. A replica's write cost 22 to 36 µs there.

| Design | Extra µs a write | Listing a tag's 300,000 changes under 3 million later writes | Why not, or why |
|---|---|---|---|
| No index | | 6,750 ms | |
| An entry in Pebble for each write | 6.4 | 532 ms | Too dear for every write |
| Segment files | 0.8 | 20 ms | Needs its own recovery, and still a rebuild after splits and snapshots |
| History apart from current values | 39 | 2,280 ms | Reads before each write |
| **Chunks in Pebble** | 1.2 | 51 ms | Chosen. A chunk is stored in the batch of the writes around it. |

Keeping the Raft log instead would take 70 to 140 GB a node, and it does not travel with snapshots. Block properties cannot see tags, because Pebble hides values from them.

## Keeping it right

A missing entry is a wrong answer, and so is a doubled one in activity. So the index is a partition of time. Each stretch is either whole or in the one gap, and every event that could lose or repeat an entry only widens the gap.

- **Late commits.** A lock commits at a time below later writes, so only time below every lock is sealed. A write into sealed time is a panic.
- **Crashes.** Pebble flushes when it likes, so the tail cannot be stored with each flush. What is recorded is how far the chunks are whole.
- **Snapshots.** Sending the chunks would spare a rebuild, but a receiver keeps records in memory, and they could be a third of a range of small values.
- **Rewinds.** The first plan had settling add chunks at R. Those would race with a rebuild of the same time, and leave activity wrong until the marker had been settled. A rewind now opens a gap, and the rebuild lists logical versions, which
  are the same before and after settling. The price is one more pass after each rewind, and a scan for an undo that comes before it.

A walk uses the index only to choose which key to look at next, so entries for the other half of a split do no harm. It steps from key to key while most have changed, since merging hundreds of chunks is slower than that.

The property test keeps an index on one of its two nodes, and checks both against the model. The simulator's nodes seal every few writes, and `test/planted/index.go` has the mistakes above.

## Measured

`BenchmarkIndex` has a million keys in 200 ranges, and four million versions of 256 bytes. Figures are processor time over three runs, both sides at once on a machine with six times more work than cores.

| | Without | With |
|---|---|---|
| A write, with flushes and compactions | 9.4-10.3 µs | 10.7-11.3 µs |
| Disk for each version | 299 bytes | 305 bytes |
| Activity over two million writes | 1,300-1,590 ms | 29-41 ms |
| A tag's count and first write | 2,020-2,750 ms | 13-25 ms |
| A plan's reading of 1,000 changes, buried under those writes | 450-580 ms | 20-32 ms |
| A diff of the same | 390-570 ms | 46-78 ms |
| A diff of 10,000 | 670-910 ms | 510-710 ms |
| A diff of the last write in each range | 7-11 ms | 6-15 ms |

Damage of one key in a hundred gains little, since each key still costs a block in each level. A plan's window runs from T to now, so it gains only as far as the keys written since T are few. The latest
writes were already cheap to find in a quiet store, so the tail gains nothing there.
