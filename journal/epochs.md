# Choosing and changing the timekeepers

**Problem.** Every write needs four of six timekeepers. If they were fixed, three failures years apart would stop the cluster. They must be replaced within seconds, without a write ever being stamped below an acknowledged one.

**Design.** The meta leader names an epoch, a quorum of the old keepers is sealed, and the highest of their clocks is the new floor. [The manual](../docs/time.md) has the behaviour, and `internal/cluster/epoch` the steps.

Figures are from the simulator: 30 nodes, 1 ms links, 2 ms syncs, one client that writes without pause, eight seeds.

| Event | Result |
|---|---|
| None | The slowest write takes 15 to 19 ms. |
| A keeper is cut off | It is replaced after 2.3 to 2.5 s. The slowest write meanwhile takes 17 to 22 ms. |
| Every wall clock steps by 20 s | The slowest write takes 28 to 93 ms, while an undated epoch opens. |

## How the leader watches

| Option | Requests in 3 s on 12 idle nodes | Verdict |
|---|---|---|
| Ask the keepers every 250 ms, and all nodes every 3 s | 139 | Built first. `TestLargeInit` allows 72, and caught it. |
| Put each node's state in its report, have it report at once when that changes, and ask only a node whose report is late | No more than before | Chosen. |

The first version was replaced before it was committed. It differed only in the loop that asks.

## What a seal is

A separate record of "sealed up to epoch n" turned out to be needless. A node that has stored epoch n+1 refuses epoch n, so the seal is the epoch's own file.
It is not in the file `cluster`, which can hold megabytes of pins, and which an earlier build would refuse if it had a new field.

Any node may seal and open a named epoch, so a meta range that dies in between stops nothing. Two nodes may then find different floors. They need not agree: each is above every acknowledged write, and nothing else is asked of a floor.

The leader names an epoch only after a quorum of the old keepers has just answered, since naming stops writes until it opens.

## How many, and which

| Question | Choice | Why |
|---|---|---|
| Count the registered nodes, or those that are up? | Those that are up | With a zone of a six-node cluster down, six keepers survive no more failures, and three of the remaining four survive one. |
| Leave out nodes that are stopping? | No, they only rank lower | In a full stop the set would shrink to the last three nodes, and just those three would have to return. |
| Zones of 4, 4 and 1 nodes | Five keepers | Six would put three in one zone. |
| Nodes of the meta range | Rank lower | Writes are promised to outlive that range, and three of its voters could otherwise be three keepers. Below nine nodes that cannot be avoided. |
| Wait before using a node that has returned? | No | `status --check` must not pass until the zone has its keepers again, so a wait would slow every rolling restart. A change costs a few milliseconds. |

## Up to three nodes

Using rounds everywhere would have been simpler. But three keepers need all three after a restart, whereas a range lets a node restart cleanly beside a dead one. And it would add messages to the commonest cluster.
So a **small** epoch lets the echo and the append stand for the rounds. Packets carry the epoch's number, and that is all that growth needs. The two-step change of modes that I had expected was not built.

Three things had to be added.

- **The planner gives a new node no replica until an epoch admits it.** My first version marked the node as not live. That also made the balancer rest for 5 s, which three scenarios noticed. It is now a flag of its own.
- **A range still on the first node alone** shares no node with a quorum of the other two. A cluster that grows from one to three therefore uses rounds until no such range is left.
- **Two nodes are sealed by the elder alone.** With both required, a second node that joined and died kept all later ones from ever getting replicas.

## The operator's way out

| Option | Verdict |
|---|---|
| Only `ebb nodes lost` | It gives up disks that may return, and is refused if a range needs them. |
| Reuse the list of stopped nodes from `ebb nodes trust` | That word lasts for a whole life of the node, and could be stale by days. |
| A command that attests which nodes are off, and seals all the others | Chosen. Lost nodes count as attested. |

A node that is only off may return, so the unsealed keepers must be fewer than a quorum. With four of six off, one must be declared lost.
If a whole quorum of keepers, the node that acknowledged a write and the replicas that had it are all missing, only the time that has passed puts the floor above that write.

## What the models found

`test/models/epochs` has three, with 33 planted faults. The default searches take 5 s, and those behind the `long` tag a few minutes, the largest with 69 million states for five keepers that become three.

- **A bug in the built design.** A fourth node seals node 2 of a small epoch. Node 2 returns to an old disk and catches up from the other two, which have yet to hear. The seal of node 1 then completes the count, and nodes 0 and 2 go on by echoes.
  Now only a sealed member ends a small epoch, so it knows before any other can forget.
- **A condition on the rounds.** If a node could offer a time ahead of its own clock, to save a later round, the override's floor would miss it. Taking the ceilings in place of the clocks would allow that, but puts cluster time 2 s ahead, and so into an undated epoch. Offers stay at the clock.
- **The meta range must be read after the seals of a small epoch,** not before. That read is what allows for an old disk there.

## Reverts

A machine that is reverted with its memory is noticed by its neighbours' monotonic clocks, unless those have lost as much time. The keepers are further witnesses.

| Option | Verdict |
|---|---|
| Take a leap of cluster time for a revert | An operator's step would make every node rejoin at once. |
| Hold each vote until the keepers have answered | It slows every failover, and a side without keepers could elect no leader for its reads. |
| Compare monotonic clocks with the keepers when a neighbour has missed two heartbeats, or the time leaps | Built. In the simulator the node notices within 0.25 s, and an election takes 0.6 s. |

It narrows the gap and does not close it. Writes and current reads [wait for the comparison](bugs/reverted-leader-acts-before-it-notices.md), but a loss of under about 2.5 s is not seen. So the case is now among the assumptions.

## The finer rules, at `8fa4fda2`

| Nodes that are up | Timekeepers | May fail at once | Must return to begin an epoch |
|---|---|---|---|
| Six or more, in one zone or at least three | 6 | 2 | 4 |
| Five, or more in just two zones | 5 | 2 | 4 |
| Four, without zones or in four | 4 | 1 | 3 |
| Three, or four in two or three zones, of a cluster of four or more | 3 | 1 | 3 |
| Two, of such a cluster | 2 | 0 | 2 |

After a full stop, that many are not enough: a cluster of more than three waits for every node, or for an operator.

Among three or five timekeepers, one that restarts counts as failed until the next epoch, since it may have come back with an old disk.
It can still help to begin that epoch if a neighbour has vouched for its disk, as after a clean stop or a crash of only its process.
If nodes are stopped more than about 2.5 s apart, the timekeepers move to those that stop last, and those are the ones that must return.

In a cluster of up to three, every node is a timekeeper, and a write needs no more nodes than its range does.

The timekeepers are spread over zones, and then over hosts. With three zones or more, writes go on without any one of them. If the zones are so uneven
that six timekeepers would not allow that, there are fewer. Without zones, the same goes for hosts. Among equal nodes, the cluster avoids those that have a wrong wall clock,
that are slow, draining or stopping, or that hold the meta range. A node that is being decommissioned is not removed until it has been replaced.

Each set of timekeepers is an **epoch**. A new epoch begins when a timekeeper has been silent for about 2.5 s, when one restarts, and when a better choice appears, as when a zone returns.
Writes pause for a few milliseconds while it does. So timekeepers may fail two at a time, a few seconds apart, for as long as the meta range has a majority.

Writes do not need the meta range, but a change of epoch does. So does the first epoch: after an upgrade from release 0.3.0 or earlier, writes begin once the meta range has a leader.
If some nodes stay off then, run `ebb nodes trust --all`.

`ebb status --check` passes only when the timekeepers are all up and as well spread as they can be, and every node has stored the epoch.
