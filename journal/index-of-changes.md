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

## The finer rules, at `8fa4fda2`

Each replica lists the time, key, tag and user of its versions, and the **facts** of each write: its transaction, that transaction's count of writes, its kind, and any number that it put or added.
It gathers them in memory, and stores a **chunk** each minute or each 32 KiB, up to the time below which no lock can commit.
A chunk's summary counts its writes by tag and user. Activity, and the search for a tag's first write, read summaries and no data. A diff goes from one changed key to the next.
From format 4 a summary also notes the keys that had only adds, so that a chain can leap over a busy key's good ones, and counts apart the writes that have premises.

A repair's plan counts its transactions from the facts, and builds each damaged key's chain from them. The index cannot know what a put replaced, so for each key whose first write is a put, the plan still reads the version before it.
That is cheap for keys that the damage created, and costs a block or more for each scattered key that it overwrote. On a slow disk, a diff or a plan reads 32 such keys at a time, and a page that is late ends early.

The index also keeps in memory the markers and exceptions of the range's last 16 rewinds, for an hour, and up to 1 MiB once they have settled. So an undo, a second repair and settling use it too.
Chains are read from the versions, with the same answers, in five cases:

- Fewer than one in 32 of the changes of their time are chosen.
- They reach back past a rewind that the index has forgotten, as it does at a restart.
- They overlap the gap.
- The range has had over two million changes in their time, or more on a node with much memory.
- Their chunks were stored by release 0.3.0 or before, or hold a fix's version with several links, and so have no facts.

The index may have one **gap**, a stretch of time that it does not cover. A query that overlaps the gap scans the versions instead. A crash leaves a gap of up to a minute.
A rewind leaves one that includes its own moment, though plans can still use the writes that are listed in that one. A replica that is copied or restored makes its index as its versions arrive,
up to its oldest lock or unsettled repair. Its gap is all of history if those chunks outgrow an eighth of the engine's memory during a copy, as it is after a purge or an upgrade from release 0.1.0. The new half of a split inherits up to 256 chunks of the last hour, and its gap is the time before those. The replica closes the gap in the background, once it has settled and collected.
