# Flow control by credits

**Problem.** A fault could leave a loaded cluster jammed until the load stopped, on [300 nodes](three-hundred-nodes.md) and on one machine. A slow network was sent more packets, not fewer.
Nodes ping at each turn however long a hop takes, and a waiting call costs more than a served one: pings, probes, greetings and new connections.
[A congestion window](congestion.md), [pacers and rations](swamped-nodes.md), [a slow start](warming-clients.md) and [spacing](fewer-packets-in-a-queue.md) each guessed at the queue from round trips of calls, and none bound the nodes.

Figures of processes are single runs on a crowded machine, unless they say otherwise. Runs in which calls were slow before the fault are left out. The simulator's are of one seed.

## The design

A prototype allowed two unacknowledged writes on each connection. It showed that the idea works, that a grant in a packet of its own fails on hot keys, and that a fixed window slows puts between regions by 37%.

| Choice | Why | Not chosen |
|---|---|---|
| Count writes, and stop only when one is *overdue* | A path without a queue is never stopped, at any length or rate | A window of 2 + distance / 2 ms. A busy sender uses it in one burst, and then waits a whole round trip. |
| Only a third overdue write asks for a grant | Grants ride on answers and echoes. In the ordinary path nobody asks, so no timer is set. | A grant for each full window, which adds a packet to each beat |
| An asked grant waits 2 ms for a ride, and more only behind a queue | A commit must not wait behind two calls that wait for locks | The prototype's 200 ms for all |
| Marks echo a clock, less the time that they were held | A wait for a ride is then no queue | Timing the grant. The ride counted as lateness, lengthened the next ride, and stopped a clear path of 80 ms. |
| The transport's own frames | The simulator runs the same `credit.Window` | Nagle's algorithm or `SIOCOUTQ`: delayed ACKs hold for 40 ms, and nothing says when the window opens |

Nodes' pings are unchanged. Behind a queue they share packets, which is what a cap counts.

## Windows were not enough

The test is six nodes and 400 clients at 9,000 calls a second. Two nodes have room for 12,000 packets, and would use 22,000. A zone is cut off for 12 s. Release 0.5.0 fails 2,100 to 57,400 calls.

| Step | Outcome |
|---|---|
| Three writes on every connection, and the clients' limits deleted (`390af46b`) | Before the cut, the nodes' packets fall from 17,000 to 7,000 at a queue of 8 ms. After it 28,273 calls fail. The queue stands at 130 ms, and a heartbeat's round trip passes four queues. |
| A client that meets a queue has one write in flight, and its grant waits up to 200 ms for the answer (`d78eef29`) | No call fails. The queue is under 25 ms from the third second. |

A queue holds a window of every connection, so it still grows with the clients. The simulator showed that once I took more room away: 200 clients restart as a zone is lost, with room for 48% of the usual packets.

| Step | Outcome |
|---|---|
| As above | Jammed for good, at queues of 130 to 200 ms |
| Each connection is told its true distance | Jammed, or nearly. I had expected connections made inside the queue to be the cause. |
| A client rests for 4, 8 or 16 times the queue after a write | Jammed, at 80 to 100 ms |
| Its grants no longer take the waiting calls along | With 8 times, prompt in second 6. With 4, not by second 9. With 42% of the room, jammed. |
| Pings, which pass a closed window, wait out the rest too | It recovers with 42%. |
| Answers to clients rest as well | Worse: nothing is served after the first second. |

So every exception to the window had become the way round it.

**Whose queue.** Those rests went by the client's own round trips ("transport: a client behind a long queue rests between its writes"). Then one pause of 130 ms would cost a lone caller a second, and a laptop that joined a VPN would rest for minutes.
Now the node measures, as the least queue over all its neighbours in two periods, and tells its clients if they are over 32. That is no slower in the simulator, and also reaches clients that connected inside the queue.

**Ageing.** A path that grows passes for a queue until the distance has aged. At 1 ms a second, a standing queue grew by as much, and the fleet on hot keys was never prompt again. At 1 ms in 5 s it is.
So if *all* of a node's paths grow by 20 ms or more while it runs, its clients rest needlessly, for 5 s for each millisecond beyond that.

## One dial

The squeeze leaves two of 36 nodes with a queue of 10 s. Before, they stayed jammed by SYNs and resets, with 2,101 failed calls in 50 s.

| Step | Failed calls | Well from second |
|---|---|---|
| Credits; silent links are kept too; one attempt at a time, of 2 s | 1,040 | 29 |
| A caller of many nodes first waits, and its attempts last up to 7 s | 801 | 24, until the machine stalled in second 41 |

With attempts of 2 s the queue stood at 2.3 s for six seconds. Each attempt cost about ten packets, since both kernels repeat themselves and every late SYN-ACK earns a reset.

`TCP_RTO_MAX_MS` is no longer set. It needs Linux 6.15, and it sends by the clock. After a long cut a fresh dial now finds the path, on any kernel, at the price of a handshake for each connection.
A path that has forgotten a connection costs the verdict of silence and one dial, plus that first wait in a large cluster.

## Pings and probes

After overlapping faults the queue stood at 300 ms until second 28, with 3,876 and 3,981 failed calls. A probe always had a request in flight, so its rests by age did nothing.
It now rests for four of its own rounds, and a ping is put off behind a queue. With heartbeats also held to four writes, that gave second 24 and 2,685. Heartbeats went back to eight, since four lost the simulated fleet its leases.

## The simulator

`simnet.Queues` puts messages on ordered streams under `credit.Window`, and charges each node for writes, grants, pings, handshakes and delayed ACKs. The old model charged nothing between nodes. It has no losses or retransmissions, and does not charge for packets to a node that is cut off.

