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
