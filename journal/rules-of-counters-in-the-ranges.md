# The rules of counters, in the ranges

## The problem

[The first design](declared-counters.md#where-the-check-runs) had a leader go by its node's copy of the settings. [An old disk](bugs/old-disk-forgot-the-counters.md) showed that the copy is less safe than the data.
And [a recovery](bugs/recovery-issued-numbers-twice.md) needed a new rule that is in force before a rebuilt range serves. Both need a state that a range can rely on.

## Where the rules live

| Option | Verdict |
|---|---|
| Peers pass on later settings, as they do users | A node must then not lead until it has asked enough peers. That is a lease on settings, and stops writes that work today. |
| Each version of a counter carries a mark | It needs no sweep. But it misses a counter that has not been drawn since the declaration, and a new one, and cannot be taken back. |
| Every range logs the rules | A declaration would wait for all ranges, and fail while any is down. |
| **The ranges that have counters log them, with a revision** | Chosen. |

A leader goes by the later of its range's rules and its node's. So a change binds as soon as either has it, and never unbinds by an old copy. The revision is the time of the change, so a recovery cannot use one twice.
A declaration returns once its ranges have logged it. It no longer needs every node, so it succeeds with one down.
Each leader also logs what its node has heard. That covers a new cluster, an upgrade and a declaration that was cut short, with no job to finish.

A recovery asks every replica for its rules, and gives the settings any that are later. A rebuilt range is born with them.

**Groups** were my wrong guess. I took it that a range judges only its own keys, but a group's home judges all of its members' keys, and need not have any counter itself.
A prepare now marks the keys that are counters, and leaves out a member whose counter is held or has a floor to start from. A home that disagrees about a key leaves its members out too. Those run alone, and each range judges its own.

**The cost** of a transaction is one more comparison of two numbers. A change logs one entry in each range that has counters, or once had.
On three nodes of a busy machine, three declarations over 3,000 ranges took 0.25 to 0.33 s, where they had taken 0.16 to 0.24. Over one range both took 0.07 to 0.21 s.

### The other settings

| Setting | With an old copy |
|---|---|
| Freezes and erasures | Ranges log them. |
| Keys that are always left, and counters in a repair | The job reads them from the meta range. The counters are [checked again](bugs/running-repair-lowered-a-new-counter.md) as it is decided. |
| The window and pins | The old horizon collects less, and reads that it cannot judge are refused. |
| The cluster version | Its gates refuse more. |
| Abandoned ranges | Requests wait for them. |
| Times that a restore left out | Every disk of that cluster was made with them. |
| Suspended users | [This had the same gap](bugs/old-disk-served-suspended-users.md). |

## Holding counters

A recovery holds each prefix that meets a dead range, or a lock whose outcome a dead range had. It does so after its second look, when neither can grow, and before it rebuilds anything.
It does not try to prove that a survivor lacks no draw: a gap is exactly the time for which nobody can.

A held draw fails as a frozen write does, so clients need no new error. A forced write passes, which is how `--advance` works, and how an administrator sets one counter by hand.
The advance ends the hold only if the revision is still the one that it began with. Otherwise a second recovery could have lost some of its adds.

A counter that was first drawn in the lost time has no key, and looks like one that was never drawn.

| Option | Verdict |
|---|---|
| Tell the operator to add it by hand | That was the bug. |
| Keep refusing absent counters after the advance | Safe, but every new tenant fails until a second command, and the operator often cannot know which were lost. |
| **An absent counter counts as deleted at the advance's number** | Chosen. It is the rule for deleted counters, so a service that adds needs nothing. |

The price is that new counters under that prefix start above the number, and that a service which reads before it draws needs an add of 0 for each. `ebb ranges confirm counters` ends that.

Lost nodes hold the cluster version back, so a recovery in mid-upgrade goes by the builds that remain. If one of them could not hold counters, it refuses before it changes anything.
