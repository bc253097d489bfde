# One driver for every attempt, and what a group waits for

## The problem

A transaction across ranges had two coordinators: a task for a lone attempt, and callbacks for a [group](groups.md). Waiting for a key had grown a mechanism for each trouble: a table of waiters at the coordinator,
prepares in a fixed order, the ranges' search for tangled keys, the turning away of waiting groups, and the id of the group before. And when hops took 20 to 40 ms, transfers among hot keys timed out.

## What could be merged

I had hoped to delete the lone prepare and commit. But nodes of 0.5.0 send both forms and expect both, so a range must serve both for as long as an upgrade rolls. A span or a large value also needs its part judged where it lies.
So the lone form stays as the way to judge a part in place, which needs no new message and no gate. A transaction that needs it is a group of one, and shares the set-up, the retries, the cancels and the clean-up.
That is rule 9 of [the design](shorter-commit.md) for a whole transaction. Nothing asked for a group that mixes the two.

## Which mechanisms still paid

Each was switched off alone in the simulator. The figures are transfers a second, from one seed.

| Without | Three of eight busy accounts | A hot pair | 100 Zipfian accounts |
|---|---|---|---|
| Nothing | 4,713 | 2,347 | 2,378 |
| The clearing queue | 133 | | |
| Turning away the groups that wait | 335 | | |
| Delegating to the home | 4,705 | 1,497 | 2,493 |
| Ordered prepares | 4,805 | 2,347 | 2,378 |
| The search for tangles: any key that is found taken is cleared | 4,819 | 1,962 | 2,486 |

Clearing had made the ordered prepares needless. The search for tangles only kept a hot pair at its own home, which matters, since a cluster may have thousands of those and has one clearing queue.
Turning away was needed only because the clearing group never waited, and so starved.

## The rule

- A group waits briefly for whatever will pass by itself: the resolve of its own home's last group, and the readers that waited for that. So a hot pair never finds its key taken.
- It does not wait for another home's lock. A hot key that is found so, by a member whose home is busy, is contended, and goes to the clearing queue. The ranges look for nothing.
- The clearing group waits by age for the keys of a member that it has left out three times. So it cannot starve, and nobody is turned away.
- A member is delegated to its home if it must lock a busy key. The heat says that, so the coordinator keeps no table of waiters.

| Tried | Result |
|---|---|
| Every group waits for every lock, by age | 1,498 a second among 100 accounts, for 2,378. Probably the clearing group waits for a lock whose commit waits for the clearing group, and each such cycle lasts 50 ms. |
| The time that a holder of locks may wait follows the time that locks take | Worse over slow hops in three cases of four |
| Any warm key that is found taken is contended | Best where 50 keys are each written 12 times a second. But among 300 that are half as busy, 138 calls failed where none had, and 4,353 on real processes. |
| That, with no limit on the size of a clearing group | 81 failed. The group takes as long as its slowest range, and holds every key all the time. |
| Without the clearing queue's renewal of its keys; without commits going first in a range's queue | 5% fewer among 100 accounts; 18% fewer beside updates. Both stay. |
| Members that find their home taken are cleared too | No gain, and a p99 of 130 ms for 100 among 100,000 accounts |

## A contended home

At first only a member that had to lock a contended key was cleared. On real processes that rule lost over a third of 0.5.0's rate, which the simulator had not shown.
The load was 200 callers on three nodes, each adding to two of 100 skewed accounts and to a new key. Counting the groups showed that three members in five stayed in queues of their own, since their busy key was their home.
Some others found a key taken and moved to queues that wait. A few of those groups were aborted each second, probably after waiting in a circle with the clearing group, whose turning away had prevented that.

| Who is cleared | Thousands a second | p99, ms |
|---|---|---|
| Release 0.5.0 | 12.5 to 14.2 | 32 to 35 |
| A member that must lock a contended key | 7.4 to 10.0 | 83 to 90 |
| Also one that has found a key taken, if its home is contended | 10.1 to 12.5 | 79 to 81 |
| **Any that names a contended key** | **14.3 to 15.8** | **26 to 27** |

Each is two runs on a crowded machine, side by side with others. A member that finds its own home taken no longer makes that key contended, so one hot key stays at its home.
`3x2/transfers/saturated` took 150 µs of CPU a transfer (147 to 167) for 197 (180 to 205), with a p99 of 155 ms for 287, in three runs each on that machine.
It has a cost where CPU is free, since a clearing group is slower than a small one. The simulator's 128 callers among 100,000 accounts make 3,175 transfers a second for 3,768, and 16 among 100 make 553 for 614.

Where a tenth of 48 callers use `Update` on twelve accounts, and a tenth read them all, either rule serves about 280 calls a second, and 0.5.0 served 385 in one run.

## Updates that add to a hot key

An `Update` was always alone, since it may have turns to use up. One that pays an invoice and adds to a shared balance therefore locked that balance, and 32 callers made 98 a second in the simulator.
A first try that has seen no claims has no turn. If it also adds, it now goes as a plain transaction, and they make 1,239 a second.
Grouping every first try took 4 ms off the median of updates among 120,000 accounts, with hops of 2 ms. But among six accounts the p99 rose from 1.25 to 1.52 s, since a group waits where an update should queue for its turn.

## Slow hops

A clearing group had the earliest deadline of its members. Once a backlog formed, one that was nearly out of time ended the group for all, the node stopped clearing for 2 s, and the backlog grew.
The group now has its own time, which is four times what the last one took, from 0.5 to 2 s. My first cure sent such members back to their queues, and recursed for ever on one that had become alone. Two seeds in 2,500 and the black-box test found that.

`BenchmarkBusyCountersOverSlowHops` has hops of 30 ms, and one call in twenty is a transfer. These are the calls that failed in 8 s, and the p99 in seconds, from one seed.

| Counters; calls a second for each | Before | Now |
|---|---|---|
| 300; 30 | 0; 0.83 | 0; 0.71 |
| 60; 60 | 712; 5 | 584; 5 |
| 12; 200 | 637; 5 | 0; 1.9 |

`TestSwampedNodesRecoverFromALostZoneWithHotKeys` failed 380 calls before and 3 now, in one run each on a crowded machine. It still fails, since its p99 is 1.1 to 1.7 s and must be under 1.

**What is left** is the middle row. A lock lasts six to eight hops, so a key that is locked three times a second is locked nearly always, and a commit that finds its home locked keeps its own lock meanwhile.
Those keys are too busy for a queue each and too many for one group. Only a shorter lock would help.

**What it costs.** Where half of the callers use `Update` on the same eight accounts, 220 transfers a second get through, where 260 did. While an upgrade rolls, a coordinator of 0.5.0 hears of no tangles from newer ranges, and so clears less.
