# The order of writes

[Timekeepers](timekeepers.md) have replaced this design. Release 0.3.0, at `32b9b05b`, has its code.

**Problem.** A write that begins after another was acknowledged must get a later timestamp, whichever clients and ranges. The two ranges may share no node.

| Option | Verdict |
|---|---|
| Clients pass timestamps on | One client does. Two that share nothing cannot. |
| One node issues all timestamps | Every write stops while it is down. |
| Wait out a bound on the clocks' difference, gossiped in heartbeats | The graph of neighbours need not be connected. At the 5% of drift and 5% of slew that Ebb allows, a bound that is 100 ms old costs 10 ms. One machine that is paused with its clocks breaks it. |
| Wait until every node has said that it has passed the timestamp | It needs no clock, but one dead or slow node holds up every write. |
| Wait for all but one, and have a leader hear a quorum's clocks before it stamps | Built. |

**Why it holds.** When the first write is acknowledged, at most one node is behind it. The second write's leader hears from a quorum after that write has arrived,
by the echo that reads already use. A quorum is two nodes, so one of them is not behind. No clock's rate comes into it, and any one node may be dead, paused or cut off at no cost.
A transaction across ranges hears a quorum as it prepares, and a rewind as it fences, so neither needs a further echo.

**Telling the others.** With three nodes the write's own quorum is all but one. With four or five, a node asks each of the others. If each of 300 did, a round would be 90,000 calls.
So from six nodes on all ask the two with the lowest ids, which ask the rest in shared rounds, at most one for every 50 µs a node. The first answer is enough. A silent hub is passed over after 500 ms.
While no hub answers, a node also tells [one neighbour](bugs/cause-of-a-leap-hears-no-hub.md), to learn of its side's leaps.
An announcement carries the present time and not the write's, so a busy node's writes are often covered before they commit.

## What cannot be closed

Two promises conflict, whatever the protocol.

- **Order:** P8 holds though machines are cut off and paused with their clocks, as P6 asks.
- **Independence:** a range takes writes while a majority of its replicas is up, even if the meta range or most of the cluster is down.

Take five nodes, with a range R on a, b and c, and a range S on c, d and e. Two clients share nothing.

1. If c, d and e are dead, a write to R is acknowledged after some finite time, with a timestamp r. That is independence, and with five nodes it is just the case of a dead meta range.
2. From the same state, if a and b are dead, a write to S is acknowledged with a timestamp s.
3. Now let nobody die, and part a and b from the rest. Pause the side whose timestamp was not the higher, with its clocks, until the other side's write has been acknowledged. Then wake it, and send its write.

Each side receives the same messages at the same readings of its clocks as in its own run, so it gives the same answer. The later write has a timestamp that is not later.

So order needs any two sets of nodes that can acknowledge a write by themselves to share a node, and independence needs two such sets that share none.
A lease from one set to the other does not help, since the pause stops the clock that would end it. Ebb keeps independence, and bounds the clocks instead.

Rates are no different. A pair whose clocks run slow looks just like two dead nodes, and falls behind by more than any wait that a write could afford.

So two silent nodes are waited for, 250 ms and a round trip. From then on a write waits until its own node's clock is past it by a margin, which has four parts.

| Part | Size |
|---|---|
| How far the silent node's clock was behind as its last answer arrived | The link's delay, up to 400 ms |
| What neighbours' clocks differ by | 10 ms |
| Drift | 200 parts per million of the time since all nodes but one last answered, up to 90 ms |
| [The leaps](bugs/one-sides-time-leaps.md) that the writer's side has made since then | Up to 1 s |

That covers quartz clocks for about a quarter of an hour. Meanwhile Ebb moves neither side away from the other: it refuses an operator's step, and slews by at most 100 parts per million.
It does not cover these:

- Both machines are paused with their clocks, or one is and the other restarts and takes its time.
- The sides' clocks differ in rate by more than the margin allows. At 4.8% that takes under a second.
- A slew that was under way as the sides parted ends at different times on them. That is at most 300 ms.
- Most of the nodes that a writer asks have caused its side's leap together, and so have made none. That takes fast clocks, since [slewing no longer leaves them a lead](bugs/several-nodes-bring-one-lead.md).
- One side leaps by over a second, or all of its nodes start by wall clocks that are wrong.

The simulator's check allows for the time that two nodes have lost, for drift and for the slews that were ordered, and only for a write that one of those nodes stamped or across a partition.
The margin is paid whether or not the silent nodes share a range, since only the directory knows, and that is a hint.

A range that has one voter hears no second clock. It exists beside others only for the moments in which a cluster of one grows.

## Cost

Medians of a lone client's puts in the simulator, where a round trip takes 0.5 ms and a sync 1.25 ms:

| Nodes | Before | After |
|---|---|---|
| 3 | 3.6 ms | 4.1 ms |
| 5 | 2.5 ms | 3.7 ms |
| 12 | 2.2 ms | 4.9 ms |
| 300 | 2.2 ms | 14.9 ms |

That is one round trip for the echo, one for an announcement, and one more with the wait for a hub's next round. The simulator counts no processor time.
Twelve real nodes at 3,000 operations a second, in one run each on a crowded machine, took 17.8 CPU-seconds where the last release took 11.2, and their median latency was 6.8 ms where it was 2.0. Peak throughput has not been measured.

While two or more nodes are silent and not yet declared lost, every write takes 10 to 100 ms more. As the second falls silent, writes stall once for 250 ms, or 500 ms if the two were the hubs.
An `Update` holds its turn for one round trip longer. In return, a leader that is cut off no longer logs writes whose outcome it cannot learn.

## Timekeepers, which close it and were not kept

This was built, to see what an order without any clock costs. The meta range's voters keep the time. A write hears a quorum of them before it is stamped, and is acknowledged once a quorum
has its timestamp under the ceiling on its disk. It needs no leader, no hubs and no margin, and three nodes need none of it. One that may have an old disk counts only beside a spare. Each answer names the range's generation, so a node that has missed its moves finds out.

It passed the paused pair, and 2,000 seeds with a check that excused nothing. Any two nodes could die with no stall. Its speed was not measured.

But every write in the cluster stops while three of those five nodes are out of reach, or two of three. Nine tests that write then failed, and both releases promise that writes go on without the meta range.

| Variant | Verdict |
|---|---|
| A majority of all nodes keeps the time | A range with all its replicas up could not write in a minority, as after a partial restart. Dead nodes would count until declared lost, and losing the largest of uneven zones would stop every write. |
| Either the timekeepers or a majority of all nodes | Up to six nodes, three dead timekeepers leave no majority of all, so writes stop just when they are promised to go on. From seven on, three timekeepers and the rest share no node, so the order is not kept. |
| The timekeepers while they answer, and the margin otherwise | A pair that stays cut off falls back on its clocks, so this closes only partitions that are shorter than its patience. |

Every such scheme must stop one side of a partition, and that side cannot tell it from the other's death. The choice is between this order and ranges that depend only on their own replicas.
