# The rate that is held at a p99 of 20 ms

**Problem.** Three nodes of two cores held [0.74 to 0.82](one-turn.md#the-rate-that-is-held-has-fallen) of release 0.5.0's billing rate: 48.5, 48.5 and 59.4 thousand a second, against 65.7, 59.4 and 76.5. The target was 1.6 times.

**Result.** The two releases are now [level within the noise](#the-second-attempt), at 1.05, 0.94 and 1.17. The target is missed. The loss had several small causes, of which some remain.

## The first attempt

It found that the loss was real, and did not fix it. The benchmark's search had a fault, which is mended. These are by the new search, at `dd46c797`.
The two builds ran at the same time, each on half of a machine whose memory had been touched, and both with this release's client.

| Thousands a second, held for a minute | First run | Second | Third |
|---|---|---|---|
| This release | 50.3 | 55.0 | 47.5 |
| 0.5.0 | 58.6 | 74.1 | 52.3 |
| Ratio | 0.86 | 0.74 | 0.91 |
| CPU time that the host withheld, % | 18 | 3 | 16 to 19 |

The quietest run is the worst. In the third, the two had p99s of 20.1 and 19.3 ms at the same rate, so one step of the search parted them.

## Why the measure swings

- **The curve is flat.** A node that is behind serves more at each wake-up, so an operation costs 62 µs at 60,000 a second and 43 at 120,000. In one cluster the p99 at those rates was 13 and 38 ms. So a tenth more latency costs about a tenth of the rate, and more if the host is unsteady.
- **Transfers set it.** They are 2% of the mix, so the mix's p99 is a little above their median.
- **The machine counts for more than the build.** With the whole machine, one build had a p99 of 18 to 31 ms at 105,000 a second in different clusters. On memory that the host had yet to supply, 0.5.0 had 42 ms at 75,000, and 14 ms in the next run.
- **The old search was capped by one second.** It tried a minute only at 0.85 of the best short step, and never higher. Its first step ran while the nodes' heaps were growing. 48.5 is just what comes out if that step fails and the later, lower ones all pass.

The search now settles first, and goes up or down by a tenth until a rate lasts below one that does not.

## The two builds at equal rates

| The mix's p99, ms | This release | 0.5.0 |
|---|---|---|
| Servers, side by side for 20 s at 54,000 a second | 12.8, 11.1 | 11.6, 10.6 |
| At 66,000 | 38.7, 22.1 | 43.8, 23.3 |
| At 81,000 | 58.4, 23.0 | 48.6, 21.1 |
| For 70 s at 66,000, with 33% and 19% withheld | 75.8, 47.4 | 64.5, 47.4 |
| Taking turns of a second at 100,000; the first was starved | 680, 46.8, 41.7 | 322, 35.8, 24.4 |
| Clients, side by side at 75,000, against like servers | 42.0, 14.2, 16.9 | 32.6, 14.4, 17.0 |

The servers' CPU was within 3% in every pair. So the loss is in the servers, and is waiting more than work. No kind of request breaks first: all are later by about the same factor. The long runs showed nothing that builds up in one release alone.

## Each change alone

"Trial: knobs that take turns in one cluster near its peak, and answers made beside the turn" changes a knob every 300 ms under one load. These are three clusters at 105,000 a second, before the core's last deletions. Every row cost 47 to 49 µs an operation.

| | p99, ms | A transfer's p50 | A turn, µs |
|---|---|---|---|
| As it ships | 24.1, 23.6, 22.3 | 19.2, 20.4, 19.1 | 295, 312, 297 |
| The same again | 20.2, 24.6, 22.0 | 17.3, 19.5, 18.6 | |
| 0.5.0's outbox | 21.2, 22.9, 22.0 | 17.5, 19.6, 18.4 | 249, 287, 262 |
| Credits never ask or stop | 20.9, 24.7, 22.5 | 18.0, 19.7, 18.4 | 267, 309, 282 |
| The engine takes writes every 20 ms | 20.6, 25.5, 23.2 | 17.7, 19.6, 19.2 | |
| Those three, as in 0.5.0 | 19.3, 22.7, 19.2 | 17.2, 18.2, 17.2 | |
| **Any worker makes the answers** (`post`) | 20.5, 22.3, 19.7 | 16.5, 18.4, 17.5 | 219, 250, 226 |
| That, without credits | 18.6, 20.5, 21.1 | 16.3, 17.8, 17.4 | |

So those three changes together explain about a tenth of the p99. The outbox had been [deleted for saving no CPU](one-turn.md#each-change-alone), but it moved work out of the turn, and a node of two cores has one stripe.
Credits seldom stop a write. But a busy node's own delay looks like a queue to them, so it asks for about 800 grants a second, and writes about 400 alone. The sync that a turn starts was not tested alone.

`post` was the best thing left. The turn only lists its answers, and the poller's next free worker times and queues them. It takes about 40 lines, and cost nothing at the customer's rate.
It came too late to be tested under faults, and was [built again](#answers-beside-the-turn).

## What gained nothing

These ran once each at 105,000 a second, where references differed by a tenth or more.

| Trial | Outcome |
|---|---|
| Proposing at once, or at every beat | Puts are up to 1.5 ms sooner, and transfers no sooner. At the customer's rate the CPU is 1.6 or 1.35 times as much. |
| Hurrying locks and decisions | Transfers take 6 ms and not 9 at 50,000 a second, for 8% more CPU. Near the peak, one cluster gained and one did not. |
| Beats of 2 or 2.6 ms; two entries in flight; other gaps between pings, turns or syncs | Within the noise |
| Longer spells on one queue; rarer yields; other sizes of the engine's batch | Within the noise, or worse |
| Four stripes on two cores | A p99 of 26 ms against 18, in separate clusters |

**Huge pages for the heap** were tried a third time. Asking ahead looked good in clusters that lived 20 s: 0.96 and 0.91 of the CPU, and a p99 of 15 and 14 ms against 18 and 22. Much of that is fewer faults while the heap grows.
Once it had grown, the CPU was 0.99, 0.97 and 0.97. "server: merge a busy node's heap into huge pages, a little at a time" avoids the stalls and the extra memory of asking ahead. It cost 1.01, 1.01 and 0.98, and is reverted.

## What stands in the way of 1.6

At 105,000 a second an operation costs 47 µs, so the nodes use 82% of their cores. Reading and writing the clients' sockets takes 19 µs, turns 17, and the neighbours' sockets 4. No function of Ebb's own has 2%.
Six cores would be full at about 140,000, whatever the order of their work.

## The customer's rate, at `dd46c797`

Three runs in turn with 0.5.0, of six turns each. The host withheld much CPU in the first. CPU was 0.88, 0.84 and 0.89 of 0.5.0's on three nodes, against a target of 0.7. On twelve it was 1.04, 0.90 and 0.83, against 0.6.
A get's p50 was 1.01 to 1.08 times 0.5.0's on three nodes, and a put's 0.99 to 1.07.

## The second attempt

These are at `ca61d4b5`, by the same search, side by side and with the halves swapped in the second run. A half whose search had ended kept a load on.

| Thousands a second, held for a minute | First run | Second | Third |
|---|---|---|---|
| This release | 74.0 | 84.2 | 88.6 |
| 0.5.0 | 70.5 | 89.6 | 75.4 |
| Ratio | 1.05 | 0.94 | 1.17 |
| CPU time that the host withheld, % | 4.3 | 0.4 | 1.5 |

The 1.17 is luck: the machine grew quieter after 0.5.0's search had ended. In one minute of that run, this release had a p99 of 19.3 ms at 80,500 a second, and 0.5.0 had 14.5 at 75,400. The second run's curves cross 20 ms at a ratio of about 0.95.
A time limit ended this release's second and third runs after the step that failed, so they printed no table. Their figures are the offered rates in the log.
An earlier pair gave 104 against 92, and is left out, since the other half had fallen idle by then.

At the customer's rate the CPU was 0.96 (0.88 to 1.05) of 0.5.0's on three nodes, and 0.89 (0.89 to 0.92) on twelve. The first had been 0.84 to 0.89. Whole clusters differ by that much, and within one cluster the three changes below cost +0.4, -1.6 and +0.3%, each ±0.8.

### Bisection failed

Eight builds from 0.5.0 onwards took turns at 84,000 a second, in two sets. The host withheld 5% of the CPU, and the medians of the turns' p99s ran from 45 to 274 ms in no order. Two things did show in both sets.

- With credits, the p99 of all turns together was 216 to 1,483 ms, and without them 199 to 293. A node that lacked CPU told its clients of a queue, and they rested for up to a second. Within one cluster at 95,000 a second, the p99 was 950 and 1,540 ms with credits, and 71 and 132 without. "credit: tell a queue from a lack of CPU, a longer path and a new link" is the fix. It was not timed alone.
- A transfer's median was 1.8 to 1.9 times a put's up to `3ec4d4be`, and 2.0 to 2.2 from `97975827`. The later builds [clear more transfers](#who-is-cleared), though I did not find the commit.

### Many knobs at once

Turns of one knob at a time could not show less than a tenth. So each turn of 200 or 400 ms now sets every knob at random, and least squares fits all their effects on the logarithms, less the median of the neighbouring turns. Every turn then counts for every knob.
Two clusters give about a thousand turns in three minutes, and a standard error of 1.1 to 1.9% for the p99. The code is in "Trial: knobs that are set at random for each turn, and the fit of their effects".

There were four runs, at 80,000 to 90,000 a second, with the clients' rests off. The later three had the first three rows on. Cells are changes in per cent, one for each run that had the knob. In the third run the host withheld a seventh of the CPU.

| Knob | p99 | A transfer's p50 | CPU | Verdict |
|---|---|---|---|---|
| The log's thread has a time slice of 100 µs | -5.8 | -6.3 | +0.5 | **Ships** |
| A turn waits 400 µs for clients to be read, not 1 ms | -3.6 | -7.3 | +1.1 | **Ships** |
| A worker puts off its yield while a turn or a node's packet waits | -2.6 | -1.9 | +0.5 | **Ships** |
| Any worker hands the answers over | -3.1, -6.7 | -4.4, -3.7 | +0.9, -0.6 | See below |
| Only those to gets | About -2, -4.7 | -3, -4 | | See below |
| Answers to writes leave before others | -4.2, -0.8, -2.4 | -2.3, -4.0, +0.2 | -0.1, +0.9, -0.1 | Too little for a fifth queue |
| Answers wait up to 6 ms for all other work | -2.4, +3.0 | -6.6, -1.7 | +0.3, -1.0 | Worse when starved |
| A sync begins only at the end of a turn | -0.5, -2.5 | -1.8, -1.5 | -0.9, -1.1 | With long turns it would halve the syncs' rate |
| Syncs are 1.9 ms apart | +4.9 | +9.8 | -2.6 | |
| Two entries in flight | -1.4, -2.0, +1.0, -1.3 | -3.0, -1.1, +0.5, -1.5 | About 0 | |
| A batch at every second beat | -0.5, -2.8, -0.6 | +0.4, -1.9, -0.6 | +0.7 | |
| Locks and decisions wait for no batch | +0.5, -2.3, 0.0, -2.4 | -3.7, -9.6, -4.7, -20 | +1.2 to +2.2 | |
| The engine's batches are of 48, 128 or 768 KiB | +3.1; +2.4; +7.2 | +2.0; +0.4; +5.6 | +1.7; +1.4; -0.7 | 256 stays |
| A list never commits the batch, which is unsafe | -2.4, -1.5 | -1.9, -2.6 | About 0 | A bound |
| Credits never ask or stop | -2.2 | -1.1 | +0.1 | A bound |

Other beats, gaps between pings, spells on one queue, rates of yielding, and thresholds for waking a worker gained 2% of the p99 at most.

**The time slice.** The log's thread wakes several times for a sync, and on two busy cores the kernel let a worker finish its slice first. Since Linux 6.12 a thread with a shorter slice goes ahead, and needs no privilege to ask. In one trial a sync fell from 1.16 ms to 0.77. Older kernels get nothing.

With 1,024 callers in a closed loop, four runs in each of two sets showed no change from the three: 104 and 109 thousand a second, against 105 and 103. Transfers alone made 17.1 and 16.8, against 16.6 and 19.7.

### Answers beside the turn

"store: any worker hands the answers over" has it without knobs, and it is reverted. It needs about 70 lines of the core, whose size is bounded, for 2 to 5% of the p99.
Moving every answer had a flaw that only the simulator showed. An answer that must wait for a round of the timekeepers then missed its own turn's, and a put on fifteen nodes took 6.58 ms for 6.48. So that commit moves only the answers to gets.
It passed the simulator's scenarios and the race detector. In one black-box run on a crowded machine, the variant through HTTP did not heal in two minutes. I did not find out why.

### Who is cleared

Since `207c169e`, a transfer that only names a contended key goes to [the clearing queue](one-commit.md#a-contended-home). By the counts of groups that is about half of the mix's transfers, and each waits for the group before its own.

| Who is cleared; changes in per cent | The mix: a transfer's p50; the p99 | 14,000 transfers a second: CPU; p99 |
|---|---|---|
| Only one that must lock the key, as in 0.5.0 | -8.5; -0.4 | +15; +40 |
| Also one whose other key is warm | -10; -1.4 | +10; +22 |
| Nobody | -12; -4.0 | |

So today's rule costs the mix's transfers a tenth, but hardly moves its p99. It stays.

### What is left

In a profile at 96,000 a second, writing sockets was 25% of the nodes' CPU, reading and admitting 21%, and turns 30%. Committing batches, lists, the log's thread and flushes had 3 to 4% each. The nodes use over four fifths of their cores at the held rate, so no order of work reaches 1.6.

Saturated nodes are still behind 0.5.0: 0.94 of its billing rate and 0.79 of its transfers', at 1.10 and 1.08 of the CPU, where the targets were 0.7 and 0.6. I have not found why. Other benchmarks ran on the machine's other half. This release ran first, and a machine's first cluster gets about half the rate, but the medians are lower too.
etcd's protocol costs 1.06 of 0.5.0's CPU, against a target of 0.6. It has had [one trial](http-on-the-poller.md#cost) and no profile.

## Wrong guesses

- After runs of 20 s at equal rates, I took the whole loss for the search's fault. The mended search found it again.
- I first reckoned a tenth of the p99 as 3% of the rate. That holds only close to saturation.
- I expected the wait for a batch to matter near the peak. There a request waits mostly for turns, at each of its hops.
- I took transfers' median to set the p99. Once turns were prompt, taking a fifth off that median took 2% off the p99. The rest is the tail of the puts.
- I expected to bisect whole builds. Their differences were smaller than the host's noise, and the builds between `60f10a3b` and `ceb4eb09` cannot talk to today's client.
