# The run on 300 nodes

## The questions

[Forty-two nodes](rehearsal-on-thirty-machines.md) carried their share of the goal's load. What grows with the cluster did not show there, and one machine cannot offer this load.

1. Do 300 nodes carry 1.25 million operations a second from 1,000 clients, at the cost an operation that 42 had? Six timekeepers and one meta leader now serve seven times as many, and each client has 300 nodes to dial.
2. Does the repair of three million transactions get quicker with seven times the nodes, or does the slowest of 300 set the time of every round?
3. How long do a dead machine, two dead timekeepers, a zone cut off and a restart of every client disturb the rest, and do the promises hold meanwhile?
4. Do 1,000 nodes form a cluster and pass the drill?

A node needs four of these machines' cores, so there are 150 servers of eight. The rehearsal needed a load machine for every 20,000 operations a second, which makes 64.

## What happened, at `d8ca40cf`

[Scale](../docs/scale.md) has the table. The machines were held for 16 minutes. Twelve nodes had run just before, for the cost of an operation.

| Step | Outcome |
|---|---|
| The bare server at 1.25 million a second | A read's p50 was 45 ms, where 21 servers had given 18. So the machines themselves were much slower in bulk. |
| `init` with 80,000 ranges | Healthy in 5 s, with 266 or 267 leaders on every node |
| Loading 100 million keys | 41 s |
| The full rate, from the clients that had loaded | 56 load machines saw no failure and better reads than the bare server's. Eight sent their requests 5 s late, and 1.5 million calls failed there. |
| The full rate, from new clients | **Collapse:** 329,000 elections and 12 million failed calls in 22 s |
| The same, to take profiles | The same |
| The same with every node as a seed | The same |
| Half the rate, from new clients | Well after 11 s, and no failed call in 130 s |
| Half the rate, with four faults | No failed call |
| 1,050 nodes | Formed in 14 s, and passed |

**Two wrong guesses about the collapse.** I first blamed the load machines, since eight had just failed by themselves. Then I blamed the twelve seeds, because the node in the first error was one. The nodes' counters settled it: no loop was late, no node was busy, and each used 1.2 of its four cores.
But the tunnel on the server that I watched was at 100%, nine replicas in ten had no leader, and each node answered 9,000 probes and lookups a second beside 2,600 real requests. [Congestion](congestion.md) has the fix.

**The preview took 4.9 s at the client and 2.1 s on its coordinator.** The rest was a search for the bad writer's earlier writes, which began at the very edge of the retention window, was refused, and waited a second each time. No test had used a cluster older than its retention. That is fixed.
Of the 2.1 s, counting took 1.6 the first time and 0.57 afterwards, probably because 42 counting nodes each dialled 300 others.

| Step of the rewind | ms |
|---|---|
| Recording the job and arming the ranges | 132 |
| Two rounds of catching up with the traffic | 694 |
| Checks | 23 |
| Fencing, the last round, the commit and resolving, which is the stall | 337 |

One of the two rounds has since been dropped.

**Leaders did not rest:** there were 140 elections a second with no fault. About a quarter came from nodes that were slow for a few seconds and gave up all their leaders, which now [takes longer](slow-nodes.md). The rest may be the balancer's work after the collapses, which had left 0 to 655 leaders on a node. That was not shown.

**The cost of an operation** was measured at the full rate only in the one short run, straight after loading, with compactions running and eight clients' machines failing. Its 313 µs is an upper bound.

**For another run:** give each load machine 15,000 operations a second and not 20,000, and `GOGC=400`.

## The second run's questions

Since the first run, clients have gained a congestion window and a quicker start, and the preview no longer dials every node to count. Each fix was aimed at something that showed only on 300 nodes.

1. Is the full load held for three minutes, from new clients, once each load machine has only 15,000 operations a second to offer?
2. How long does the incident take now, and which step is the longest?
3. Do the leaders come to rest in a cluster that has not collapsed, and are the elections handovers?
4. Do the four faults fail any call at the full load?

## What happened, at `5da1e31e`

The machines were held for 21 minutes. I had expected more load machines to remove the last run's limit. But these hosts were far busier: they withheld 29% of the median machine's CPU, and one server lost 60% while the cluster was idle.
The bare server's p99 was 610 ms, three times the last run's, and it lost some answers. I should have given the machines back at that point, and asked again later.

