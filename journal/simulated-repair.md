# The repair on 300 simulated nodes

**Problem.** The repair [took 6.9 s on 300 machines](where-the-time-goes.md), against a target of 2. Such a run can seldom be repeated, and one figure from it proves little.

## Method

`scripts/simulate-repair` runs `BenchmarkFleetRepair`: 300 nodes with a real node's limits, 3,802 ranges, 30,000 exceptions and live payments. A round trip takes about 5 ms. Hosts withhold CPU in slices, in shares like the real ones. Every trial checks the books.

Only the job's node is charged for its work, by the CPU time that it really takes, and its host withholds nothing. A few large transactions stand for the millions that are simply taken back. So the model has the job's node's work and the waits, but not the other nodes' reading.

**The charge depends on the machine that runs the model.** With 30 simulations on 32 hardware threads the job's node took 1.6 s of CPU, which is twice what it takes in a simulation that runs alone. Compare only figures of one sitting.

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

## Where the time goes

This is with all three changes and with staging by node, but before repairs could slow their writers or keep their tables on disk. The job's node has a whole core. The cells are medians of **only three trials**, on a crowded machine.

The repair took **3.8 s (3.4–3.8)**, with a stall of 1.0 s (0.9–1.1). The target is 1.8 s, and [the hardware's least](where-the-time-goes.md#the-repair) is 0.17. With a third of a core it was last measured above, at 6.4 s against a target of 3.3. **Both are missed.**

| Phase, ms | Round | Half | 90% | Last, or the step's end |
|---|---|---|---|---|
| **Freeze**, 483 | Log it | 81 | 111 | 377 |
| **Find**, 177 | Count | 45 | 91 | 177 |
| **Preview**, 967 | Read | 54 | 226 | 254 |
| | Look the exceptions up | 108 | 127 | 244 |
| | Their adds, and the summary | 124 | 129 | 332 |
| **Rewind** before its fence, 959 | Arm | 30 | 46 | 234 |
| | Catch up: read, with staging, beside that | 66 | 209 | 385 |
| | Look up | 29 | 95 | 148 |
| | Catch up again: read | 47 | 120 | 199 |
| | Look up | 39 | 103 | 125 |
| The stall, 1,022 | Fence | 33 | 43 | 336 |
| | Confirm, and read beside it | 33 | 46 | 227 |
| | Look up | 34 | 106 | 104 |
| | Stage | 21 | 30 | 120 |
| | Resolve | 32 | 41 | 229 |

The halves and the 90% count requests, with those that were asked again and given up. The job's node computed for 1.4 s and made 8,700 requests. The others' work takes no time here, so the rest was waiting, and the last are those whose hosts withheld them.

## What stands in the way

1. **Five rounds must log.** Their tails, from the 90% to the last, add up to 1.0 s, and three quarters of that is in the stall. No other replica can answer for a leader there. Only fewer such rounds would help, such as no confirming when nearly all ranges are fenced.
2. **The rewind catches up twice after a fresh preview,** which takes nearly a second. That is fifteen rounds in turn, where the least has eight.
3. **The job's node's CPU.** Its profile is flat. The first look-up sends every node the times of all 30,000 exceptions, which is 8 MB.
4. **A first reading cannot be asked again at once.** Followers refuse its timestamp until the late leader has closed it. A finding makes 200 to 470 requests that are so refused.
5. **A node's first wide round asks some 700 ranges one by one.** The freeze makes 960 requests, against 275 in later rounds. That was not traced.

How soon direct clients are normal after a zone's loss or their restart was not worked on.
