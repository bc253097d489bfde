# Keeping leaders off the timekeepers and relays

**Problem.** A timekeeper or a [relay](relays.md) has about twice the messages of any other node, so on 300 nodes those 24 fill their network first. They also led as many ranges as the rest.

**Method.** The simulator, with every node on the beat, 30 ranges and 4,167 calls a second for each node, a fifth of them puts. Messages in and out were counted for 200 ms, once leaders were at rest. Each row is one run, and gives the median node of a kind in messages a second.

| Nodes | Leaders of a node on duty | Others | Timekeepers | Relays | Busiest |
|---|---|---|---|---|---|
| 36 | As any other's | 25,300 | 50,100 | 59,400 | 59,500 |
| 36 | None | 29,700 | 35,500 | 46,600 | 50,400 |
| 300 | As any other's | 12,000 | 36,900 | 32,100 | 37,500 |
| 300 | None | 12,300 | 31,400 | 27,600 | 31,400 |

On 300 nodes an ordinary node has half the messages that it should, probably because the eight clients held some of the load back. So the gain there is understated.

**None is wrong for a middling cluster.** A third of 36 nodes are on duty, so the rest led half as much again. A duty is bounded at 25,000 offers a second, and a leader's work is not. Near a cluster's peak, the rule would therefore take up to a third off it, to spare nodes that were no longer the busiest.

| Option | Outcome |
|---|---|
| Spare them above some size | A step at which one more node moves thousands of leaders. |
| Count a duty as so much load | Right at every load, but leaders would move as the load swings, and most at its peak. |
| **Spare them as far as costs the others a tenth more** | Chosen. On 36 nodes they keep four fifths of their share, and from about 230 nothing. |

**Duties had to be scattered first.** Timekeepers were the lowest ids, and relays the first of each group in each zone. Near ids share ranges, so nine nodes in a row would have had nobody to hand over to. Both are now chosen by a golden-ratio hash of the id. At first both took the lowest hashes, so a dead timekeeper became its group's relay as soon as it was replaced, and a write beside it took 50 ms. They now take opposite ends. Timekeepers that serve already stay, so an older cluster spares its own less until they change.

It takes no new kind of move: the planner only gives those nodes a smaller fair share. A new cluster of 300 nodes and 9,000 ranges made 1,062 handovers in 6 s, and no copy. A range whose voters are all on duty is still led by one of them.

## A thousand nodes

At 5,000 calls a second for each node, a relay had 57,750 messages a second, where the aim is 45,000. Above 576 nodes its pause is two beats, and it answers only a node's last ask in each. It had over three asks for each result.
Each cell is one run of `BenchmarkMessages`.

| A node with a round out asks again | The busiest node, with hops of 100 µs | A get's p50, ms | A put's | The same three with hops of 1 ms |
|---|---|---|---|---|
| After 200 µs | 57,750 | 3.2 | 9.6 | 45,050; 9.7; 20.1 |
| After the relay's pause ("timekeep: space a node's asks by its relay's pause") | 31,460 | 4.5 | 12.1 | Not run |
| **At the last beat before the relay's next round** | 42,320 | 3.3 | 9.9 | 31,940; 10.2; 20.6 |

Smaller clusters are not affected.
