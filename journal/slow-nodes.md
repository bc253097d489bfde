# A slow node gives up its leaderships

This adds to [bad disks](bad-disks.md) and [wrong MTU](wrong-mtu.md), whose standing aside it now shares.

**Problem.** On five real machines, one disk at 20 operations a second took the cluster's write p99 from 3 ms to 1,171, and 25% loss on one node took it to 1,289.
Status said "Healthy", and the balancer gave that node more leaders. Drained beforehand it cost nothing, so only its leaderships hurt. Drained while slow, it kept 7 of 10 for 24 s.

## Who judges

| Option | Why not, or why |
|---|---|
| Fixed limits | A cluster that is evenly slow would pass its leaders round for ever. The planted fault shows it. |
| The meta leader compares the nodes' reports | Not built. A lossy node's reports are the ones that do not arrive, and it may lead the meta range. |
| Compare the time to commit | Not built. It follows the load, which a node loses with its leaderships, so it would recover and relapse. |
| Play dead, as for a hung disk | Not built. It gives up a good replica, and the measures by which the node could come back. |
| **Each node compares three measures with its neighbours', which heartbeats carry** | Chosen. They cost no packet, and are the same for a follower as for a leader. |

The measures are the sync that a write meets, the quickest round trip in each second, and the time for which heartbeats were overdue. A link has two ends, so a node answers only for what three
quarters of its links have in common. It is slow at four times most neighbours' figure, plus a margin of 20 ms, 10 ms, or 80 ms a second. A node that has always been far away is not slow, or a
cluster with a distant zone would never be healthy. The price is that a node which *starts* behind a long delay is not noticed, nor is a delay under 10 ms.

## One list of ailments

A hung disk, narrow links and slowness each put an ailment on one list, which says how far the node steps back: it only tells status, it leads nothing, or it plays dead. Leading nothing is
what a stopping node already did, so the same flag in the heartbeat keeps leaders from being handed back, whatever the balancer has ordered. The node starts all its handovers at once.

A handover waited 100 ms for the writes in flight, which a slow disk never met. That is why draining had failed. A reluctant leader now waits for up to 2 s.

Every leader waits for a follower whose engine is far behind. For a slow one that would bring the stall back, so it plays dead until it has caught up. No run of mine lasted long enough to reach that on a slow disk.

## What went wrong on the way

- **Loss.** I first took the median of five seconds. Needing two lost heartbeats a second missed 25% loss for over 10 s in 4 seeds of 48. Needing one singled a node out in 3 of 24, in a network that lost 5% everywhere.
  The mean of ten seconds, each capped, did neither in 30 and 60.
- **Two short outages** made a node slow, since each end of a link counted them in a different second.
- **A follower with a backlog** of 16 MiB entries was once judged slow. A sync is now allowed the time that its bytes take at 64 MB/s.
- **All nodes with a wrong MTU** passed leaders round when that ailment made a node reluctant, since one notices first. It only tells status.
- **Elections beside a slow disk** took over 6 s in 5 seeds of 30. Raft holds every answer until the log has synced, pre-votes too. So the slow node released its own and its rival's together, and the vote was split
  each time. Sending pre-votes at once left 2 seeds in 150. Allowing a candidacy two syncs left 5 in 100 by itself, and none in 150 with the other.
- **A busy node can look slow**, since heartbeats wait for its loop and its connections. On real machines the busiest of five once had round trips of 26 ms against 2.9, under a heavy but healthy load.
  If such a load goes with the leaderships, the next node finds the same, and in a model of three the last one led everything. So a node does not become slow by its links while a neighbour has stepped back with slow links.
  One load then passes from node to node, ever more seldom as the proofs double. The price is that the second of two neighbours with bad networks keeps its leaderships. Taking a node's own lateness out of its round trips was not built.

## Measured

`go run -C bench . -systems ebb -scale 0.1 slow-link slow-disk`: three nodes of two cores behind proxies, 4,000 requests a second, on a crowded machine. The loss is a proxy that holds a quarter of the pieces up as TCP's
resends would. The disk is a volume that is frozen for 100 ms at a time. Write p99 in ms, calm and then from 10 s after the fault, in two runs:

| Fault | First run | Second run |
|---|---|---|
| Slow disk | 22.7, 17.7 | 16.8, 21.4 |
| 50 ms of delay | 11.9, 19.7 | 15.5, 16.3 |
| 25% loss | 33.5, 11.9 | 14.7, **50.2** |

The target is twice calm. Two more runs gave 15.3 and **68.1** for the loss, against a calm of 11 to 17, and 15.1 and 16.3 for the delay. So **the loss misses in half of the runs**. It was not traced.
My guess is that some leaderships go only after the tenth second: TCP turns losses into a few long stalls, of which each counts for 300 ms, and one of 3 s makes the judge forget the link. The first run had the median for losses.

No request failed, and status named the node each time. Reads of the past are still spread over all replicas, the slow one too.

## Short spells on 300 nodes

In the run on 300 real nodes, 36 stepped back in the seven minutes in which the cluster was not overloaded. Each cost about 270 handovers, as many again to refill the node, and a redirect of every client for each.

I expected noise in the measures, and was wrong. The two nodes of a machine mostly reached their verdicts within two seconds, so the machines really were slow: syncs of 30 to 48 ms against 3, or round trips of 30 to 110 ms against 5 to 18.
But the spells were mild and short. Every verdict came at under twice its limit, and half of the nodes were well again within eight seconds of it.

| Option | Verdict |
|---|---|
| Higher limits | Not built. A disk that takes 40 ms for good would keep its leaderships. |
| Hand over a few at a time | Not built. It slows the answer to a bad fault too. |
| **Under twice the limit, wait eight seconds more** | Chosen. The faults measured above are further over, and are answered as before. |

By the logs that would have spared about half of the 36, if none got worse after its verdict. It has not been run on those machines. Stalls keep their rule, since their figure is already a mean of ten seconds.
