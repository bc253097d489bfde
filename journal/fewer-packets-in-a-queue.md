# Sending a swamped node fewer packets

**Problem.** On [300 nodes](three-hundred-nodes.md), about ten machines stayed swamped with packets until the load stopped. [The first remedies](swamped-nodes.md) were all in the client, and were judged in a simulator that has no TCP.

## A real network on one machine

`go test -tags long -v -run 'Swamped|SilentNodes' ./test/limits` needs root. It runs 36 nodes with TLS, under clients that check each read. The tables here are of its light load, 800 calls a second from 60 clients. [The full load still collapses](#the-first-load-still-collapses).
Every packet of six nodes passes through a tun device and a queue for that node, which serves 2,500 a second. They usually need about 1,600, and the timekeepers among them over 2,000.
At first all 36 went through the device. On a busy machine its reader then starved, and the cluster collapsed before any fault.

There turned out to be two collapses. These are a second's packets at the busiest node, long after the fault had ended.

| After | SYN | RST, FIN | Handshakes | Bare ACKs | Data | Those between nodes |
|---|---|---|---|---|---|---|
| Two restarts while a zone was cut off | 138 | 86 | 29 | 717 | 1,657 | 82% |
| A squeeze that left a queue of 10 s | 2,565 | 1,445 | 0 | 3 | 0 | 92% |

So the nodes sent most of both, and not the clients. [The simulator](congestion.md#a-model-first) charges nothing for their streams, on the belief that TCP fills larger packets when it has to wait. That is wrong: without a loss, its window stays open, and each write is a packet.

## The first collapse: ordinary messages

The cut heals in second 15. Each row adds to the one above and is one run on a busy machine. Hundreds of calls must fail, since some ranges have no majority for a while. From the fourth row on, one call in twenty writes to two ranges.

| Change | Failed calls | All is well from | What it did by itself |
|---|---|---|---|
| None | 3,399 | Not by second 36 | The longest queue was 0.7 s and growing. |
| Writes are spaced by half of the queue that pings show | 1,720 | Second 35 | Queues of 0.3 s |
| A silent connection is kept, and SYNs are fewer | 2,134 | Not by 36 | The nodes' SYNs during the cut fell from 350 a second to 100. |
| Nodes' probes are rationed, and so are those for a node that passes for lost | 1,949 | Not by 36 | Little here. In unit tests, one range's 70 and 32 probes a second became under 10. |
| **The base round trip outlives connections** | 750 | Second 19 | |
| The finished code | 817 | Second 23 | |

I had expected resets to be the cause, and wrote the third row before I knew why the second did so little. Counters then showed that about half of the writes had no gap. Their connections had been made inside the queue, and took it for distance.
A pool now remembers the base for each address, and pings carry it, for the sake of a node that has restarted. Two nodes that both start inside a queue still misjudge it until it first drains.

These were ruled out by reasoning alone.

| Option | Why not |
|---|---|
| Nagle's algorithm while there is a queue | It holds heartbeats too, for up to a round trip each way, and so costs leases sooner. |
| The kernel's round trip, from `TCP_INFO` | Delayed ACKs make a quiet link look queued. |
| No base, and a gap that follows the whole round trip | Every hop between regions would pay. |

## The second: connections that never got used

Behind a queue of seconds, an attempt to connect was given up after 3 s, before its answer came. A link that did come up was reset after 0.9 s of silence, before its first packet came.
Now the first attempt lasts 10 s, and fresh ones end before the kernel repeats them. The handshake's limit follows the round trip, and a new link waits as long for its first bytes as it took to make.

| Three runs each, in turn, on a quiet machine | The longest queue in second 26 | All is well from second | Failed calls by 36 |
|---|---|---|---|
| Before | 9.6, 10.0, 9.3 s | Never | 567; 1,859; 572 |
| After | 1.1, 0.5, 0.9 s | 32, 29, 31 | 498; 400; 452 |

Without that last change, one run's queue fell to 3 s and stayed there. Recovery is still slow here, because even idle links fill much of so small a limit.

A hot key on one of those nodes caused no collapse in either build, as its load soon left the node. All was well after 6 s and 8 failed calls before, and after 3 s and none now.

## The first load still collapses

The tests were written with 200 clients and 1,500 calls a second. That was later lowered to the light load, so it was put back and run. The limited nodes then need about 2,300 of their 2,500 packets, and no call fails before the faults.

| Failed calls, in one run each on a busy machine | A squeeze | Overlapping faults | A hot key |
|---|---|---|---|
| The finished code | 10,711, and not well by second 50 | 9,969, likewise | 49, and well from second 8 |
| With no fresh attempts to connect | 8,434, likewise | 9,777, likewise | Not run |

After the squeeze, up to nine tenths of the busiest node's packets were again SYNs and resets, mostly between nodes. A fresh attempt lives 0.9 s, so behind a longer queue it can only do harm.
That suggested leaving them out once a path has shown a queue. The second row is the most that this could gain. The SYNs went, but all six queues settled at about a second, full of ordinary messages, over half of them clients'. So it was not built.

Those two tests are now expected failures at the first load, and have light forms that must pass. With four times as much work as cores, the light ones failed too, once each, with 4,007 and 5,207 failed calls.
The full load then collapsed before any fault, which must not pass for the known bug, so that is now another error.
With two and a half times as much work as cores, the light squeeze passed with 411 failed calls, and the full one gave that error.

## Distance and jitter

Three nodes sat behind the same device, which delayed each packet at each node. One client put and got about 300 keys a second. Each figure is a median over 6 s, in ms, from one run.

| Delay at each node | Put and get, with spacing | With no gap |
|---|---|---|
| 20 ms from the start | 250, 125 | 249, 124 |
| That, and up to 5 ms of jitter | 287, 146 | 289, 146 |
| That, and up to 30 ms | 561, 289 | 532, 276 |
| None at first, and then 20 ms | 303, 161 | 250, 125 |
| And then 40 ms | 578, 301 | 492, 246 |
| And then none again | 2, 1 | 2, 1 |

So distance costs nothing, and a gap ends with its queue. But a path that grows longer costs a fifth to a quarter more, until its base has aged. A put of 8 MiB took up to a quarter longer then, and a get of them up to three quarters.

## What it costs

| Six faults each, in ms | Before | After |
|---|---|---|
| Every range takes a write, after a node is cut off | 560 to 658 | 545 to 624 |
| The same, after it is paused | 552 to 651 | 565 to 763 |
| The node answers, after the cut heals | 28 to 332 | 30 to 294 |
| The same, after it resumes | 22 to 308 | 10 to 39 |

A busy connection adds a ping to at most one write in 32. A process that leaves its sockets unread for over 20 ms also looks like a queue, and gets larger batches. What that does to peak throughput was not measured.
I had hoped to remove the client's pacers and its threshold of 32 nodes. Only the transport's threshold went: a client's connection to one node of 300 is too quiet for its messages to share packets.

## Spacing now begins at 100 ms

All the figures above are of a gap that began at a queue of 20 ms, and that held pongs back too. A wait for CPU looks like such a queue, and each end then measured the other's gap as well.
On a machine with five times as much work as cores, two trials of the black-box test missed their limits with that rule. It was not shown to be the cause. But a queue of under 100 ms costs no lease, so the gap now begins there, and pongs do not wait.

## The kernel now times the queue

A delayed ACK adds about 40 ms, so from 100 ms on the objection to `TCP_INFO` no longer held. It includes no wait for CPU, and needs no timed pings and no new fields, so nodes of 0.4.0 see the same protocol.
A new link's patience follows it too. In return, a node that restarts inside a queue no longer learns the base from its neighbours, and nothing is spaced on macOS or for a queue beyond a proxy. The tables above were not measured again.
