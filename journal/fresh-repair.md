# The fresh repair: cores, passes and rounds

## The problem

Finding, previewing and repairing 3 million transactions on twelve nodes had become 17% slower than in 0.5.0, and [nobody knew why](late-repairs.md#the-fresh-repair-got-slower-and-i-do-not-know-why).
On [300 nodes](where-the-time-goes.md) the same took 6.9 s, nearly all of it waiting. These are different problems. Twelve nodes are bound by their cores, and 300 by the number of rounds in series.

Unless they say otherwise, figures are of `BenchmarkLedger` on an idle machine of 32 cores, with the builds in turn. Each number is one run.

## The limit

| | |
|---|---|
| The index of 12 million writes, at about 20 bytes each | 240 MB |
| Loading it and decoding it once, by [the earlier estimate](plans-from-the-index.md#the-limit) of 0.6 µs a transaction | 1.8 CPU-seconds |
| On 24 cores | 75 ms |
| Rounds that must follow each other: find, read, look up, describe, fence, read, resolve, and three writes to the meta range | 20 ms on loopback |

So the limit is about 0.1 s, and **the result of 0.76 s misses twice that by far.** What is left is at the end.

## Why it was slower

I timed, on each node, how long the plans' pages worked, waited for [a seat](budget.md), paused and yielded.

| Build | Seconds in all | The first reading, ms | A node's work, ms | Its wait for a seat, ms |
|---|---|---|---|---|
| 0.5.0 | 1.22, 1.11, 1.07 | 586, 526, 501 | 850, 860, 790 | 470, 500, 440 |
| `828a3711` | 1.43, 1.34, 1.25 | 721, 701, 640 | 860, 800, 790 | 570, 520, 490 |
| 0.5.0 with a seat on every core | 0.73, 0.83, 0.90 | 275, 314, 372 | 730, 790, 900 | 0 |
| `828a3711` with the same | 0.80, 0.80, 0.91 | 298, 347, 394 | 790, 740, 850 | 0 |

The work was the same. But the reading makes the loop late, the budget's level falls within a few hundred milliseconds, and from then on a node of two cores reads on one. So the time hangs on how soon the level falls on the busiest node, and with
the seats gone the builds do not differ. **Why it fell sooner in the new build was not isolated.** In one slow run the level had been 0.8 cores before the preview began, against 3.5 in the others.

All four suspects were wrong. The listing of jobs runs beside the reading, the flow control and the reads by round are in the last row too, and the guard of counters did not run at all, since the benchmark declared none.

**That hid a far worse regression.** With `-counters`, as a real cluster and the drill have it, the repair took 2.69, 2.72 and 3.07 s. The guard merged the whole index once more to see whether a key is revived, and the counters' own to see whether one fell.
It did so for the preview, and again for the rewind.

## What was changed

| Change | Gain alone |
|---|---|
| A repair has every core for its first 0.75 s of them all, from the savings of its floor | 1.34 s to 0.80, in the table above. The p99 through the incident went from 11–17 ms to 14–19, for a shorter time. |
| A node starts with those savings | Seven seconds after a restart, 0.97 to 1.07 s. Two seconds later, 0.75 to 0.77. That pair found the fault, and the cure was not timed again. |
| A census counts the writes that delete nothing, and those that can lower nothing. The guard reads only the stretches that have others. | Declaring counters cost 1.4 s and 6 CPU-seconds, and now nothing that shows. Counters that are drawn by put are still read, beside the look-up. |
| The summary's correction decodes a range's chunks twice, and merges only the exceptions' keys | Its CPU on one engine went from 1.82 s to 1.48, on a crowded machine. I had expected 0.7, but the two decodings and their hashes are half of what is left. |
| A chain remembers the filter's verdict on the last writer | The profile had blamed 9% of the reading on that. No gain showed beyond the noise. |
| A rewind takes only a preview's plan. It used to take that of a listing too, which a commit had left stale. | After a repair, its listing and its undo, the next repair lost an attempt every time: 0.3 s on five nodes and 1.1 s on 300. |
| A look-up makes no sieve of all the exceptions for a small range, and sifts the censuses that came along on several cores | The preview's CPU among 4,000 ranges went from 5.8–6.4 s to 5.0–5.2, on a crowded machine. |

| ms, with counters declared | `828a3711` | After | 0.5.0, which has no declared counters |
|---|---|---|---|
| Activity | 82, 73, 48 | 43, 47, 38 | 50, 49, 38 |
| The preview: reading | 948, 757, 854 | 314, 342, 287 | 544, 543, 529 |
| Looking the exceptions up | 676, 293, 315 | 121, 131, 133 | 150, 144, 150 |
| Describing | 243, 824, 1,104 | 149, 143, 184 | 256, 278, 281 |
| The rewind | 758, 730, 729 | 120, 79, 118 | 108, 118, 99 |
| Its longest stall | 39, 23, 17 | 28, 22, 26 | 17, 19, 20 |
| **In all** | **2,716, 2,689, 3,065** | **758, 751, 771** | **1,119, 1,141, 1,107** |
| The preview's CPU | 17,300, 17,600, 21,100 | 8,500, 8,200, 8,100 | 10,900, 11,600, 11,200 |

The first column is from another machine of the same kind. The other two repaired the same folders, which 0.5.0 had written.

## Fewer rounds

A preview and its rewind asked every node 13 times in series. They now do so ten times, and the stall has five such rounds where it had six.

| Change | Its round on 300 nodes had taken, ms |
|---|---|
| The summary is corrected while the exceptions' adds are fetched, and by one request for each node | 506 |
| Each round's exceptions are staged beside the next round. The last one's go with the fence's, if they are few. | 193, and 37 in the meta range |
| The fenced ranges are read, and the plan is solved, while the spared ranges are confirmed | About 200 |
| The timekeepers are asked beside arming, and the priorities beside each round | 29 |

On loopback these gain nothing that shows, and the stall is a few milliseconds longer, since its one staging now has more to say.

**Why they are safe.** No message and no rule of a range has changed, only when the coordinator asks.

- A fenced range is read as of its fence's stamp, and nothing can be written at or below that. So the answer is the same before the confirming sweep as after it. Ranges that a later sweep fences are read then, and the plan is solved again before anything is staged.
  A planted fault that skips that second reading gives a wrong account in the simulator.
- The ranges still have every exception before the decision. The fence's staging sends the difference from what they were last told, whenever that was.
- The timekeepers only have to be asked after the job began, and heard before its fence.

## Not built

| Option | Why not |
|---|---|
| Put the last look-up before the fence off, too | It saves one round in ten. But the fence would then stage the exceptions of seconds or minutes, and a refusal would first be met with traffic waiting. |
| Count the fence's round in the record as the fence begins | It takes a write to the meta range out of the stall. But a coordinator that is reverted to that moment could then stage two plans under one count. |
| Skip the look-up, and tell every range of late exceptions | Balances need the exceptions' amounts, so the round stays. |
| Let the rewind go on from the preview's check of counters | A number that has fallen again in the minutes between would be missed. |
| Unroll the checksum's eight additions | No gain. |

## The drill's stall

`ebb drill --ledger --nodes 5 --invoices 6000000 --corrupt 3000000` had once stalled for 494 ms. That run left no trace, and the older build was not run again, so no change is shown to be the cure. This is one run on the idle machine.

| ms | The longest request in the spans | The fence | Its look-up |
|---|---|---|---|
| The repair | 56 | 38 | 7 |
| Its undo | 89 | 24 | None |
| The repair again, beside the settling of both | **120, against a target of 100** | 85 | 40 |

A look-up decodes one chunk in every damaged range for each late exception. A filter of timestamps in each chunk's summary is still the next thing to try.
The drill draws its counters by put, so the guard reads them: 321 ms of the first rewind's half second, before the fence.

## A queue of rewinds

`BenchmarkQueue` has eight callers repair the same keys, on three nodes of one core each. On a crowded machine 0.5.0 made 15 and 17 a second, at 104 ms of CPU each. This build makes 16 to 18, at 116 to 123.
Listing the jobs is about 5% of that. A quarter, in both builds, is replaying each key once for every unsettled marker, as a walk steps onto it.
So [the slower healing of starved nodes](callers-that-hang-up.md#with-deadlines-starved-nodes-do-worse-than-at-050) was not reproduced, and stays a known issue.

## What stands in the way

- **The index is decoded three times, and merged by key once in full.** The reading costs 0.32 µs a write, of which the merge and the facts are 35%, judging and counting each key 30%, and loading blocks 10%. The profile is flat. A chain needs its key's writes together, and the chunks are in the order of time.
- **The cores are half idle.** A node works 0.75 s of two cores' 1.4. Fresh pages can be read only by their leaders, so the node with the heaviest ranges ends each step.
- **On 300 nodes,** each of the ten rounds still waits for its slowest machine, and the look-up sends every node the exceptions' timestamps: about 25 MB from one node, by calculation.
  Staging is still one request for each range, and 3,400 of them took 300 to 460 ms from one busy node. One for each node needs a new message.

## Measured again, at `e34b4ed9`

By then a repair had twice as many reads in flight, pages could be asked of other replicas, and the commit had changed. These are three runs in turn with release 0.5.0, on a machine that was slower than the one above.

| | `e34b4ed9`, with counters declared | 0.5.0 |
|---|---|---|
| Activity, preview and rewind, s | 0.88, 0.89, 0.73 | 1.29, 1.37, 1.20 |
| The rewind's stall inside the spans, ms | 27, 20, 28 | 18, 22, 15 |
| The incident's p99, ms | 9.3, 9.6, 8.5 | 9.0, 9.3, 8.1 |
| Undo, s | 0.64, 0.71, 0.55 | 0.89, 0.95, 0.91 |
| A node's peak memory, MiB | 592, 525, 568 | 393, 437, 436 |
| The p99 in the calm before it, ms | 12.7, 10.8, 5.6 | 3.5, 3.6, 3.5 |

The ratio is still 0.68, so those changes cost nothing here. **The last two rows are worse, and were not traced.** The two builds' benchmarks differ in their set-up: the new one waits 2 s for the counters, and its nodes make their ballast again.

## After the core's deletions, at dfaacd87

Pages are no longer asked of other replicas, and a late reading inside the fence no longer costs the plan. These are three runs in turn with release 0.5.0.

| | `dfaacd87`, with counters declared | 0.5.0 |
|---|---|---|
| Activity, preview and rewind, s | 0.81, 0.77, 0.84 | 1.11, 1.11, 1.13 |
| The preview's CPU, s | 7.5, 7.5, 8.1 | 10.6, 10.6, 10.9 |
| The rewind's stall inside the spans, ms | 30, 20, 33 | 22, 19, 21 |
| The incident's p99, ms | 12.0, 8.5, 11.0 | 9.5, 7.6, 7.7 |
| The p99 before it, ms | 3.4, 3.2, 13.1 | 3.5, 3.2, 8.9 |
| An undo, s | 0.57, 0.49, 0.61 | 0.88, 0.89, 0.94 |
| A node's peak memory, MiB | 494, 529, 556 | 462, 447, 429 |

The ratio is 0.73, where it was 0.68 in both earlier sets. The rise was not traced, and may be the cost of the deletions. The stall and the incident's p99 are worse than 0.5.0's in every pair.
The worse p99 before the repair did not come back as a difference: it was high in one run of each build. A fifth more memory did, and is still unexplained.
