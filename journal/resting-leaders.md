# Letting leaders rest

This adds to [slow nodes](slow-nodes.md) and [stragglers](stragglers.md).

**Problem.** [On 300 nodes](where-the-time-goes.md) there were 21,500 handovers in four minutes. Nodes stepped back 44 times in each of two runs, and each step moves about 540 leaders there and back. In the second run 27 blamed their networks and 9 their disks.

`scripts/simulate-repair --nodes 75 --seeds 3 --bench FleetHandovers` has 75 nodes on hosts that withhold CPU in spells of one to seven seconds. One loses over half for good. Each cell has the three seeds, over four minutes.

| Rule | Handovers | Steps back | Puts' p99, ms |
|---|---|---|---|
| As it was | 1,183, 1,372, 1,879 | 22, 28, 28 | 104, 106, 118 |
| A node stays back for five minutes | 199, 566, 589 | 7, 10, 14 | 96, 102, 109 |
| The same, but a node that only rests shields no neighbour | 1,134, 1,404, 1,525 | 23, 23, 35 | 108, 111, 117 |
| **That, and a figure that withheld CPU explains must last for 20 s** | **34, 113, 116** | 1, 1, 1 | 112, 113, 119 |

**The second row gained for the wrong reason.** I had taken the steps back for relapses. But a node does not become slow by its links while a neighbour has stepped back with slow links, in case it has inherited that one's load.
So a few nodes that stayed back for five minutes kept most of the cluster from judging its links at all, and a node that really lost packets would have kept its leaderships for as long. The third row takes that away, and with it the gain. After eight minutes it had 2,202 to 2,774 handovers, against 2,130 to 3,143.

The cause was the short spells. Withheld CPU delays heartbeats and syncs, and those measures give their verdict within seconds, where that of withheld CPU waits for twenty. The spell was over before the leaders had moved.
Now such a figure gets the same patience, if some second of the last ten had more than 150 ms withheld and more than the figure's excess. A fault that is worse than that is answered as before. Only one node then stepped back in each seed.

The rest of five minutes stays, although it shows no gain here, since this model has few relapses and the first real run had many. It grows from the thirteenth node on, and ends early while a fifth of a node's neighbours lead nothing. Clusters of up to twelve nodes are unchanged.

## Cost

The puts' p99 rose by about 6%, which is within the seeds' range. A node with both a mild fault and withheld CPU keeps its leaderships for up to 20 s, not 5. Status names a slow node of a large cluster for five minutes after its last bad second.
Neither rule has run on real machines.
