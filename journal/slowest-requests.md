# What the slowest requests wait for

**Problem.** At 48,000 billing requests a second on three nodes of two cores, release 0.6.0's p99 of a get was 1.14 to 1.38 times 0.5.0's, and a put's 1.07 to 1.31. Saturated, it served 0.94 of the billing rate and 0.79 of the transfers.
The first aim was to be level again, and the target was 1.6 times 0.5.0's [held rate](held-rate.md).

**Result.** [With the engine's changes](#with-the-engines-changes), the p99 is level with 0.5.0's again. Saturated transfers have won back half of their loss. **The target is missed:** the held rate is no higher than 0.5.0's.

## Where the time goes

Every eighth request was stamped in the client and in the node, before the changes below. A cell is the mean in ms of the middle fifth of its kind, and then of its slowest 1%. There was one run of 9 s at each rate, on 16 cores of an idle machine.

| Requests a second; kind | Unread in its socket | Waits for a turn | Echo | Log, or the commit's phases | Answer unwritten | Client | All | The least |
|---|---|---|---|---|---|---|---|---|
| 48,000; a get | 0.9; 3.8 | 0.1; 0.7 | 0.6; 2.3 | | 0.2; 2.1 | 0.1; 0.1 | 2.0; 9.2 | 0.5 |
| A put | 1.0; 3.3 | 0.1; 0.6 | 0.7; 2.0 | 3.5; 7.0 | 0.3; 2.1 | 0.1; 0.1 | 5.7; 15 | 1.3 |
| A transfer | 1.0; 2.8 | 0.1; 0.1 | 0.6; 1.3 | 7.2; 18 | 0.2; 0.6 | 0.1; 0.2 | 9.2; 23 | 2.3 |
| 110,000; a get | 1.5; 22 | 0.3; 2.6 | 2.0; 7.3 | | 0.8; 2.5 | 0.2; 0.2 | 5.0; 36 | 0.5 |
| A put | 1.6; 21 | 0.3; 2.9 | 1.9; 7.8 | 6.4; 24 | 1.1; 3.5 | 0.2; 0.2 | 11; 59 | 1.3 |
| A transfer | 1.7; 8.9 | 0.3; 1.7 | 1.9; 6.5 | 15; 64 | 1.0; 4.2 | 0.2; 0.1 | 20; 85 | 2.3 |

The least is what a request takes [with no beat](gathering.md) on idle nodes: two round trips of 0.25 ms for a get, and another with a sync for a put. A transfer's is reckoned as a put's, with one more of those and a hop between nodes.
Waits for locks were under 0.2 ms in the typical get and 1 ms in the slowest, and the client's own share does not grow.

So an echo, whose packets need 0.25 ms, takes 2 ms near the peak: each hop waits for a turn at both ends. The slowest 1% are late at every stage at once, which means that a node was short of a core for tens of milliseconds.
In a trace at 66,000 a second, workers ran for 131% of a core and were runnable for another 56%. For 3% of the time none ran though one could, for up to 5 ms, mostly behind a commit to the engine.

## Each change alone

Knobs were set at random every 250 ms under one load, and their effects fitted, as [before](held-rate.md#many-knobs-at-once). The code is in "Trial: knobs for the beat, batches, credits, early packets and a worker that keeps the loop" and "Trial: knobs against each change to the poller".
Cells are changes in per cent at 48,000 and 90,000 a second, with a standard error of 2 for the mix's p99. In the second sitting, at 100,000, the changes that ship were on, and the host withheld some CPU.

| Change | The mix's p99 | A get's p50 | A get's p99 | A transfer's p50 | CPU | The second sitting | Verdict |
|---|---|---|---|---|---|---|---|
| The last running worker seldom yields | 0; -6 | 0; -4 | +2; -10 | +2; -2 | 0; -1 | No effect | **Ships** |
| A turn for a neighbour or a sync waits for no clients | -1; -6 | -1; 0 | +6; +2 | -10; -13 | +2; +2 | Transfers -8 | **Ships** |
| A turn with many requests pings first | 0; -5 | -10; -12 | -2; -9 | 0; 0 | 0; 0 | A get's p50 -12, and no p99 | **Ships** |
| Only the echoes leave first | +2; +3 | -5; -3 | +2; +1 | -1; +4 | 0; 0 | | |
| One worker keeps the loop | +40; +2 | +16; -4 | +55; +1 | +23; +5 | -1; -2 | | See below |
| Credits never ask or stop | 0; -2 | 0; 0 | -2; -2 | 0; -1 | 0; 0 | | Not the cause |
| A batch at every beat | -6; 0 | +4; +2 | +3; +2 | -1; +2 | +3; +2 | | |
| No batches | -8; +2 | +11; +9 | +9; +9 | -3; +6 | +6; +3 | | |
| Two entries in flight | +2; -2 | -1; -2 | +2; -1 | -2; -1 | 0; 0 | -3, but +5 at 48,000 | |
| Locks and decisions wait for no batch | 0; 0 | +3; +2 | +7; +2 | -11; -6 | +1; +1 | At 12,500, transfers -47 for CPU +12 | |
| A second worker wakes sooner | +1; -3 | -1; -2 | +2; -2 | +1; -1 | +1; 0 | +5, and CPU +25 at 12,500 | |
| Samples of the beat are rarer | 0; 0 | -1; -1 | -2; -2 | +1; +1 | +1; 0 | A get's p99 -8 at 12,500 | See below |

With 1,024 callers in a closed loop, the three that ship together gave 118, 113 and 124 thousand a second, against 98, 105 and 107 in the same cluster. The early ping is most of that.

**One worker keeps the loop.** It took every turn and seldom yielded, and the other had the clients and the background. I expected short hops and warm caches. But each answer then crossed to the other worker, which was the one that waited behind commits, and the CPU fell by only 2%.

**Rarer samples.** One beat in thirty is skipped, to see whether gathering still pays, and its requests are a calm node's slowest 1%. With one in 240 while the credit was full, sixteen callers in a closed loop got 9,000 a second in place of 17,600.
A node that does not skip a beat answers callers, who then look independent to the others. It is reverted.

## Saturated transfers

These had fallen to 16,200 a second at 259 µs, against 0.5.0's 23,500 at 201. Five in six now go to [the clearing queue](one-commit.md#a-contended-home), whose groups run one at a time, so the rate follows the CPU that a group needs.
A group's lock has a place for every member in every range. Each follower copied every empty place, and then sized and encoded the copies for the applied record. They now share one message.
With the changes above, that gave 21,100 at 200 µs, against 24,900 at 186. It was not timed alone.

| Tried in one cluster, thousands a second | Three turns |
|---|---|
| As it ships | 19.4, 23.4, 24.1 |
| Only members that must lock a contended key are cleared, as in 0.5.0 | 20.5, 21.3, 21.3 |
| A key stays contended only if a fiftieth of a group wants it | 18.6, 20.0, 23.1 |
| Twice the places in a group; eight times | 20.2, 22.4, 22.4; 16.1, 21.8, 22.2 |

Locks that list only their own members would need a new format, and were not built.

## Together

These are ratios to release 0.5.0, in separate clusters that took turns, and without [the engine's changes](waits-in-the-engine.md). The last three runs had two benchmarks side by side. The one before them also had rarer samples.

| | Before | After |
|---|---|---|
| A get's p50 at 48,000 a second | 1.09, 1.11 | 0.89; 0.91, 0.89, 0.92 |
| A put's p50 | 1.00, 1.02 | 0.91; 0.90, 0.89, 0.93 |
| A get's p99 | 1.07, 1.12 | 1.00; 1.38, 0.95, 1.42 |
| A put's p99 | 1.06, 1.13 | 1.00; 1.24, 0.91, 1.61 |
| A transfer's p99 | 0.93, 0.97 | 0.94; 1.08, 0.85, 1.85 |
| A get's p99 in release 0.6.0, in the same runs | 1.26, 0.82 | 1.34; 1.27, 0.99, 1.42 |
| CPU | 1.02, 1.02 | 1.02; 1.01, 1.00, 1.02 |
| Saturated billing; the medians of two or three runs | 0.92 | 0.94; 0.98 |
| Saturated transfers | 0.69 | 0.85; 0.90 |
| The rate held for 10 s | | 0.83 or less, 0.94, 1.04 |

A p99 over ten seconds depends on whether one or two stalls fall in them, so these runs cannot show a tenth. They do not show that the tail has been won back. The fit of the knobs caps each turn's outliers, so it says little of such stalls either.

The other loads had one run each. Beside 0.6.0 at 1,000 requests a second a node, the plain mix and HTTP cost 1.02 of the CPU, with p99s of 0.72 to 0.95. Gets of 100 KB cost 1.04, with a p99 of 1.24.
One caller made 1,700 requests a second, sixteen 15,100 and 128 made 49,100. Release 0.6.0 had 1,750, 11,100 and 52,000, and 0.5.0 had 1,840, 22,700 and 56,000. That looked like a loss since 0.6.0, but [0.5.0 is as slow when it is repeated](waiting-callers.md).

## With the engine's changes

Both sets of changes were then timed together at `a96b201c`, by someone who wrote neither. One benchmark had the whole machine, and each build took twenty turns. [The manual](../docs/performance.md#the-request-path) has the command and the times. All 12.9 million answers were right.

| At 48,000 a second, in three runs | ÷ release 0.5.0 | ÷ release 0.6.0 |
|---|---|---|
| A get's p99 | 1.02, 0.86, 0.96 | 0.85, 0.83, 0.82 |
| A put's p99 | 1.00, 0.84, 0.95 | 0.91, 0.89, 0.88 |
| A transfer's p99 | 0.96, 0.88, 0.93 | 0.94, 0.99, 0.94 |
| A list's p99 | 1.12, 0.95, 1.02 | 0.92, 0.86, 0.90 |
| A get's p50 | 0.98, 0.96, 0.97 | 0.95, 0.94, 0.92 |
| A put's p50 | 0.97, 0.95, 0.97 | 0.97, 0.96, 0.95 |
| CPU | 1.01, 1.00, 0.99 | 1.08, 1.04, 1.02 |

So the tail is won back, and the CPU that 0.6.0 had saved is spent. The second run flatters: 0.5.0 was slow in it. The typical request gains less than it did on half a machine.
Every build's p99 is about half of what it was there, so these runs do not say how much the engine's changes add. The held rate was not timed again.

## What stands in the way of 1.6

That is about 135,000 a second. Nodes that are offered 110,000 spend 48 µs on each, which is 88% of their cores, and saturated ones serve 104,000 to 124,000. So the target is above what they serve at any latency.
The profile is flat: turns 40%, the clients' sockets and frames about 30%, and commits, lists and flushes 15%. A node that is this busy is overloaded by any mark phase or flush, and those make the slowest 1%.
Neither design that reordered the work, a worker that keeps the loop or writes with no batches, lowered the p99 near the peak.

## Wrong guesses

- The credits were the first suspect, and are worth 2% at most. I did not bisect, since whole clusters of one build differ by more than the loss.
- In `TestGatheredWritesShareTheirRounds`, some nodes make 310 rounds where others make 140. The simulator gives only some nodes a beat, at random, so by its code that is no fault.
