# Leaving room for heartbeats after an outage

**Problem.** Six nodes with TLS and 3,000 ranges each had room for 1,000 packets a second, and a queue of 250. 250 clients made 50 calls a second in all, which with the nodes' own traffic took a third of that.
After 8 s in which every packet was dropped, [no call succeeded again](bugs/clients-kept-the-network-full.md) until the load stopped.

**Method.** A packet filter counted each kind of packet, and throwaway counters gave the clients' requests, the nodes' messages and each reason for standing down. Every row is one run, on a machine with two to six times as much work as cores.
The spare room is about 17 packets a second for each client. A request takes three or four, and a connection about sixteen.

## The steps

Each row adds to the one above.

| Change | 20 to 30 s after the outage |
|---|---|
| [A silent connection is kept, and writes are spaced](fewer-packets-in-a-queue.md) | No call succeeded. Clients began 500 connections a second. |
| A second silence waits before it dials. Each late node's ration grows to 4 s, and covers surveys and relays. | Almost no dials, but still seven requests a second from each client |
| A late refusal always counts as late | About 4.5, of which two were pings |
| A ping waits for as long as the last pong took. Rations are for the whole client, and one prompt answer lifts them. | Three or four, with queues of 220 ms. Nodes that a client had first heard inside the queue passed for distant. |
| Only a request that was served shows a node's distance | Queues of 110 to 170 ms, and a fifth of the calls succeeded. |
| Only a success, or an answer that met no queue, lifts the rations | Queues of 60 to 120 ms, and half succeeded. |
| Timers allow for the network's queue, and fewer replicas stand behind one | No better |
| A link that has just come back counts as queued. Pokes and fetches are spaced, and skip silent nodes. Probes rest after a queued refusal. | **All calls succeeded, from second 18 to 28.** |

**Wrong guesses.** I took it for the clients' loop alone. But with queues of only 80 ms, hundreds of leaders a second were still standing down for want of a lease.
In the first two seconds after the outage, one node sent 9,000 pre-votes and 5,000 fetches. TCP had just seen losses, and carried 30 to 100 kB a second on a link. So heartbeats waited for seconds in the sender's own socket, behind messages that their timers kept repeating.
The simulator charges nothing for those streams. There, elections behind a fixed delay of 170 ms ended within seconds, with or without any change.

The rest between rounds at first followed the quickest refusal. One idle replica then kept a probe polling the two that were full, and in one run a sixth of the calls still failed after 32 s. It now follows the slowest, and two runs were well from seconds 30 and 33.

I also expected that holding clients back only while answers are late would do. Such a rule settles at the queue that makes answers late, and that is too long for thousands of elections.

## What each part of the nodes' change does

| Taken out | Six real nodes | `TestFleetRecoversFromCongestion`: seconds, and failed calls |
|---|---|---|
| Nothing | Well from second 28 | 37; 168 |
| The longer timers | Not well by second 32 | 17; 0 |
| The fewer candidates | Not well by second 32 | 24; 1,531 |
| The spacing of pokes and fetches | Not run | 21; 1 |
| A leader's rarer probes of a follower behind a queue | Mostly well by second 32 | 15; 0 |

The last was left out for good. The simulator's figures swing widely with any change, so small differences mean nothing.

A longer lease while the network is full would remove the cause. But a restart counts on no promise outlasting 800 ms, in every release. A second connection for heartbeats would have let them pass the votes, but not the clients, and closed timestamps share their order with entries. Neither was built.

## A long path is not a queue

A client whose round trip had grown took every node for swamped [for ever](bugs/slow-nodes-were-taken-for-swamped.md), and one over 400 ms away [found every answer late](bugs/false-congestion.md). Two rules end that.

- Each call that a node serves late earns one more probe, up to 64. A swamped node has no leaders, and earns none. Nothing is earned while the congestion window is in force: with that, the simulated fleet needed 38 s where it needed 26.
- If a node serves eight calls in 5 s, refuses none, and takes within 20 ms of the same time for most, that time is its distance. Simply ageing the quickest answer would have ended the rations in a long swamp.

## What it costs

- A client that has had only late answers, or none, for several seconds may take 3 s to notice that all is well, unless it makes a new call.
- A call that has waited over 1.5 s for a leader learns of it up to an eighth later, and by at most about half a second.
- A failover that comes within 30 s of a slow pong, with no quick answer between, is noticed up to 2 s later.
- While round trips between nodes are 100 ms longer than usual, a node holds 128 elections at a time, and not 512.

- A client that had no connection to a node, and meets a queue as an outage ends, can take 16 s more to reach it directly.
- While the meta range is down, a node's routes can be 5 s older.

## Why this was held back at first

With the changes above, `TestUnderFaults/hang-ups` missed its limit in four runs of eight. Without those to the transport it passed six of six, on a less crowded machine. But then the six nodes did not recover: no call had succeeded after 35 s.

I suspected the spacing of writes, which took a wait for CPU for a queue. It now [goes by the kernel's times](fewer-packets-in-a-queue.md#the-kernel-now-times-the-queue), and the test still failed two runs of four.
Those runs shared one scheduling group with much other work. Given a group each, side by side, the old build and the new both served in under 3 s. On two busy cores both failed.
So the transport was never shown to be the cause. [Work for callers that had gone](callers-that-hang-up.md#cancelling-at-the-coordinator) was one.

## Four more loops

Counting bytes, and not only messages, showed what else filled the network. Each row adds to the one above, and is one run. A call lasts 10 s, so the last to fail began 10 s sooner.

| Change | Calls succeed from second | The last failure |
|---|---|---|
| All the above | 9 | 21, and 25 in a second run |
| The kernel times the queue, and tries a silent connection every 1.5 s. Neighbours that have measured nothing [make no node slow](bugs/node-was-slow-against-unmeasured-neighbours.md). | 10 | 22 |
| No test of 10 KiB follows an empty one that met a queue. A client whose dial meets a queue after an outage waits before its handshake. | 9 | 16 |
| Lookups reuse a large survey for up to 5 s. Each node had been fetching 80 KiB from every other about once a second, which took an eighth of the room. | 8 | 17 |

The gains of the second and last rows are within the noise. They stay because each removes traffic that grows with the cluster.
I had put the first eight seconds down to handshakes. A capture after the third row showed that three quarters of the clients' packets were on old connections: requests that had waited in their sockets, pings, probes, and lookups with answers of 3 KiB.

## What is left

Calls are slow until about second 16. Busy clients that all restart on a full network are no better off than before.
