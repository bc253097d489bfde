# The order of writes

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
An announcement carries the present time and not the write's, so a busy node's writes are often covered before they commit.

## What cannot be closed

Let two of a range's three nodes be out of everyone's earshot, while a client can still reach them. The others cannot tell that from their being dead, and the two cannot tell it from all the others being dead.
Ebb serves in both of those cases, so both sides take writes, and no message passes between the first write and the second. Only clocks can order them, and a paused machine's clock can be behind by any amount.
Closing this means that a range serves only while its nodes hear most of the cluster, and a lease on that would again rest on a clock: every write would need a round to a majority of all nodes.

So two silent nodes are waited for, 250 ms and a round trip. From then on a write waits until its own node's clock is past it by a margin: the silent node's last round trip, 10 ms, and 200 parts per million of the silence, up to 100 ms for the last two.
That covers quartz clocks for about a quarter of an hour. It does not cover a pause of both machines with their clocks, nor an operator's step, nor one side slewing by more than the margin.
One random seed in some 10,000 showed the same without a pause: clocks 4.8% apart in rate, three seconds into a partition, reversed a pair by 13 ms. The simulator's check allows for that drift, and only across a partition.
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

## What 100,000 seeds showed

Three seeds at `b14c1fb` reversed two stamps by 154 to 287 ms: 4030202, 4041066 and 4078570. In each, some nodes were cut off and two were started at that moment, with clocks up to 4.8% apart in rate.
In the first, the highest clock jumped by 150 ms at the start, to just what the fastest machine's wall clock would show. So a restart can move one side ahead, and the other need not be paused to fall behind. The other two were not traced that far.
The check was left as it is, so such seeds still fail. A margin that grows by what a node's own clock has been lifted since a silent node last answered has not been tried.