| Step | Outcome |
|---|---|
| The full rate, from the clients that had loaded | The median call was as quick as the bare server's reads, but 2.3 million failed. The machines with the hottest keys were swamped, and 12 load machines fell seconds behind. |
| 940,000 a second, from new clients | No collapse of the whole cluster, as there had been three times before. But 2,800 ranges around the hot keys had no leader, and the drill's last scan timed out. |
| A new cluster, at 625,000 from new clients | The p99 was up to 1.9 s for five seconds. After the warm-up, 80 load machines of 84 saw no failed call in 150 s. |
| The ledger's incident beside that | 2.3 s, from 7.0 |
| The faults at 625,000, with clients of `3afca705` | A local collapse that lasted as long as the load |

**The repair.** Counting, which had taken 1.6 s, took 11 ms.

| Step | ms |
|---|---|
| The preview: reading, looking the exceptions up, their adds, describing | 238, 175, 58, 225 |
| The rewind: recording and arming, catching up, checks | 87, 248, 48 |
| The stall: fencing, the last round, the commit, resolving | 174, 152, 20, 74 |

Each of these is one or two round trips to the slowest of 300 nodes, where a put's p99 was 165 ms. So what is left is these machines' tail, times about fifteen rounds.
The repair without a preview shows the other side of that: it had a setback while arming, and then one reading took 2.8 s and one look-up 2.3 s. Which node they waited for was not traced.

**The elections** were 100 a second, and 70 of them handovers. Fourteen nodes stepped back as slow in those 168 s, which at 540 handovers each would be 7,500 of the 11,700. [The planner's model](leaders-at-rest.md) makes about 4,000 in a new cluster's first minutes. So the sum fits, though no handover was traced to its cause.

**The local collapse.** I meant to kill two timekeepers, but one had been replaced a minute before, and the two nodes shared ranges. They were started again after 6 s. Ten seconds later a zone was cut off for 12 s, and failures rose from about 2,000 a second to 160,000.

![Throughput and p99. A machine fails at 21 s, and two nodes at 36 s. A zone is cut off from 53 to 70 s, and every client restarts at 97 s.](three-hundred-nodes-second.svg)

I took the flood for probes, as in the first run. But seconds after the load had stopped, nine machines still moved 65,000 to 164,000 packets a second, and their open connections accounted for under a tenth of that. The rest was for connections that no longer existed or did not exist yet.
The congestion window looks at all of a client's nodes together, and 290 of 300 were prompt.

The black-box test ran through these faults. I deleted its output by mistake while it was still checking. It removed its folder, which it does only when it passes, so its verdict is inferred and its counts are lost.

## The local collapse on 45 nodes

The question: do the same faults swamp a few of 15 machines, and do the client's new limits for each node end that? The simulator has no TCP, and the flood was of connections.

Fifteen servers ran 45 nodes with 12,000 ranges, under 1,008 clients. Two nodes that shared ranges were killed and started again after 6 s, and a zone was cut off for 12 to 15 s.
The nodes stayed at `340c961c`. Only the clients changed, between that build and the one that had collapsed. Each cell is one run.

| Offered a second | The cut begins | Clients of `3afca705` | Clients of `340c961c` |
|---|---|---|---|
| 90,000 | 9 s after the restart | No call failed. | Not run |
| 150,000 | 1 s after it | 26,800 failed, and the p99 was normal 13 s after the healing. | None failed. |
| 135,000 | Before it | 702,000 failed, and it had not recovered 28 s after the healing, when the load ended. | 172,000 failed, and it recovered after 18 s. |
| 180,000 | Before it | 1.35 million failed, and it did not recover in 33 s. | 1.36 million, and the same |

The second row proves little: with the old clients one node had not rejoined when the cut came, which may have been luck. In the last two rows some ranges rightly have no majority for 18 s, so some calls must fail.
At 180,000 the two remaining zones probably cannot carry the load at all, and the drill then owes a backlog for the rest of the run.

So the new limits helped in the one fair pair, and **they are not shown to end the collapse**. No answer was wrong in any run. Nodes still redial each other every 300 ms, and that is where I would look next.
