# The repair on 300 simulated nodes

**Problem.** The repair [took 6.9 s on 300 machines](where-the-time-goes.md), against a target of 2. Such a run can seldom be repeated, and one figure from it proves little.

## Method

`scripts/simulate-repair` runs `BenchmarkFleetRepair`: 300 nodes with a real node's limits, 3,802 ranges, 30,000 exceptions and live payments. A round trip takes about 5 ms. Hosts withhold CPU in slices, in shares like the real ones. Every trial checks the books.

Only the job's node is charged for its work, by the CPU time that it really takes, and its host withholds nothing. A few large transactions stand for the millions that are simply taken back. So the model has the job's node's work and the waits, but not the other nodes' reading.

**The charge depends on the machine that runs the model.** With 30 simulations on 32 hardware threads the job's node took 1.6 s of CPU. With 15 it takes 0.8 s, as in a simulation that runs alone. Compare only figures of one sitting.

## Each change alone

These are of one sitting, with 30 simulations side by side. Staging still took a request for each range.

| Seconds: median (range), trials | Without | With |
|---|---|---|
| [The least busy node](the-jobs-node.md), where one in ten has a whole core and the rest a third | 6.0 (4.5–8.3), 7 | 4.2 (3.1–4.9), 6 |
| Asking again for late pages, with a whole core | 4.0 (3.4–4.4), 7 | 3.7 (3.4–4.6), 9 |
| The same, with a third | 6.4 (5.8–7.5), 8 | 6.4 (5.7–7.3), 9 |
| Asking both followers at once, not in turn | 3.7 | 3.9 (3.0–4.7), 9 |
| That, and asking after 1.25 times the mean, not twice | 3.7 | 3.6 (3.0–4.6), 8 |

[Asking again](stragglers.md) had been [deleted](smaller-core.md), and is back as it was. It gains nothing on a node that is short of CPU, which is why the lighter real run saw nothing. On an idle one it gained 0.3 s, which is within the trials' range.
It also keeps a node that is seconds late from delaying a repair by as much. The last two rows gained nothing that shows, and were not kept.

[Resting leaders](resting-leaders.md) was not timed here, since a trial is shorter than the spells that it is about.

## The figures

These are of one sitting, with 15 simulations side by side on 32 hardware threads that nothing else used. Each row has three seeds. "Before" is the commit that added the benchmark, and "now" also has [the changed rounds](slowing-writers.md) and [plans on disk](plans-on-disk.md).

| Seconds: median (range) | Trials | The repair | Its rewind | The stall | Requests | Target |
|---|---|---|---|---|---|---|
| A whole core, before | 11 | 2.9 (2.5–3.9) | 1.8 (1.5–2.5) | 0.75 (0.67–1.37) | 10,300 | |
| **A whole core, now** | 11 | **2.7 (2.2–3.1)** | 1.3 (1.0–1.8) | 0.85 (0.61–1.13) | 6,200 | 1.8 |
| A third, before | 10 | 4.5 (3.9–5.1) | 2.7 (2.2–2.9) | 1.07 (0.76–1.22) | 10,500 | |
| **A third, now** | 10 | **4.2 (3.7–5.0)** | 2.0 (1.7–2.5) | 1.21 (0.97–1.68) | 6,600 | 3.3 |

