# A few nodes whose networks are full

**Problem.** In the second run on [300 nodes](three-hundred-nodes.md), about ten machines ran out of room for packets, and stayed so for as long as the load lasted. Once the cause was the hottest keys. Once it was two dead nodes that shared ranges, and then a zone that was cut off.
[The congestion window](congestion.md) stayed lifted, since most nodes were prompt. [The throttle](overload.md) allows each client four calls, and none had as many there.

Three things fed it. Each was sized for one client, and there were a thousand.

## Hot keys

`BenchmarkHotKeysFillTheirNodesNetworks` offers three simulated nodes 1.4 times the packets that they can carry. They lost their leaders, the hot ranges swamped their next replicas, and the trouble spread.

A limit for the whole node would also hold back its cold ranges, and the calls that would learn that a leader has moved. So the limit is for a range: one call at a time, and a rest after each late answer. A limit of one alone would shed nothing, as each client calls a hot key only five times a second.

| In 20 s, on 33, 36 and 39 nodes | Other keys' failed calls | Hot calls served | The longest queue, ms |
|---|---|---|---|
| As it was | 8,788; 4,738; 11,275 | 504; 662; 567 | 7,822; 6,087; 3,965 |
| With pacers (`9668c95f`) | 6; 5; 5 | 6,425; 6,768; 6,952 | 172; 123; 120 |

There is room for about 6,900 hot calls, and the rest time out at their clients. The benchmark now also stalls a quarter of the nodes for two seconds.

| With that stall, on 33 and 36 nodes | Other keys' failed calls |
|---|---|
| No pacers and no ration of probes | 2,829; 2,164 |
| Pacers alone | 8; 105 |
| Pacers and the first ration | 7; 52 |
| The same, but after a second a node's ranges share three pacers | 42; 91 |

Most calls are still slow 14 s after the stall, probably because it imposes the congestion window and the hot nodes keep that small.

## Probes

A probe polled three replicas forty times a second. A thousand clients that wait for one range thus send each replica ten times its usual requests.

The first ration (`9668c95f`) began after 1.5 s and left a lone probe alone, which by that arithmetic was useless. A node is now left alone for half as long as it has been of no help, up to a second.
On 36 simulated nodes with room for twice their packets, two that share ranges were killed. Before, probes rose to 5,100 a second and the longest queue to 3.3 s within twelve seconds. Now there are 600, and under 30 ms.
Losing a zone of 13 takes 0.56 s either way. The price is up to a second more at the end of a long outage.

I first kept all this to clusters of over 32 nodes, to be safe. Then `TestFleetRecoversFromCongestion` showed two of its nine nodes swamped by probes for good. So late nodes are spared from five nodes up.
On twelve seeds that test now recovers in 12 to 25 s, and one seed fails 29 calls. Before this and [the slow start](warming-clients.md), its own seed took 43 s and failed 2,821. Five seeds meet its old target of 15 s, so the target is now 5.

## Dialling again

A client began a new connection to a silent node every 300 ms, the kernel repeated each, and all were given up after 3 s. That is about six SYNs a second from each client, each with its answer and its reset. And a handshake cannot end in 3 s once a round trip takes one.
A client of over 32 nodes now makes one attempt of about 10 s, and asks neither its endpoints nor its favourite to relay. This rests on arithmetic, since the simulator has no TCP.

**Since then** [real TCP has shown](fewer-packets-in-a-queue.md) that most of the packets were the nodes' own, and the rule for dialling has been replaced.

These limits at first [held back calls to nodes that were only slow or distant](bugs/slow-nodes-were-taken-for-swamped.md).
