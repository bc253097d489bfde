# Direct and relayed rounds

The relays' pace has been halved since: see [rounds on a slow network](rounds-on-a-slow-network.md).

**Problem.** A busy node needs a [round](timekeepers.md) at every beat of its loop, which is 770 a second. If 300 nodes each asked the timekeepers, each of those would answer 230,000 offers a second, on top of its own ranges.

**Options.** In a direct round a node asks the timekeepers itself. In a relayed one it asks a relay, which makes one round for its whole group, at the price of one more round trip. Both are built, and share their code: a node makes a direct round by being its own relay.

Either way, a busy relay pauses for 40 µs for each relay in the cluster, which holds a timekeeper to about 25,000 offers a second. So the cost of too many direct askers is time spent waiting, and not an overloaded timekeeper.

## Measurements

`BenchmarkBusyRounds` in `cluster/timekeep` runs the real state machines in simulated time, while every node needs a round at every beat. Each cell is the mean wait in ms, direct and then relayed.

| Nodes | Round trip of 0.2 ms | 0.6 ms | 3 ms |
|---|---|---|---|
| 12 | **0.2**; 0.4 | **0.6**; 1.1 | **3.0**; 5.3 |
| 30 | **0.2**; 0.4 | **0.6**; 1.1 | **3.0**; 5.4 |
| 40 | 1.0; **0.5** | 1.4; **1.2** | **3.8**; 5.6 |
| 60 | 1.4; **0.5** | 1.8; **1.2** | **4.2**; 5.7 |
| 100 | 2.2; **0.6** | 2.6; **1.3** | **5.0**; 5.9 |
| 300 | 7.6; **0.8** | 8.1; **1.6** | 10.1; **6.2** |
| 1,000 | 25; **1.1** | 24; **1.9** | 27; **6.6** |

With relays, the busiest node received 20,000 to 29,000 messages a second at every size.

A lone put in the simulator, direct and then relayed, took 3.2 and 3.6 ms on 30 nodes, 3.3 and 3.7 ms on 300, and 4.6 and 3.7 ms on 1,000.

`BenchmarkOrder` in `test/wide` ran real processes on one machine of 32 cores, three times each.

| Cluster | A put's p50, direct | Relayed | Cores, direct | Relayed |
|---|---|---|---|---|
| 30 nodes, 50,000 requests a second | 8.8, 7.7, 7.6 ms | 8.3, 8.4, 6.5 ms | 19.6, 19.8, 20.2 | 19.5, 19.4, 20.0 |
| 60 nodes, 10,000 a second | 2.9, 2.6, 4.5 ms | 3.0, 2.7, 3.0 ms | 12.4, 11.5, 13.5 | 12.1, 11.6, 12.1 |

One machine cannot tell the two apart. Neither has been run across real machines.

## Decision

Rounds are direct up to 32 nodes, the most that can each have one at every beat. The first guess was 20, which cost clusters of 21 to 32 nodes a round trip for nothing.
On a slow network direct rounds would win up to about 130 nodes. Choosing by the measured round trip was left out, since every node would have to make the same choice for the pauses to add up.

**A relay does not wait to gather its group.** Waiting 0.4 ms was the plan, but a lone write would pay that twice. An idle relay may make three rounds with no pause, and a busy one gathers during its pause anyway.

**Nodes work out their own relay** from the list of nodes, so nothing is recorded. A result is late after the usual time plus four times its spread, and at least 10 ms. Each further relay is added only after four times as long a wait. Otherwise the few milliseconds of a change of epoch would have a thousand nodes dial the timekeepers.

**Two mistakes in going back to the first relay** were found by reading. A node that kept to whichever relay had answered last would be pulled back by the rounds still in flight at the stand-in. And a node that reset its choice at each new epoch would wait for the dead relay again. The second was blamed for a put of 44 ms in the simulator, but the messages showed that its range was moving.

## The finer rules, at `8fa4fda2`

**Relays.** In a cluster of more than 32 nodes, a node asks a relay in its zone, which makes one round for all that have asked it. There are about as many relays as the square root of the number of nodes, and none is a timekeeper. Relays and timekeepers lead fewer ranges, so that the others lead a tenth more; from about 230 nodes they lead none.
When a result is late, which takes at least 10 ms, the node also asks the next two relays of its group, then the timekeepers themselves, and then a neighbour. It keeps to whichever answers first, until its own relay is back. Busy relays space their rounds so that a timekeeper gets about 12,500 offers a second, and fewer while rounds are slow.
