# Elections among 13,000 ranges never end on nodes short of CPU

**Found by** an independent model's test under stress, once, after a kill. I reproduced it with five nodes on one core, where even `ebb init` failed. With two cores it did not show: every range had a leader within 5 s of a kill, also during a rewind.

**How it shows.** The nodes won over 3,000 elections a second for minutes, and had next to no leaders at any moment.

**Cause.** A turn takes about 300 ms, so leases of 600 ms keep running out. Every replica without a leader is ticked in every turn, and counted for every report. Each pokes its fellows
and asks for their logs. A leader that loses its lease stands again at once, past the [queue](../wide-rewinds.md) that is meant to bound elections. And without the meta range, lookups survey every replica.

**Fixes that failed.** I made those leaders stand in turn, had the replicas in the queue send nothing, spaced ticks to take an eighth of the time, and narrowed the queue when turns were long.

| Tried, on one core of a crowded machine | Leaders of 13,001 |
|---|---|
| Only a queue that narrows when turns are long | Next to none |
| That, with no pokes from the queue | Under 300 |
| Only standing in turn | Under 100 |
| Only spacing the ticks | Under 2,000, then none |
| All but spacing the ticks | Up to 2,500, then under 1,000 |
| All | All after 9 and 19 s, and 10,776 when a third run ended at 30 s |
| All but the narrowing queue | All after 20 and 33 s, but two later runs had not ended after two minutes |

The last passed the simulator and the black-box test. But it only moves the edge, and no test could rely on it, so I left it out. I also blamed the heap, but 2 GiB changed nothing.

**Fix.** Those all made the work smaller, and left the heartbeats waiting behind it. Now [each part of a turn has a ration](../rations.md), the timers allow for the queues, and a replica that waits to stand sleeps.
On one core the five nodes found 20,001 ranges in about 30 s. After a pause that ends every lease they recover in about 5 s, nearly without elections.

It was no regression: the second release collapses in the same way.

**Tests.** `TestElectionsEndOnLittleCPU`, behind the `long` tag. `TestTimersAllowForTheMembersQueues`, `TestReplicaInTheQueueCostsNothing` and `TestSupportEndsBeforeTheGroupHasNoticed` hold the parts.

**Overload.** `TestOverload` ran once, with a load of 100 on 32 cores. It failed since it had taken 21,000 a second for the peak, and then served 54,000. No answer was wrong, and memory held. Recovery afterwards is still not measured.
A second run, while the load rose from 0 to 100, failed the other way: 51,000 of a peak of 105,000. Its last short bursts had fallen as far, and again nothing was wrong and memory held.
The test divides figures that are a minute apart, so it shows nothing where the spare CPU changes that much. We had no quiet machine, so a real loss is not ruled out.

**A related suspicion.** `ebb init` once left 1,014 nodes half founded. It founded 80 processes on two cores in 6.4 s. I could not try a thousand.
