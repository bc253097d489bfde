# Hot keys behind a full network

This follows [credits](credits.md) and [one commit](one-commit.md#slow-hops).

**Problem.** `TestSwampedNodesRecoverFromALostZoneWithHotKeys` passed one run of seven. It has 300 counters, 9,000 calls a second from 400 clients, and two nodes with room for 12,000 packets. A zone is cut off in second 3 and returns in second 15.
No call may fail, and the p99 must be under a second from three seconds after each event. We had blamed the crowded machine. On twelve cores of its own it failed both runs, with 3 and 2,437 failed calls.

## Two loops

Counters in each node showed writes, grants and round trips by kind of connection. The simulator showed what became of each group.

**A lock that lasts longer is wanted more.** A transfer locks one key for about seven hops. If its home is locked too, it waits there and keeps its own lock. With r locks a second on a key, a lock of L₀ thus lasts L = L₀ + rL²/2, which has no solution once rL₀ passes a half.
Here r is 1.5, so the edge is at a third of a second. Gets made it worse: one that waited kept the next lock off its key until the resolve had replicated, which is two more hops.

**A call that outlasts 40 ms costs a third more packets.** TCP then acknowledges the request by itself, so a call takes four packets and not three. Clients rested only while the queue was over 20 ms, which held round trips at 35 to 45 ms, on the wrong side of that step. Clients then had 10,000 of the packets, and the nodes 2,000.
And the rests saved nothing. In one second they merged 570 requests, and cost 830 packets that held only a grant.

## What was kept

| Change | Why it is right |
|---|---|
| A get of one key passes any lock that its leader applies after first trying it. It reads as of that lock's stamp, and keeps no lock waiting. | That lock's prepare had not been answered when the get began, so its transaction had not committed. An echo confirms that the leader still led. |
| As a lock goes, plain writes go before the next one, as commits already did. | They take no lock. A prepare that has been retried is older than any of them, so they starved. |
| [A link takes over the last one's distance.](bugs/a-new-link-hid-the-queue.md) | |
| A resting client's grant may wait for the whole rest, and a node that tells of a queue asks its clients for none. | Its answers are no more than the calls. |
| Once a client rests, it goes on until the queue is under 7 ms. | It begins no sooner than before, so it is no more often wrong. |

These runs were cut short at second 34, and ran three at a time on twelve cores. The first two rows took turns with the third.

| Build | Passed | The p99 in second 6, ms | How it failed |
|---|---|---|---|
| The first three changes, but for the gets | 0 of 3 | 1,245 to 1,483 | Slow in seconds 6 and 7, and once until 10 |
| The same, but for the distances | 1 of 3 | 954 to 1,876 | Slow for three to eight seconds after the zone's return, and once 11 failed calls |
| All of the first three | 9 of 11 | 295 to 1,540 | Slow in second 6 |
| And the grants | 5 of 5 | 165 to 848 | |
| And resting until 10 ms | 4 of 4 | 126 to 295 | |
| **Or until 7 ms** | 4 of 4 | 152 to 219 | |

In one more run the node rested between its answers too, for four times the queue. That had 979 ms in second 6, beside 322 without, and was dropped.

My first rule for gets compared the lock's stamp with the request's arrival. That is wrong for a request which reaches a replica that is about to lead, and whose clock is behind. The second compared it with the last stamp applied, and a script with a lock of format 1 failed at once. The rule now rests on what was in the table, in one term.

## In the simulator

`BenchmarkBusyCountersOverSlowHops` gives the failed calls in 8 s, and the p99 in seconds, from one seed.

| Hop, counters, calls a second for each | 30 ms, 300, 30 | 45 ms, 300, 30 | 30 ms, 120, 45 | 30 ms, 60, 60 | 30 ms, 12, 200 |
|---|---|---|---|---|---|
| Before | 0; 0.65 | 0; 2.1 | | 434; 5 | 0; 1.4 |
| Gets pass | 0; 0.54 | 0; 1.9 | | 291; 4.9 | 0; 1.7 |
| **And plain writes go first** | 0; 0.52 | 2; 1.4 | 2; 1.1 | 198; 4.4 | 0; 1.3 |
| That, and a key that is found taken becomes the home | 0; 0.52 | 123; 3.5 | 224; 3.8 | 18; 2.2 | 0; 1.1 |
| Instead, any key of heat 16 that is found taken is cleared | 0; 0.84 | 247; 3.4 | 73; 2.4 | 0; 0.94 | 0; 0.85 |
| Or one of heat 20 that is found taken twice | 0; 0.52 | 20; 1.6 | 5; 1.8 | 0; 1.3 | 0; 0.95 |

The last row is the commit "txn: clear a warm key that is found taken twice". It would have ended `TestBusyCountersTimeOutOverSlowHops`. But on real processes it failed six runs of six, beside five passes in seven without it, and so it was reverted.
A wide clearing group waits for the slowest of its ranges, and holds every key meanwhile. So more keys are found taken, and they join it.

I expected the choice of the lowest key as home to matter, since it gives the highest keys twice the locks. Choosing by a hash was worse in three loads of three. Giving way at once, or only after 300 ms, helped one load and hurt another.

## A second look at the get that passes a lock

Its answer is the one that the old rule gave just before that lock applied, and that moment lies within the call. This needs a lock that may write a key to be that key's only one. `test/models/commit` now has the rule, with one failover.

On real processes, 26 writers added to 4 or 6 keys, mostly across ranges, while 24 readers got one key each, some through a gateway. Nodes were killed and paused, ranges split, and all the keys were rewound about once a second. Three runs of 40 s made 194,000 calls.
Each run's graph of dependencies and real time had no cycle, and each get gave the state as of its timestamp. A build that logged the new path showed 47,500 gets that passed a lock, 2,060 of them a fence, and never two locks on the key. One that passed older locks too made a cycle within 10 s. That checker was not kept.

## The finished code

These are all the runs at `fcf27e9e`, with the tests unchanged. No other program used their cores unless the row says so. But the host was withholding CPU by then, up to a seventh of these cores over a run.

| Test | Cores | Passed | How it failed |
|---|---|---|---|
| The lost zone with hot keys | Twelve for two runs at a time, and in the last two pairs partly for a third | **7 of 10** | A p99 of 1,106 ms in second 6. Then a pair failed 14,291 and 7,049 calls. |
| The same | Four | 3 of 6 | One or two slow seconds, and no failed call |
| The lost zone | Twelve, shared with two runs; twenty crowded ones | 1 of 1; 0 of 1 | Calls failed before any fault or limit. |
| The other five tests of swamped nodes | Twenty crowded ones | 1 of 1 each | |
| `TestFleetRecoversFromCongestion` | Virtual time, and one seed | 1 of 1 | |

The pair that failed so badly ran while the host withheld the most. Their queues were mostly under 30 ms, and the limited nodes used only 4,000 to 10,000 of their packets, so CPU was what they lacked. Slow hops of any cause bring the locks to the same edge.
**Ten of ten was not reached.**

## What is left

- Sixty counters with three locks a second each are past the edge above. Only a shorter lock would serve them.
- A link's distance ages by 1 ms in 5 s, so a queue that stands for minutes is slowly taken for distance, and may grow by as much.
- A node whose network is full takes itself for [slow](slow-nodes.md), and hands its leaderships to a neighbour that may be as full.
