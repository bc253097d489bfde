# An undo reads the index, and not the versions

## The problem

An undo of 3 million rows had not committed after a minute beside 25,000 scattered puts a second, on three nodes of two cores. Writers are [limited to a share of the reading's speed](rounds-that-converge.md), so that speed is also theirs.

| Profiles of all three nodes, CPU-seconds | The first 15 s | The next 45 s |
|---|---|---|
| The ranges' pages | 21.4 | 31.9 |
| Of that, replaying keys from their versions | 11.2 | 6.8 |
| Of that, seeking the keys that had been written since | Not told apart | 23.4 |
| The coordinator | Under 1 | Under 1 |

So the coordinator was not worth touching. Nearly all the time went on loading and decompressing blocks of versions, and on a real disk each of those is a read.

**The limit.** The index of changes has every write of a chain in about 25 bytes, in order. Merging one takes a quarter of a microsecond, and passing over one about a tenth. A key's versions took 25 to 65 µs.

## Why the versions were read

- **The first reading** took its writes from the index, but the index cannot know a chain's base. So it read every key that had been overwritten.
- **A later round** must know which writes lie beneath each new put. It had only the new writes from the index, and sought each key.

## The options

| Option | Verdict |
|---|---|
| Record in the index what a put replaced | A put would have to read first. Every write would pay, for a rare repair. |
| Skip a key that an earlier round found held | Scattered puts seldom meet twice. Not built. |
| **Leave out a base that cannot matter** | Chosen. The planner uses it only to replay adds, and to name a key that goes back to a number below zero. A short chain of puts needs neither if one of them stays, or if none can be switched off. |
| **Sift the whole index for the new keys' changes** | Chosen for later rounds, unless the new writes are under one in 512 of the range's, or one in 2,048 on a slow disk. A fence's few keys are still sought. |

A page leaves out the base however it was read. So the simulator still compares every such page with one from the versions alone, and now does so for an undo's later rounds too.

## What each gained

`BenchmarkUndoReading` has a million rows of 300 bytes in two ranges. These are the planner's and the ranges' CPU together, in ms, on a crowded machine. The first change alone makes the first row, and the second makes the others.

| Round | From the versions, one run | From the index, two runs |
|---|---|---|
| The first, with 100,000 later puts | 4,863 | 851 and 1,044 |
| 100,000 more | 2,556 | 441 and 492 |
| 10,000 more | 1,203 | 84 and 96 |
| 1,000 more | **115** | 152 and 170 |

The last row loses: that machine was so busy that its reads counted as slow.

On three real nodes of 1 GiB, with the load above and no limit on the writers, the undo committed in **3.4 s in its first attempt**, with a fence of 0.2 s. Before, it had failed two attempts after 61 s. Each is one run on a crowded machine.

## A range that is too large to hold

The parts of a range each loaded all its chunks, and a node of 256 MiB lets a walk hold about 170,000 changes. A range with more was read from its versions. So on such nodes the index did nothing for the first round of 4.5 million rows in twelve ranges, and beside saturating puts that undo had not committed after 150 s.

| Option | Verdict |
|---|---|
| Limit the writers in the first round | It would give the reading at most four times the cores, and cost the writers for a minute or so. Not built. |
| Let a walk hold more | [That stalled a small node](plans-on-disk.md), which spent its time collecting garbage. |
| **Cut the range into parts that fit, and have each copy only its own keys' changes** | Chosen. Each part still decodes every chunk that meets it, so the work grows with the square of a range's size, up to the bound on a listing. |

That undo now commits in 4 s in each of three runs, with the nodes at 214 MiB or less. `TestASmallNodeReadsALargeUndoFromTheIndex` is the test.

The benchmark undoes 3 million rows beside 30,000 puts a second, on three nodes of two cores and 256 MiB. Its three variants ran side by side on pinned cores, once before the change and three times after it. No put failed in the runs below.

| Variant | Seconds before | Seconds after | The slowest put before, ms | After |
|---|---|---|---|---|
| `undo`: the callers wait | 6.15 | 1.63, 1.66, 1.66 | 200 | 104, 178, 187 |
| `undo-open`: they do not | 5.9 | 1.60, 1.58, 1.75 | 246 | 220, 270, 171 |
| `undo-early`: and the rewind still settles | Not measured | 3.19, 2.99, 3.35 | Not measured | 307, 942, 627 |

A limit on each run's time cut off the last variant's undo before the change, and the final check of the rows in the other two, both then and in the third run after. Three more runs of those two on another machine ended with every row right, in 1.5 to 1.7 s.
A put once took 3.2 s at the start of an undo while its rewind settled. That was not seen again, and was not explained. The worst here is close to a second, and its cause was not traced either.

## What is left

- A chain with an add, a rewind by tag of overwritten keys, and a preview's summary still need the versions.
- So does a replica whose index has forgotten the rewind, as after a restart.
- So does a range with over 2 million changes since the rewind's start on a small node, and a part whose cuts were so uneven that it does not fit.
- Reads count as slow on a starved host too. A round of few keys is then sifted, at up to twice the CPU of seeking them.

## Previews that discard or doubt

Release 0.6.0 took six times the CPU for these after ten times the later writes. That no longer shows, and nothing was changed for it here. One node was restarted with 3,000 damaged keys among the later ones.

| CPU-seconds, the mean of five | 300,000 later writes | 3 million |
|---|---|---|
| By tag | 0.05 | 0.08 |
| With `--dependents undo` | 0.06 | 0.07 |
| With `--doubtful` | 0.09 | 0.11 |