**Both targets are missed, by 0.9 s.** [The hardware's least](where-the-time-goes.md#the-repair) is 0.17 s.

The rewind gained 0.5 to 0.6 s. It caught up twice in all 21 trials before, and once in all 21 now, since with staging by node its first round is quick enough for the fence to follow.
The stall's median is 0.1 s longer, which is within the range, but would fit a fence that has the writes of a longer round to read.
The steps before the rewind lost some of the gain. With a whole core the freeze went from 0.24 s to 0.39 and finding from 0.16 to 0.23, and with a third the preview went from 1.3 s to 1.6. Why was not traced.

## Where the time goes

These are the medians of the 11 trials with a whole core. A round's times are from its first request, and count those that were asked again and given up. So a step may end before its last request does.

| Phase, ms | Round | Requests | Half | 90% | Last |
|---|---|---|---|---|---|
| **Freeze**, 387 | Log it | 290 | 39 | 58 | 290 |
| **Find**, 226 | Count | 584 | 64 | 136 | 220 |
| **Preview**, 714 | Read | 331 | 48 | 159 | 233 |
| | Look the exceptions up | 568 | 83 | 95 | 239 |
| | Their adds | 399 | 90 | 98 | 157 |
| | Beside that, the summary | 276 | 88 | 96 | 184 |
| **Rewind** before its fence, about 500 | Read | 309 | 49 | 135 | 185 |
| | Beside that, arm | 275 | 31 | 49 | 190 |
| | Beside that, stage | 275 | 50 | 56 | 161 |
| | Look up, with the adds beside it | 294 | 23 | 57 | 146 |
| The stall, 846 | Fence | 275 | 29 | 44 | 186 |
| | Read | 265 | 28 | 33 | 132 |
| | Beside that, confirm | 275 | 36 | 45 | 172 |
| | Look up, with the adds beside it | 300 | 23 | 80 | 168 |
| | Stage | 195 | 19 | 25 | 161 |
| | Resolve | 275 | 28 | 37 | 147 |

The job's node computed for 0.77 s of the 2.7. The others' work takes no time here, so the rest was waiting, and the last are those whose hosts withheld them.

## Two ways to shorten the stall

Inside the fence five rounds come in turn. Both designs overlap some of them, so they would help a person who has read the preview for a minute as much as a script. Both are in the history, as "Trial: read each range as its fence comes".

- **Read each range as soon as its own fence is in.** The reading then runs while the slowest leaders have yet to answer.
- **Stage beside the confirming sweep.** If that logs more fences, the plan is solved and staged again.

| The stall, ms: median (range), trials | A whole core | A third |
|---|---|---|
| Neither | 846 (608–1,125), 11 | 1,214 (968–1,682), 10 |
| Reading early | 870 (535–1,191), 15 | |
| Staging early | 837 (524–1,317), 15 | |
| Both | 865 (506–1,148), 11 | 1,017 (830–1,471), 10 |
| Both, and never a second round of catching up | 957 (689–1,431), 7 | 1,118 (779–1,493), 8 |

No row ever caught up twice, so the last two did the same work, and their difference shows the noise. One attempt of the last row failed, since its reading was late, and that repair took 7.8 s.

**Neither gains what these trials can show, so both were reverted.** Reading early was expected to take a whole round out of the stall.
But the last ranges to be fenced must still be read afterwards, which took 3 to 82 ms, against 72 to 253, in eight trials each. The look-up then ends at about the same time as the confirming sweep, so little is left for the staging to overlap.
The gain is perhaps 0.1 s, where one stall differs from the next by 0.2. It would cost a second way to read, and a plan that is at work while its fence may yet fail.
Together they passed the simulator's scenarios and 800 seeds. No trial had a pause after its preview.

## What stands in the way

1. **Twelve rounds of nearly every node come in turn, and each waits for a withheld host.** In the stall, 90% of a round's answers come within 25 to 80 ms, and the last after 130 to 190. With only the first figure, its five rounds would take 0.2 s.
2. **Four of those rounds must log:** freeze, fence, stage and resolve. Their tails, from the 90% to the last, add up to 0.6 s, and no other replica can answer for a leader there. Confirming and arming are already beside a reading, so dropping them would gain little.
3. **One new exception costs the stall two wide rounds.** The payments since the last round make a few, which must be looked up on every node and staged on two thirds of them. That is 0.3 s.
4. **The job's node's CPU.** Its 0.8 s become 2.6 s with a third of a core, which alone is most of that target. Its profile is flat. The first look-up sends every node the times of all 30,000 exceptions, which is 8 MB.
5. **A first reading cannot be asked again at once.** Followers refuse its timestamp until the late leader has closed it. So finding and the two readings outside the fence have their 90% at 135 to 160 ms.

Two things are left to try, and each should gain 0.1 to 0.4 s. The last look-up before the fence could run beside the first sweep, but a job that it refuses would then have stalled its keys. A script could freeze beside its preview, which is the benchmark's `overlap`.

How soon direct clients are normal after a zone's loss or their restart was not worked on.