| Scenario | Before | Now |
|---|---|---|
| `TestFleetRecoversFromCongestion`, with a third of the room for 2 s | 32 s and 76 failed calls, in the old model | 1 s, and no leader is lost |
| The same with 3%, which does lose leaders | | 3 s |
| A zone is lost with 55% of the room | Jammed with the credits off | 3 s |

A simulator with room to spare proved nothing: with 120%, the lost zone passed while the real test failed 28,000 calls. And its pings at first lacked the transport's back-off, which made a jam that I chased for two steps.

## The ordinary path

`go run -C bench . -systems ebb -runs 1 -scale 0.1 -step 2s 3x2,12x2/billing/steady` ran four times on each build in turn: the commit before `60f10a3b`, and that with only these changes. The host left just the last pair alone.

| | Before | After |
|---|---|---|
| Three nodes: CPU, µs an operation; a get's p50 and p99, ms | 110; 1.36, 3.10 | 100; 1.33, 3.06 |
| Twelve nodes | 193; 1.64, 6.78 | 176; 1.60, 5.15 |
| Threads' sleeps an operation, on three and on twelve | 1.31, 1.89 | 1.14, 1.46 |

The gain is probably spacing's `getsockopt`, which has gone. On three nodes the sleeps fell in all four pairs.

| The other runs on twelve nodes | The host withheld | A get's p50 and p99, ms |
|---|---|---|
| Before | 10%; 32%; 50% | 2.0, 14; 1.8, 4.5; 5.5, 26 |
| After | 48%; 64%; 70% | 11, 1,106; 33, 144; 41, 244 |

They are not comparable, but they are a warning. A node that lacks CPU reads all its neighbours late, which is a queue to its gauge, and a p99 of 1.1 s is the longest rest. A resting client does not hear that the queue has gone.
The next thing to try is a rest no longer than the queue has lasted, or the kernel's time of arrival in place of the time of reading.

## The finished code

| Test | Runs | Failed calls | Well from second |
|---|---|---|---|
| The squeeze | 2 | 503; 482 | 22; 22 |
| Overlapping faults | 2 | 2,039; 1,177 | 25; 20 |
| The lost zone | 2 | 0; 0 | The second run had a p99 of 1.2 s in second 28, with four times as much work as cores. |

## What is left

The first paragraph below has [since been cured](hot-keys-behind-a-queue.md), and so have [the rests for a lack of CPU](bugs/a-busy-node-told-its-clients-to-rest.md).

On 300 keys, the real lost zone still fails hundreds to thousands of calls. No leader is lost. But the clients take 10,000 of the 12,000 packets, since TCP acknowledges both halves of any call that takes over 40 ms. The nodes' hops then take 20 to 40 ms, and keys with seven writes a second fall behind their locks.
A threshold of 4 or 8 ms in place of 20 gave 290 and 2,284 failed calls, against 1,368, which is noise. Fewer connections, through a gateway, are the cure.

## The finer rules, at `8fa4fda2`

- **Credits.** Each write on a connection grants the writes that its sender has read. An end stops while three of its own are overdue, and all that waits shares its next packet. Heartbeats may make that eight.
  Overdue means later than the path's quickest round trip explains, so distance costs nothing. A path that grows longer passes for a queue at first, and loses 1 ms of that every 5 s.
- **Rests.** A node that has over 32 clients tells them of any queue that all its neighbours meet. From 20 ms on, each client rests for eight times that after a write, up to a second.
- **Pings and probes** grow rarer while answers are slow. A client can thus take 2 s to notice the end of a long outage.
- **Elections.** While heartbeats show a queue, a node [holds fewer at a time](quiet-clients-and-elections.md), and repeats its messages later.
- **One dial at a time.** When a node falls silent, calls to it fail, but their connection is kept for 30 s, and is used again if it answers. Beside it, one attempt to connect lasts 2 s.
  A caller of over ten nodes first waits up to 5 s, and its attempts last up to 7 s. The clients of one process make at most 64 connections to a node at a time.

A connection to a node or a client of release 0.5.0 has no credits.

## Repeated runs, at `2acc451a`

These had their limits unchanged. Two ran at a time, on 32 cores with a load average of 45 to 200. Seven runs of each were all that there was time for, where the aim was ten.

| Test | Passed | Failed calls | Well from second |
|---|---|---|---|
| The squeeze | 7 of 7 | 447 to 545 | 21 to 24 |
| Overlapping faults | 7 of 7 | 945 to 1,528 | 18 to 21 |
| Those two under a light load | 7 of 7 each | 137 to 309 | 15 to 19 |
| A hot key | 7 of 7 | 37 to 1,879 | 6 to 18 |
| The lost zone | 7 of 7 | None | |
| The lost zone with hot keys | **1 of 7** | None in four runs; 23, 50 and 4,547 | |
| `TestOverload` | **3 of 7** | | |
| `TestFleetRecoversFromCongestion` | 10 of 10, which are one seed in virtual time | None | |

With hot keys, three runs failed only since the p99 was over a second in a few seconds that it may not be. Each had the fourth and fifth after the cut among them.
So that test cannot be expected to fail. `TestBusyCountersTimeOutOverSlowHops` shows the cause in the simulator: 434 of 27,419 calls fail, on 60 counters over hops of 30 ms.

`TestOverload` served 84%, 86% and 89% of the peak in the runs whose peak was 138,000 or more. The others found peaks of 82,000 to 109,000, and then served 42%, 74%, 113% and 115% of those. So here it measures the machine's other work. It has not been run on a quiet one at this commit.
